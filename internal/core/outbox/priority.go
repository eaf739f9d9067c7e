package outbox

import (
	"cmp"
	"slices"

	"treecast/internal/format/message"
)

// burstPriority orders the due bursts. A lower value comes first.
type burstPriority uint8

const (
	// priorityPending bursts start in the order of submission.
	priorityPending burstPriority = iota
	// priorityResend is for failed broadcasts, and for repeats of the successors that they may block.
	// These take turns, because it is unknown which of them the network lacks.
	priorityResend
	// priorityPublic bursts take turns too, and take no tree from another broadcast.
	priorityPublic
)

// findDueBurst returns the index of the first broadcast by burstPriority that can start a burst, or -1.
func (outbox *Outbox) findDueBurst(draw float64) int {
	var due []*entry
	resentTags := map[message.Tag]bool{}
	for _, candidate := range outbox.entries {
		if candidate.isBurstDue && !outbox.isDirect(candidate) {
			due = append(due, candidate)
			if candidate.isFinal() {
				resentTags[candidate.Receipt.Tag] = true
			}
		}
	}
	slices.SortStableFunc(due, func(a, b *entry) int {
		priority, otherPriority := a.getPriority(resentTags), b.getPriority(resentTags)
		if priority != otherPriority || priority == priorityPending {
			return cmp.Compare(priority, otherPriority)
		}
		return cmp.Compare(a.treeBurstSerial, b.treeBurstSerial)
	})
	for _, candidate := range due {
		if outbox.prepareDueBurst(candidate, draw) {
			return slices.Index(outbox.entries, candidate)
		}
	}
	return -1
}

func (e *entry) getPriority(resentTags map[message.Tag]bool) burstPriority {
	switch {
	case e.IsPublic:
		return priorityPublic
	case resentTags[e.Receipt.Tag] && (e.isFinal() || e.hasReturned):
		return priorityResend
	}
	return priorityPending
}
