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

// ComputeBurstSize returns the least number of attempts that meets the target when
// each hop succeeds with probability hopSuccess, up to max_burst_size.
func ComputeBurstSize(parameters roster.Parameters, hopSuccess float64) int {
	attemptFailure := 1 - parameters.Fanout.PathProbability(hopSuccess)
	size := 1
	for size < int(parameters.MaxBurstSize) && math.Pow(attemptFailure, float64(size)) > TargetBurstFailure {
		size++
	}
	return size
}

// computeWindowSuccess returns the probability that a window with the fewest copies is released.
func computeWindowSuccess(parameters roster.Parameters, hopSuccess float64) float64 {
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

// One-shot broadcasts that leave one after another can be linked by their times, and each reveals
// about a bit unless its copies merge (journal/bugs/queued-tips-add-up.md).
const (
	// maxUnmergedCount bounds the linkable one-shot broadcasts that travel without a window.
	maxUnmergedCount = 2
	// A delivered one is linkable if the log has grown by at most maxLinkDistance entries since its submission.
	maxLinkDistance = 8
)

func (e *entry) isOneShot() bool { return !e.IsUnlimited && !e.isInAnonymousChannel() }

// countLinkable returns the one-shot broadcasts that one submitted now would closely follow.
func (outbox *Outbox) countLinkable() (count int) {
	logEnd := outbox.Inbox.Log.End()
	for _, earlier := range outbox.entries {
		isDelivered := earlier.isFinal() || earlier.phase == phaseReturned
		if earlier.isOneShot() && (!isDelivered || logEnd-earlier.logEndAtSubmission <= maxLinkDistance) {
			count++
		}
	}
	return count
}

// hasOtherEvidence reports whether more than the attempts of e points to its sender. That of
// a renewed message hides only among the desks that have just returned.
func (e *entry) hasOtherEvidence() bool {
	return e.isInAnonymousChannel() || e.isLinkable || e.Message.Form() == message.FormRenewed
}

func (outbox *Outbox) needsMerge(due *entry) bool {
	return outbox.Roster.Parameters.MergeLayer != 0 && (due.hasOtherEvidence() || due.isAtTreeLimit)
}

// getBurstSize returns the attempts of the burst that is due. A merged attempt has several copies
// itself, and a second one would show whether the first failed, which only a lone one-shot broadcast
// has the budget for. In split rounds, too, each attempt that arrives shows more of a channel's sender.
func (outbox *Outbox) getBurstSize(due *entry) int {
	if outbox.needsMerge(due) && !due.hasOtherEvidence() {
		return max(min(outbox.conditions.WindowBurstSize, outbox.limits.MaxWindowCount), 1)
	}
	isSplit := outbox.meanSplitShare >= minSplitShare && due.Receipt.Sequence > 1 && due.isInAnonymousChannel()
	if isSplit || outbox.needsMerge(due) {
		return 1
	}
	if outbox.hasTreeLimit(due) {
		return max(min(outbox.conditions.BurstSize, outbox.countRemainingTrees(due)), 1)
	}
	return outbox.conditions.BurstSize
}

// fitsOffer reports whether the burst that is due can begin with the tree of offer. A burst
// that a window interrupts would show that its sender also has a channel.
func (outbox *Outbox) fitsOffer(due *entry, offer relay.Offer) bool {
	if outbox.needsMerge(due) {
		return offer.MergedReleaseAt != clock.Never
	}
	return offer.FreeRoundCount >= outbox.getBurstSize(due)
}
