package gossip

import (
	"encoding/binary"
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// All leaves release at the end of a round, and a message's ID selects its stripe. The leaves send it to the stripe's entry
// relays (entryrelay.go), which are the roots of a forest of subscriptions (route.go, parent.go). Each node pushes a round's
// messages of a stripe to its children in one frame (push.go).
//
// Every pushed message is also offered, from a deadline after its release on. So either side may omit or ignore any push,
// and no parent can delay a message by more than that and its download from the other neighbors (journal/stripes.md).
const (
	// The deadline is about the time in which the pushes reach 99% of 50,000 nodes with this node's uplink. An earlier offer would cause
	// duplicates. That is treeDuration after the gathering, and deadlineRoundCount times the upload of one round.
	treeDuration       = 250 * time.Millisecond
	deadlineRoundCount = 2
	minDeadline        = 750 * time.Millisecond
	maxDeadline        = 1050 * time.Millisecond
	// With fewer than minStripedRelayCount public relays, the leaves' own offers reach most members at once.
	minStripedRelayCount = 24
	// A round's times count from extensionFactor slot extensions after its release, because those show that all hops are slow.
	extensionFactor = 4
	// Nodes that share an overloaded host would saturate it together, and delay their cells. So under the stride of an overload, the entry relays also stagger
	// the stripes over staggerFactor extensions, up to maxStaggerPercent of the time until the next release.
	staggerFactor     = 6
	maxStaggerPercent = 75
	// A release then also has the messages of the skipped rounds. minStaggerPerRound is about the time to upload those of one.
	minStaggerPerRound = 400 * time.Millisecond
	// minBusyBodyCount is the least Gossip.recentBodyCount of a busy node.
	minBusyBodyCount = 20
	// maxRoundLag bounds the rounds between the emission of a tree and the pushes of its message.
	maxRoundLag = 64
)

// stripe is this node's part in one stripe.
type stripe struct {
	entryRelays  []roster.Index
	isEntryRelay bool
	// parent is nil for an entry relay, and while no neighbor has a route. measuredAt is when its push was last timed.
	parent                   *link
	subscribedAt, measuredAt clock.Local
	// secondParent also pushes the stripe to a directory.
	secondParent *link
	// children are served in this order. weight is this node's wire.Route.Weight.
	children []*link
	weight   uint8
	// arrival is the expected time from a release to the stripe's arrival, or noRoute. The first child is served from departure on.
	arrival, departure, missPenalty time.Duration
	// missLateness is what the latest miss has added to the parent's lateness. A push of that round takes it back.
	missLateness time.Duration
	// allowance is a token bucket of the messages that the stripe takes, so that one parent cannot use up the node's intake.
	allowance float64
	// The parent has pushed pushedCount messages since the last updateRoutes, and previousCount before it. pulledCount were requested.
	pushedCount, previousCount, pulledCount int
}

// stripeState is the node's side of all stripes.
type stripeState struct {
	// stripes is empty in a network without them.
	stripes                 []stripe
	timetable               schedule.Timetable
	deadline                time.Duration
	updatedAt, nextUpdateAt clock.Local
	// slotExtension is that of the round of nextUpdateAt.
	slotExtension time.Duration
	// isPlanned: the stripes' departures, weights and order of children are up to date.
	isPlanned bool
	// missedAt is when a parent last failed to push.
	missedAt       clock.Local
	repairingUntil clock.Local
	// gathered await their round's push by this entry relay. pushes and releases await the uplink.
	gathered []gatheredMessage
	pushes   []queuedPush
	releases []queuedRelease
	syncs    syncSchedule
}

// resetStripes follows the roster in force.
func (gossip *Gossip) resetStripes() {
	gossip.timetable, gossip.nextUpdateAt = schedule.NewTimetable(gossip.Roster.Parameters), 0
	gossip.timetable.SetExtensionSource(gossip.Availability.GetSlotExtension)
	gossip.deadline = min(max(gossip.getGatherDelay()+treeDuration+deadlineRoundCount*gossip.Uplink.GetDuration(plannedRoundSize), minDeadline), maxDeadline)
	count := int(gossip.Roster.Parameters.StripeCount)
	if gossip.Roster.PublicRelayCount() < minStripedRelayCount {
		count = 0
	}
	if count != len(gossip.stripes) {
		gossip.stripes, gossip.gathered, gossip.pushes, gossip.isPlanned = slices.Repeat([]stripe{{arrival: noRoute}}, count), nil, nil, false
		for _, neighbor := range gossip.links {
			neighbor.routes.received, neighbor.routes.subscriptions, neighbor.routes.sent.Stripes = wire.Routes{}, 0, nil
		}
	}
	for index := range gossip.stripes {
		s := &gossip.stripes[index]
		s.entryRelays = listEntryRelays(gossip.Roster, index)
		s.isEntryRelay = slices.Contains(s.entryRelays, gossip.Self)
	}
}

// isBusy reports whether most links have pushes or offers in each round.
func (gossip *Gossip) isBusy() bool {
	return len(gossip.stripes) > 0 && gossip.recentBodyCount >= minBusyBodyCount
}

// getStripeIndex needs a network with stripes.
func (gossip *Gossip) getStripeIndex(body *message.Message) int {
	id := body.ID()
	return int(binary.BigEndian.Uint16(id[len(id)-2:])) % len(gossip.stripes)
}

func (gossip *Gossip) getReleaseTime(round uint64) clock.Network {
	return gossip.timetable.GetSlot(round, gossip.Roster.Parameters.Fanout.LayerCount()).End
}

// FindNextRound returns the first round whose leaves release after now.
func (gossip *Gossip) FindNextRound(now clock.Network) uint64 {
	round := gossip.timetable.GetRound(now.Add(-gossip.timetable.GetMaxTreeDuration()))
	for gossip.getReleaseTime(round) <= now {
		round++
	}
	return round
}

// getOrigin returns the time from which the deadline of round counts. It is 0 unless that
// is at most maxAge ago, and the release at most maxLead ahead, because a neighbor can name any round.
func (gossip *Gossip) getOrigin(now clock.Instant, round uint64, maxAge, maxLead time.Duration) clock.Local {
	if gossip.timetable.GetRound(now.Network)+1-round > maxRoundLag {
		return 0
	}
	releasedAt := now.ToLocal(gossip.getReleaseTime(round))
	origin := releasedAt.Add(gossip.getOriginDelay(round))
	if now.Local.Sub(origin) > maxAge || releasedAt.Sub(now.Local) > maxLead {
		return 0
	}
	return origin
}

// getOriginDelay returns the time from the release of round to its origin.
func (gossip *Gossip) getOriginDelay(round uint64) time.Duration {
	return extensionFactor*gossip.timetable.GetSlotExtension(round) + gossip.getStagger(round, len(gossip.stripes))
}

// getStagger returns how long the entry relays hold the stripe with index in round, beyond the first stripe.
func (gossip *Gossip) getStagger(round uint64, index int) time.Duration {
	extension := gossip.timetable.GetSlotExtension(round)
	if extension == 0 || index == 0 {
		return 0
	}
	stride := time.Duration(gossip.getOverloadStride(round))
	if stride == 1 {
		return 0
	}
	total := min(max(staggerFactor*extension, (stride-1)*minStaggerPerRound), stride*gossip.timetable.RoundDuration()*maxStaggerPercent/100)
	return total * time.Duration(index) / time.Duration(len(gossip.stripes))
}

// getOverloadStride returns the stride of round, or 1 in a quiet network.
func (gossip *Gossip) getOverloadStride(round uint64) uint64 {
	if stride := gossip.Availability.GetStride(gossip.timetable.GetRoundStart(round)); stride <= availability.MaxOverloadStride {
		return uint64(stride)
	}
	return 1
}

// findNextDeadline returns the first deadline after now of a round that an overload does not skip.
func (gossip *Gossip) findNextDeadline(now clock.Network) (round uint64, deadline clock.Network) {
	// The origin follows the release by less than MaxOverloadStride rounds and extensionFactor extensions.
	lag := gossip.deadline + availability.MaxOverloadStride*gossip.timetable.RoundDuration() + extensionFactor*schedule.MaxSlotExtension
	for round = gossip.FindNextRound(now.Add(-lag)); ; round++ {
		deadline = gossip.getReleaseTime(round).Add(gossip.getOriginDelay(round) + gossip.deadline)
		if deadline > now && round%gossip.getOverloadStride(round) == 0 {
			return round, deadline
		}
	}
}

// getGuard returns the longest one-way delay, with the error of network time.
func (gossip *Gossip) getGuard() time.Duration {
	return roster.ToDuration(gossip.Roster.Parameters.GuardMs)
}
