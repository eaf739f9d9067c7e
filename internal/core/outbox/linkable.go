package outbox

import (
	"slices"

	"treecast/internal/format/roster"
)

// One-shot broadcasts that leave one after another can be linked by their times, and each reveals about a bit unless
// its copies merge. Beyond maxUnmergedCount, those without a window therefore stay within roster.MaxNamedShare of
// every run of the network's tips. Naming this desk for such a run is then right no more often (journal/linkable-tips.md).
const (
	maxUnmergedCount = 2
	minTipDistance   = 1 / roster.MaxNamedShare
)

// isQueued reports whether e awaits its first burst.
func (e *entry) isQueued() bool { return !e.isFinal() && e.burstCount == 0 }

// isSubmissionLinkable reports whether a one-shot broadcast that is submitted now needs a window. Colluders can
// make a quiet network look busy, so one that joins a queue needs it at any load.
func (outbox *Outbox) isSubmissionLinkable() bool {
	queuedCount := 0
	for _, earlier := range outbox.entries {
		if earlier.isOneShot() && earlier.isQueued() {
			queuedCount++
		}
	}
	return queuedCount >= maxUnmergedCount || outbox.isLinkedByTime(func(e *entry) bool { return !e.isLinkable })
}

// isLinkedByTime reports whether one more tip would exceed that bound together with the selected one-shot broadcasts.
func (outbox *Outbox) isLinkedByTime(isSelected func(*entry) bool) bool {
	tipCount, excessCount := outbox.Inbox.CountFirstMessages(), 1-maxUnmergedCount
	for _, earlier := range slices.Backward(outbox.entries) {
		if !earlier.isOneShot() || !isSelected(earlier) {
			continue
		}
		if excessCount++; float64(tipCount-earlier.networkTipCount) < float64(excessCount)*minTipDistance {
			return true
		}
	}
	return false
}

// countLinkedTrees returns the trees of the recent one-shot broadcasts. They count toward a new tip's
// tree limit at any load, because colluders can fake the load that would hide their times.
func (outbox *Outbox) countLinkedTrees() (count int) {
	for _, earlier := range outbox.entries {
		if earlier.isOneShot() {
			count += earlier.unmergedTreeCount
		}
	}
	return count
}

func (outbox *Outbox) areBurstsRaised() bool {
	return outbox.conditions.BurstSize > ComputeBurstSize(outbox.Roster.Parameters, 1)
}
