package sender

import (
	"treecast/internal/core/relay"
	"treecast/internal/format/message"
)

// isInAnonymousChannel reports whether the evidence against the sender of t adds up with
// that of other broadcasts.
func (t *tip) isInAnonymousChannel() bool {
	return !t.IsUnlimited && (t.Receipt.Remaining > 0 || t.Receipt.Sequence > 1 || t.IsLinked)
}

func (t *tip) isOneShot() bool { return !t.IsUnlimited && !t.isInAnonymousChannel() }

// hasOtherEvidence reports whether more than the attempts of t points to its sender. That of
// a deferred or renewed message hides only among the desks that have just returned.
func (t *tip) hasOtherEvidence() bool {
	return t.isInAnonymousChannel() || t.isLinkable || t.deferral != deferral{} || t.Message.Form() == message.FormRenewed
}

// getBurstSize returns the attempts of the burst that is due. With a merge, their number grows only with
// failures, so colluders cannot raise it for a series of tips by faking a loss.
func (t *tip) getBurstSize() int {
	attemptCount := t.Roster.Parameters.CountBurstAttempts(t.burstCount)
	switch {
	case !t.hasMerge():
		return t.conditions.BurstSize
	case t.isInAnonymousChannel():
		return attemptCount
	case t.hasOtherEvidence():
		return 1
	}
	// Without a loss, the leaves have shed the tip, and more trees would only add load and spend its maxArrivalCount.
	attemptCount = min(attemptCount, max(t.conditions.BurstSize, 1))
	// A corrupt monitor raises the colluders' share of the pools by leaving out honest relays.
	return min(attemptCount, t.Roster.GetChannelBudget().GetBurstLimit(1-t.getAbsentShare()))
}

// fitsOffer confines an anonymous channel to one lane. More of its releases in a round would show the desk's public tree rate.
// So would those of a tip's answers and amendments, which have different tags.
func (t *tip) fitsOffer(offer relay.Offer) bool {
	lane := int(t.Receipt.Tag[0]) % t.Roster.GetTreeRate(t.Self)
	if t.IsLinked && t.Receipt.Sequence == 1 && t.Receipt.Remaining == 0 {
		lane = 0
	}
	return !t.isInAnonymousChannel() || offer.Lane == lane
}
