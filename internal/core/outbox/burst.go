package outbox

import (
	"math"

	"treecast/internal/core/relay"
	"treecast/internal/format/clock"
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
// each hop succeeds with probability hopSuccess, up to max_burst_size.
func ComputeBurstSize(parameters roster.Parameters, hopSuccess float64) int {
	attemptFailure := 1 - parameters.ComputeTreeSuccess(min(hopSuccess, maxHopSuccess))
	size := 1
	for size < int(parameters.MaxBurstSize) && math.Pow(attemptFailure, float64(size)) > TargetBurstFailure {
		size++
	}
	return size
}

// computeWindowSuccess returns the probability that a window with the fewest copies is released.
func computeWindowSuccess(parameters roster.Parameters, hopSuccess float64) float64 {
	if parameters.HasDecoys() {
		return parameters.ComputeTreeSuccess(hopSuccess)
	}
	stemLength := parameters.MergeLayer - 1
	stemFailure := 1 - parameters.Fanout[:stemLength].PathProbability(hopSuccess)
	mergeProbability := 1 - math.Pow(stemFailure, float64(parameters.GetMinCopyCount()))
	return mergeProbability * parameters.Fanout[stemLength:].PathProbability(hopSuccess)
}

// ComputeWindowBurstSize returns the number of windows of which about one is released when each hop succeeds
// with probability hopSuccess, up to max_burst_size. Overlapping those adds few releases to sending them in turn.
func ComputeWindowBurstSize(parameters roster.Parameters, hopSuccess float64) int {
	if parameters.MergeLayer == 0 {
		return 1
	}
	return int(min(math.Round(1/computeWindowSuccess(parameters, hopSuccess)), float64(parameters.MaxBurstSize)))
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

// needsMerge holds for every anonymous broadcast. The leaves show which trees without a merge have arrived, and no
// node can tell which of its tips colluders link, and so add up (journal/bugs/fake-load-links-single-tips.md).
func (outbox *Outbox) needsMerge(due *entry) bool {
	return outbox.Roster.Parameters.MergeLayer != 0 && (outbox.isAnonymous(due) || due.hasOtherEvidence())
}

// getBurstSize returns the attempts of the burst that is due. The number of windows grows only with
// failures, so colluders cannot raise it for a series of tips by faking a loss.
func (outbox *Outbox) getBurstSize(due *entry) int {
	windowCount := outbox.Roster.Parameters.CountChannelWindows(due.burstCount)
	switch {
	case !outbox.needsMerge(due):
		return outbox.conditions.BurstSize
	case due.isInAnonymousChannel():
		return windowCount
	case due.hasOtherEvidence():
		return 1
	}
	// Without a loss, the leaves have shed the tip, and more windows would only add load and spend its maxArrivalCount.
	windowCount = min(windowCount, max(outbox.conditions.WindowBurstSize, 1))
	// A corrupt monitor raises the colluders' share of the pools by leaving out honest relays.
	return min(windowCount, outbox.Roster.GetChannelBudget().GetBurstLimit(1-outbox.getAbsentShare()))
}

// fitsOffer confines an anonymous channel to one lane. More of its releases in a round would show the desk's public tree rate.
// So would those of a tip's answers and amendments, which have different tags.
func (outbox *Outbox) fitsOffer(e *entry, offer relay.Offer) bool {
	lane := int(e.Receipt.Tag[0]) % outbox.Roster.GetTreeRate(outbox.Self)
	if e.IsLinked && e.Receipt.Sequence == 1 && e.Receipt.Remaining == 0 {
		lane = 0
	}
	if e.isInAnonymousChannel() && offer.Lane != lane {
		return false
	}
	return !outbox.needsMerge(e) || offer.MergedReleaseAt != clock.Never
}

// areBurstsPreemptible reports whether a new burst takes turns from those that have begun. They do not last longer for
// that, so the leaves see a lost tree. Without a merge, such losses would add up over a channel.
func (outbox *Outbox) areBurstsPreemptible() bool { return outbox.Roster.Parameters.MergeLayer != 0 }
