package availability

import (
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/clock"
	"treecast/internal/roster"
	"treecast/internal/wire"
)

const (
	// HeartbeatInterval gives the directory of 50,000 relays 25,000 heartbeats per second.
	HeartbeatInterval = 2 * time.Second
	// MaxOrderLeadRounds is how far ahead the directory may order a path probe.
	MaxOrderLeadRounds = 8

	// activationSeconds lets a bitmap reach every node before any uses it, so that all
	// sample from the same pools.
	activationSeconds = 3
	// After currentSeconds the directory counts as down. Its last bitmap serves until
	// lifetimeSeconds, because the relays that dropped will probably go on.
	currentSeconds  = 20
	lifetimeSeconds = 24 * 60 * 60
	// maxLeadSeconds is how far the directory's clock may be ahead.
	maxLeadSeconds = 2
)

// Config connects a Tracker to the rest of its node.
type Config struct {
	Roster *roster.Roster
	Self   roster.Index
	Output *wire.Output
}

// Tracker sends a node's heartbeats and holds its bitmaps.
type Tracker struct {
	Config
	// bitmaps are in ascending order of serial. At most the first is past its activation.
	bitmaps         []*Bitmap
	conflict        *conflict
	nextHeartbeatAt clock.Local
}

// NewTracker returns a Tracker without a bitmap.
func NewTracker(config Config, random *rand.Rand, now clock.Local) *Tracker {
	// A random phase spreads the load of relays that start together.
	return &Tracker{Config: config, nextHeartbeatAt: now.Add(time.Duration(random.Int64N(int64(HeartbeatInterval))))}
}

// SetRoster discards what a replaced directory has signed. A node that starts later
// could not verify those bitmaps, and would sample from other pools.
func (tracker *Tracker) SetRoster(members *roster.Roster) {
	previous, _ := getDirectoryKey(tracker.Roster)
	if next, _ := getDirectoryKey(members); next != previous {
		tracker.bitmaps, tracker.conflict = nil, nil
	}
	tracker.Roster = members
}

// Tick sends a heartbeat if one is due. Call it several times a second.
func (tracker *Tracker) Tick(now clock.Local) {
	directory, exists := tracker.Roster.Directory()
	if _, isRelay := tracker.Roster.RelayRank(tracker.Self); exists && isRelay && directory != tracker.Self && now >= tracker.nextHeartbeatAt {
		tracker.nextHeartbeatAt = max(tracker.nextHeartbeatAt.Add(HeartbeatInterval), now.Add(HeartbeatInterval/2))
		tracker.Output.SendPacket(directory, wire.Packet{IsHeartbeat: true})
	}
}

// GetActive returns the bitmap by which senders sample at now, or nil.
func (tracker *Tracker) GetActive(now clock.Network) *Bitmap {
	for index, bitmap := range slices.Backward(tracker.bitmaps) {
		if (index == 0 || bitmap.Serial()+activationSeconds <= getSecond(now)) && isAlive(now, bitmap.Serial()) {
			return bitmap
		}
	}
	return nil
}

// GetNewest returns the bitmap to pass on, or nil.
func (tracker *Tracker) GetNewest(now clock.Network) *Bitmap {
	if count := len(tracker.bitmaps); count > 0 && isAlive(now, tracker.bitmaps[count-1].Serial()) {
		return tracker.bitmaps[count-1]
	}
	return nil
}

// GetCurrent returns the newest bitmap if the directory has issued it recently, or nil.
func (tracker *Tracker) GetCurrent(now clock.Network) *Bitmap {
	if bitmap := tracker.GetNewest(now); bitmap != nil && bitmap.Serial()+currentSeconds > getSecond(now) {
		return bitmap
	}
	return nil
}

// GetSerial returns the serial of the bitmap that GetNewest returns, or 0, or one that
// stands for a conflict.
func (tracker *Tracker) GetSerial(now clock.Network) uint64 {
	if tracker.HasConflict() {
		return conflictSerial
	}
	if bitmap := tracker.GetNewest(now); bitmap != nil {
		return bitmap.Serial()
	}
	return 0
}

// IsNeeded reports whether a bitmap with this serial would be the newest.
func (tracker *Tracker) IsNeeded(now clock.Network, serial uint64) bool {
	return (isAlive(now, serial) || serial == conflictSerial) && serial > tracker.GetSerial(now)
}

// Install keeps a result of EncodeNewest if it is valid and needed.
func (tracker *Tracker) Install(now clock.Network, encoded []byte) error {
	if len(encoded) > 0 && encoded[0] == certificateMarker {
		return tracker.installCertificates(encoded[1:])
	}
	encoded, err := tracker.expandDelta(encoded)
	if err != nil {
		return err
	}
	bitmap, err := ParseBitmap(tracker.Roster, encoded)
	if err == nil {
		tracker.Add(now, bitmap)
	}
	return err
}

// Add keeps bitmap if it is needed.
func (tracker *Tracker) Add(now clock.Network, bitmap *Bitmap) {
	if !isAlive(now, bitmap.Serial()) || bitmap.Serial() <= tracker.GetSerial(now) {
		return
	}
	active := tracker.GetActive(now)
	tracker.bitmaps = append(slices.DeleteFunc(tracker.bitmaps, func(held *Bitmap) bool {
		return active == nil || held.Serial() < active.Serial() || held.Serial() >= bitmap.Serial()
	}), bitmap)
}

func getSecond(now clock.Network) uint64 { return uint64(now) / uint64(time.Second) }

func isAlive(now clock.Network, serial uint64) bool {
	return serial <= getSecond(now)+maxLeadSeconds && serial+lifetimeSeconds > getSecond(now)
}
