package inbox

import (
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// Several links supply the history at once. Its last orderedTailCount messages await the earlier ones, so that
// the log ends with the newest. A neighbor that withholds a message delays them by at most orderedTailTimeout.
const (
	orderedTailCount   = 64
	orderedTailTimeout = 2 * time.Second
)

// historyOrder separates the positions that were listed while the node was away from the live ones.
// History is not offered, and readers can list it below the live messages.
type historyOrder struct {
	// end is the first position that the node has followed without a break.
	end chain.Position
	// catchUpStart is the log's end before that break, and liveLogEnd its end at the latest head or delivery with a timely head.
	catchUpStart, liveLogEnd Position
	// tailDueAt is zero until a message of the tail has had to wait.
	tailDueAt clock.Local
}

func (history *historyOrder) contains(position chain.Position) bool { return position < history.end }

// recordHead extends the history over the positions that a new head has skipped, and over its own if it is late.
func (inbox *Inbox) recordHead(head *chain.Checkpoint, previousEnd chain.Position) {
	history, liveFirst := &inbox.history, head.Listed.First
	isLate := inbox.isLate(head.Time)
	if isLate {
		liveFirst = head.Listed.End
	}
	if liveFirst > previousEnd {
		history.end, history.catchUpStart = liveFirst, history.liveLogEnd
		if len(inbox.slots.waiting) == 0 {
			history.tailDueAt = 0
		}
	}
	if !isLate {
		history.liveLogEnd = inbox.Log.End()
	}
}

func (inbox *Inbox) isLate(headTime clock.Network) bool {
	return inbox.now.Network.Sub(headTime) > follower.StaleTimeout
}

// IsFetchingHistory reports whether the node lacks messages that were listed while it was away.
func (inbox *Inbox) IsFetchingHistory() bool {
	return inbox.history.contains(inbox.GetCompleteEnd())
}

// awaitsEarlierHistory is false for a slot that an acceptance or an urgent successor needs.
func (inbox *Inbox) awaitsEarlierHistory(s *slot) bool {
	history := &inbox.history
	isInTail := history.contains(s.position) && !history.contains(s.position+orderedTailCount)
	isNeeded := s.position >= inbox.Chain.Head().ReplicatedEnd || s.priority != PriorityHistory && inbox.slots.byPredecessor[s.position] != nil
	if !isInTail || isNeeded || s.position == inbox.GetCompleteEnd() {
		return false
	}
	if history.tailDueAt == 0 {
		history.tailDueAt = inbox.now.Local.Add(orderedTailTimeout)
	}
	return inbox.now.Local < history.tailDueAt
}

// markHistory precedes the delivery of a slot's message.
func (inbox *Inbox) markHistory(s *slot) {
	if log, hasReaders := inbox.Log.(HistoryLog); hasReaders && inbox.history.contains(s.position) {
		log.MarkHistory(s.entry.Fingerprint, inbox.history.catchUpStart)
	}
}
