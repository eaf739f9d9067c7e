package outbox

import (
	"math"

	"treecast/internal/core/relay"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// TargetBurstFailure is the share of bursts that may fail. A lower target sends
// more attempts that turn out unneeded, and each adds exposure; a higher one makes
// more broadcasts wait for a second burst.
const TargetBurstFailure = 0.01

// maxHopSuccess sizes bursts for the losses that no measurement shows: colluders that withhold only
// messages at the leaves, and the seconds after a host has vanished.
const maxHopSuccess = 0.98

// ComputeBurstSize returns the least number of attempts that meets the target when
// each hop succeeds with probability hopSuccess, up to max_burst_size. With a merge, it returns the trees of
// which about one is released, because overlapping those adds few releases to sending them in turn.
func ComputeBurstSize(parameters roster.Parameters, hopSuccess float64) int {
	if parameters.HasDecoys() {
		return int(min(math.Round(1/parameters.ComputeTreeSuccess(hopSuccess)), float64(parameters.MaxBurstSize)))
	}
	attemptFailure := 1 - parameters.ComputeTreeSuccess(min(hopSuccess, maxHopSuccess))
	size := 1
	for size < int(parameters.MaxBurstSize) && math.Pow(attemptFailure, float64(size)) > TargetBurstFailure {
		size++
	}
	return size
}

// isInAnonymousChannel reports whether the evidence against the sender of e adds up with
// that of other broadcasts.
func (e *entry) isInAnonymousChannel() bool {
	return !e.IsUnlimited && (e.Receipt.Remaining > 0 || e.Receipt.Sequence > 1 || e.IsLinked)
}

func (e *entry) isOneShot() bool { return !e.IsUnlimited && !e.isInAnonymousChannel() }

// hasOtherEvidence reports whether more than the attempts of e points to its sender. That of
// a deferred or renewed message hides only among the desks that have just returned.
func (e *entry) hasOtherEvidence() bool {
	return e.isInAnonymousChannel() || e.isLinkable || e.deferral != deferral{} || e.Message.Form() == message.FormRenewed
}

func (outbox *Outbox) hasMerge() bool { return outbox.Roster.Parameters.HasDecoys() }

// getBurstSize returns the attempts of the burst that is due. With a merge, their number grows only with
// failures, so colluders cannot raise it for a series of tips by faking a loss.
func (outbox *Outbox) getBurstSize(due *entry) int {
	attemptCount := outbox.Roster.Parameters.CountBurstAttempts(due.burstCount)
	switch {
	case !outbox.hasMerge():
		return outbox.conditions.BurstSize
	case due.isInAnonymousChannel():
		return attemptCount
	case due.hasOtherEvidence():
		return 1
	}
	// Without a loss, the leaves have shed the tip, and more trees would only add load and spend its maxArrivalCount.
	attemptCount = min(attemptCount, max(outbox.conditions.BurstSize, 1))
	// A corrupt monitor raises the colluders' share of the pools by leaving out honest relays.
	return min(attemptCount, outbox.Roster.GetChannelBudget().GetBurstLimit(1-outbox.getAbsentShare()))
}

// fitsOffer confines an anonymous channel to one lane. More of its releases in a round would show the desk's public tree rate.
// So would those of a tip's answers and amendments, which have different tags.
func (outbox *Outbox) fitsOffer(e *entry, offer relay.Offer) bool {
	lane := int(e.Receipt.Tag[0]) % outbox.Roster.GetTreeRate(outbox.Self)
	if e.IsLinked && e.Receipt.Sequence == 1 && e.Receipt.Remaining == 0 {
		lane = 0
	}
	return !e.isInAnonymousChannel() || offer.Lane == lane
}
