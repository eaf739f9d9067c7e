package availability

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/schedule"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// MaxOrderLeadRounds is how far ahead the monitor may order a path probe.
	MaxOrderLeadRounds = 8

	// ActivationDelay lets a bitmap reach every node before any uses it, so that all
	// sample from the same pools.
	ActivationDelay = 3 * time.Second
	// After currentSeconds the monitor counts as down. Its last bitmap serves until
	// lifetimeSeconds, because the relays that dropped will probably go on.
	currentSeconds  = 20
	lifetimeSeconds = 24 * 60 * 60
	// overdueSeconds covers the interval between two bitmaps, and the time in which one spreads.
	overdueSeconds = 4
	// maxLeadSeconds is how far the monitor's clock may be ahead.
	maxLeadSeconds = 2
	// maxHeldCount bounds what a corrupt directory can make a node store. An honest one needs
	// 6. The lowest rank is evicted, because a node that refused a higher one would stay split.
	maxHeldCount = 16
	// While the table overflows, a link carries one bitmap per overflowSendInterval.
	overflowSendInterval = 250 * time.Millisecond
)

// Config connects a Tracker to the rest of its node.
type Config struct {
	Roster *roster.Roster
	// Epoch may be nil.
	Epoch  *chain.Epoch
	Self   roster.Index
	Output *wire.Output
}

// Tracker sends a node's heartbeats and holds its bitmaps.
type Tracker struct {
	Config
	// held is in ascending order of rank.
	held []heldBitmap
	// conflicts has at most one element per directory, in the order of arrival.
	conflicts []conflict
	// head is nil before FollowChain.
	head *chain.Header
	// monitorExcusedAt is the latest time at which this node could not expect a bitmap of the present monitor.
	monitorExcusedAt clock.Local
	// keyChangeCount counts the changes of Roster and Epoch.
	keyChangeCount uint64
	// addedCount numbers the bitmaps and conflicts in the order of their arrival.
	addedCount uint64
	// lateArrivals has one bit for each of the latest bitmaps of arrivalSigner.
	lateArrivals  uint16
	arrivalSigner roster.Index
	// lateMonitor is the last one that was often late, or nil. There is only one, so a successor always remains.
	lateMonitor *roster.Index
	// incompleteUntil is the end of the latest overflow or conflict, which discard bitmaps.
	incompleteUntil clock.Network
	// runningAt is the last call of SetReady, and resumedAt the end of the last pause.
	runningAt, resumedAt clock.Network
	isUnready            bool
	lastDelta            delta
	// heartbeat is sent at nextHeartbeatAt.
	heartbeat       wire.Heartbeat
	nextHeartbeatAt clock.Local
}

type heldBitmap struct {
	*Bitmap
	arrivedAt clock.Network
	number    uint64
	// isBaseline: it arrived while the node was not ready, and so could not tell it from a late one.
	isBaseline bool
	// wasQueued: it may have waited in a socket while the node was paused.
	wasQueued bool
}

// NewTracker returns a Tracker without a bitmap.
func NewTracker(config Config, random *rand.Rand, now clock.Local) *Tracker {
	// A random phase spreads the load of relays that start together.
	return &Tracker{Config: config, monitorExcusedAt: now, nextHeartbeatAt: now.Add(time.Duration(random.Int64N(int64(HeartbeatInterval))))}
}

// SetReady takes the node's readiness, and notices pauses and backward steps of network
// time. Call it several times a second.
func (tracker *Tracker) SetReady(now clock.Network, isReady bool) {
	if tracker.wasPaused(now) {
		tracker.resumedAt = now
	}
	tracker.runningAt = now
	tracker.isUnready, tracker.incompleteUntil = !isReady, min(tracker.incompleteUntil, now.Add(overflowSendInterval))
	for index := range tracker.held {
		tracker.held[index].arrivedAt = min(tracker.held[index].arrivedAt, now)
	}
}

// GetActive returns the bitmap by which senders sample at now, or nil.
func (tracker *Tracker) GetActive(now clock.Network) *Bitmap {
	for _, held := range slices.Backward(tracker.held) {
		if held.GetActivation() <= now && isAlive(now, held.Serial()) {
			return held.Bitmap
		}
	}
	return nil
}

