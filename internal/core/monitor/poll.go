package monitor

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// A bitmap that is signed in a minority partition reaches the majority only at the heal,
// where it splits rounds as a corrupt directory's would. The node's own majority test
// takes 4 to 30 s to notice a cut, so each bitmap waits for a poll (journal/bitmap-timing.md).
const (
	// At the default fault bound, half of pollSize is 3.5 standard deviations below the
	// expected number of replies.
	pollSize = 128
	// Unanswered probes are repeated once, so that packet loss does not look like a partition.
	pollRepeatDelay = 500 * time.Millisecond
)

// poll tests whether this node can exchange packets with most of a uniform sample of relays.
type poll struct {
	nonce      uint64
	unanswered []roster.Index
	size       int
	isRepeated bool
}

func (open *poll) hasMajority() bool { return open != nil && 2*len(open.unanswered) < open.size }

func (monitor *Monitor) startPoll(now clock.Local) {
	relayCount := monitor.Roster.RelayCount()
	started := &poll{nonce: monitor.random.Uint64(), size: min(pollSize, relayCount)}
	for len(started.unanswered) < started.size {
		if relay := monitor.Roster.Relay(monitor.random.IntN(relayCount)); !slices.Contains(started.unanswered, relay) {
			started.unanswered = append(started.unanswered, relay)
		}
	}
	started.recordReply(monitor.Availability.Self)
	monitor.poll = started
	monitor.sendPoll(now)
}

func (monitor *Monitor) sendPoll(now clock.Local) {
	monitor.pollDueAt = now.Add(pollRepeatDelay)
	for _, relay := range monitor.poll.unanswered {
		monitor.Output.SendPacket(relay, wire.Packet{Probe: &wire.Probe{Nonce: monitor.poll.nonce}})
	}
}

// HandleProbeReply records a reply to the open poll or to the check of an overdue relay.
func (monitor *Monitor) HandleProbeReply(now clock.Instant, from roster.Index, reply *wire.ProbeReply) {
	if _, isRelay := monitor.Roster.RelayRank(from); isRelay && reply.Nonce == monitor.checkNonce {
		monitor.recordPacket(now.Local, from)
	}
	if monitor.poll != nil && reply.Nonce == monitor.poll.nonce {
		monitor.poll.recordReply(from)
	}
}

func (open *poll) recordReply(from roster.Index) {
	open.unanswered = slices.DeleteFunc(open.unanswered, func(relay roster.Index) bool { return relay == from })
}
