package relay

import (
	"cmp"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// A first hop answers each of its senders once in acknowledgmentRoundCount rounds, which takes a fifth of the
// packets of one answer per cell. It fits wire.Acknowledgment, and is shorter than the UDP timeout of a NAT.
const acknowledgmentRoundCount = 16

// rootCell is a cell that this node has accepted as a first hop.
type rootCell struct {
	sender roster.Index
	round  uint64
}

// acknowledgeIfDue runs at the first tick of round, before nextEmitRound advances. Each relay has its
// own phase, so that a short loss at a sender takes few of a round's acknowledgments.
func (relay *Relay) acknowledgeIfDue(round uint64) {
	if phase := uint64(relay.Self); (round+phase)/acknowledgmentRoundCount == (relay.nextEmitRound-1+phase)/acknowledgmentRoundCount {
		return
	}
	slices.SortFunc(relay.unacknowledged, func(a, b rootCell) int {
		return cmp.Or(cmp.Compare(a.sender, b.sender), cmp.Compare(a.round, b.round))
	})
	for cells := relay.unacknowledged; len(cells) > 0; {
		sender, acknowledgment := cells[0].sender, &wire.Acknowledgment{Round: cells[0].round}
		// A sender with several trees can have two cells of one round here, and each takes an acknowledgment.
		for cells = cells[1:]; len(cells) > 0 && cells[0].sender == sender; cells = cells[1:] {
			if cells[0].round-acknowledgment.Round > acknowledgmentRoundCount || acknowledgment.Covers(cells[0].round) {
				break
			}
			acknowledgment.LaterRounds |= 1 << (cells[0].round - acknowledgment.Round - 1)
		}
		relay.Output.SendPacket(sender, wire.Packet{Acknowledgment: acknowledgment})
	}
	relay.unacknowledged = relay.unacknowledged[:0]
}