// DrawAbsence returns the relays that the trees of the round at start leave out.
//
// In a small network, a bitmap can leave so few relays that every path has a faulty one. So half of
// the rounds there ignore exclusions under which hops fail beyond the fault bound. They also ignore an
// outdated bitmap, which does not say who is online now, and leave out its signer instead.
func (tracker *Tracker) DrawAbsence(start clock.Network, random *rand.Rand) schedule.Absence {
	bitmap := tracker.GetActive(start)
	if bitmap == nil || tracker.Roster.IsLarge() {
		return tracker.GetUsableAbsence(bitmap)
	}
	isWithinBound := float64(bitmap.HopSuccess())/math.MaxUint8 >= 1-tracker.Roster.Parameters.FaultBound
	switch {
	case bitmap.IsCurrent(start) && (isWithinBound || bitmap.ExcludedCount() == 0), random.IntN(2) == 0:
		return bitmap.Absence()
	case bitmap.IsCurrent(start):
		return nil
	}
	signer := bitmap.Signer()
	absence := make(schedule.Absence, signer/8+1)
	absence[signer/8] = 1 << (signer % 8)
	return absence
}

// HasTrees reports whether the members emit trees in round, which begins at start. All take
// that from one bitmap, because a member with a pace of its own would stand out.
func (tracker *Tracker) HasTrees(start clock.Network, round uint64) bool {
	return round%uint64(tracker.Roster.Parameters.GetQuietStride()) == 0 || !tracker.GetActive(start).IsQuiet(start)
}

// GetNewest returns the bitmap with the highest rank, or nil.
func (tracker *Tracker) GetNewest(now clock.Network) *Bitmap {
	if count := len(tracker.held); count > 0 && isAlive(now, tracker.held[count-1].Serial()) {
		return tracker.held[count-1].Bitmap
	}
	return nil
}

// GetCurrent returns the active bitmap if a monitor has issued it recently, or nil.
func (tracker *Tracker) GetCurrent(now clock.Network) *Bitmap {
	if bitmap := tracker.GetActive(now); bitmap.IsCurrent(now) {
		return bitmap
	}
	return nil
}

// IsCurrent reports whether bitmap is not nil and was issued shortly before now.
func (bitmap *Bitmap) IsCurrent(now clock.Network) bool {
	return bitmap != nil && bitmap.Serial()+currentSeconds > getSecond(now)
}

// Add keeps a bitmap if it is needed.
func (tracker *Tracker) Add(now clock.Network, bitmap *Bitmap) {
	if index, isNeeded := tracker.findInsertionIndex(now, bitmap); isNeeded {
		tracker.addedCount++
		added := heldBitmap{bitmap, now, tracker.addedCount, tracker.isUnready, tracker.wasPaused(now) || now.Sub(tracker.resumedAt).Abs() < minSpreadDuration}
		if tracker.held = slices.Insert(tracker.held, index, added); len(tracker.held) > maxHeldCount {
			tracker.held = slices.Delete(tracker.held, 0, 1)
		}
		if len(tracker.held) == maxHeldCount {
			tracker.incompleteUntil = now.Add(overflowSendInterval)
		}
		tracker.recordArrival(added)
	}
}

// findInsertionIndex first discards the bitmaps that no node has used for historyDuration.
// Any later one is needed, even if it is not the newest: some node may have used it.
func (tracker *Tracker) findInsertionIndex(now clock.Network, bitmap *Bitmap) (index int, isNeeded bool) {
	historyStart := max(now.Add(-historyDuration), 0)
	wasAlive := func(serial uint64) bool { return isAlive(now, serial) || isAlive(historyStart, serial) }
	tracker.held = slices.DeleteFunc(tracker.held, func(held heldBitmap) bool { return !wasAlive(held.Serial()) })
	commonIndex := tracker.findCommon(historyStart)
	for index, held := range tracker.held {
		if held.isBaseline && held.GetActivation() <= now {
			commonIndex = max(commonIndex, index) // so replays cannot fill the table of a starting node
		}
	}
	if commonIndex >= 0 && isExpired(now.Add(historyDuration), tracker.held[commonIndex].Serial()) {
		commonIndex = -1 // A neighbor may be in discardExpired already.
	}
	tracker.held = slices.Delete(tracker.held, 0, max(commonIndex, 0))
	index, isHeld := tracker.findRank(bitmap.getRank())
	return index, !isHeld && (index > 0 || commonIndex < 0 && len(tracker.held) < maxHeldCount) && wasAlive(bitmap.Serial()) && !tracker.hasConflictOf(bitmap.Signer())
}

func (tracker *Tracker) findRank(target rank) (index int, isHeld bool) {
	return slices.BinarySearchFunc(tracker.held, target, func(held heldBitmap, target rank) int { return held.getRank().compare(target) })
}

func getSecond(now clock.Network) uint64 { return uint64(now) / uint64(time.Second) }

func isAlive(now clock.Network, serial uint64) bool {
	return serial <= getSecond(now)+maxLeadSeconds && !isExpired(now, serial)
}

func isExpired(now clock.Network, serial uint64) bool {
	return serial+lifetimeSeconds <= getSecond(now)
}
