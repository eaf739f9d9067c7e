package outbox

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Colluding first hops can drop every copy of about 4% of the senders in a round, and
// know which. If they also know when a broadcast was submitted, as in a channel on a
// timer, its delay shows that its sender is one of those. So each burst of a long
// anonymous channel starts after a random hold, and the first has one attempt, because
// a gap in a burst shows a failure too (journal/missed-attempts.md).
const (
	// promptBroadcastCount broadcasts of a channel reveal too little to need a hold.
	promptBroadcastCount = 4
	// A hold is uniform below holdRoundCount rounds.
	holdRoundCount = 8
)

// IsInAnonymousChannel reports whether the evidence against the sender of the broadcast
// with id adds up with that of other broadcasts.
func (outbox *Outbox) IsInAnonymousChannel(id message.ID) bool {
	receipt, _ := outbox.GetReceipt(id)
	return receipt.Remaining > 0 || receipt.Remaining == 0 && receipt.Sequence > 1
}

// needsHold is false in a network that is too small to hide a sender anyway.
func (outbox *Outbox) needsHold(due *entry) bool {
	return due.Receipt.Sequence > promptBroadcastCount && due.Receipt.Remaining != UnlimitedRemaining &&
		outbox.Roster.IsLarge()
}

// getBurstSize returns the attempts of the burst that is due.
func (outbox *Outbox) getBurstSize(due *entry) int {
	// In split rounds, each attempt that arrives shows more of a channel's sender.
	isSplit := outbox.meanSplitShare >= minSplitShare && due.Receipt.Sequence > 1 && due.Receipt.Remaining != UnlimitedRemaining
	if isSplit || outbox.needsHold(due) && due.burstCount == 0 {
		return 1
	}
	return outbox.conditions.BurstSize
}

// isHeld reports whether the burst that is due must let the tree of releaseAt pass.
func (outbox *Outbox) isHeld(due *entry, releaseAt clock.Local) bool {
	if !outbox.needsHold(due) {
		return false
	}
	if due.heldUntil == 0 {
		due.heldUntil = releaseAt.Add(time.Duration(outbox.random.IntN(holdRoundCount)) * roster.ToDuration(outbox.Roster.Parameters.RoundMs))
	}
	return releaseAt.Add(roster.ToDuration(outbox.Roster.Parameters.RoundMs)/2) < due.heldUntil
}
