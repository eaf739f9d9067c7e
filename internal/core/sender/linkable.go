package sender

import (
	"slices"

	"treecast/internal/format/roster"
)

// One-shot broadcasts that leave one after another can be linked by their times. Those that are not linkable stay, beyond
// maxUnlinkedCount, within roster.MaxNamedShare of every run of the network's tips. Naming this desk for such a run is then right no
// more often (journal/linkable-tips.md). The linkable ones get one tree per burst, which they may share.
const (
	maxUnlinkedCount = 2
	minTipDistance   = 1 / roster.MaxNamedShare
)

// isQueued reports whether t awaits its first burst.
func (t *tip) isQueued() bool { return !t.IsFinal() && t.burstCount == 0 }

// isSubmissionLinkable reports whether a one-shot broadcast that is submitted now is linkable. Colluders can
// make a quiet network look busy, so one that joins a queue is linkable at any load.
func (env *environment) isSubmissionLinkable() bool {
	queuedCount := 0
	for _, earlier := range env.store.List() {
		if earlier.isOneShot() && earlier.isQueued() {
			queuedCount++
		}
	}
	return queuedCount >= maxUnlinkedCount || env.isLinkedByTime(func(e *tip) bool { return !e.isLinkable })
}

// isLinkedByTime reports whether one more tip would exceed that bound together with the selected one-shot broadcasts.
func (env *environment) isLinkedByTime(isSelected func(*tip) bool) bool {
	tipCount, excessCount := env.Inbox.CountFirstMessages(), 1-maxUnlinkedCount
	for _, earlier := range slices.Backward(env.store.List()) {
		if !earlier.isOneShot() || !isSelected(earlier) {
			continue
		}
		if excessCount++; float64(tipCount-earlier.networkTipCount) < float64(excessCount)*minTipDistance {
			return true
		}
	}
	return false
}
