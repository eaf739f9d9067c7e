package inbox

import (
	"slices"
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

// maxCatchUpCount bounds Progress.CatchUps. A further one absorbs the last.
const maxCatchUpCount = 64

// CatchUp says that the missing messages from the End of the previous one to End are older than the log's live entries from LogStart on.
type CatchUp struct {
	End      chain.Position
	LogStart Position
}

// historyOrder separates the positions that were listed while the node was away from the live ones.
// History is not offered, and readers can list it below the live messages.
type historyOrder struct {
	// end is the first position that the node has followed without a break.
	end      chain.Position
	catchUps []CatchUp
	// liveLogEnd is the log's end at the latest head or delivery with a timely head.
	liveLogEnd Position
	// tailDueAt is zero until a message of the tail has had to wait.
	tailDueAt clock.Local
	recent    recentCursor
}

func (history *historyOrder) contains(position chain.Position) bool { return position < history.end }

// extendHistory adds the positions before end. Those of an unfinished catch-up keep its LogStart, so that no break makes them the newest.
func (inbox *Inbox) extendHistory(end chain.Position, logStart Position) {
	history := &inbox.history
	if end <= history.end {
		return
	}
	completeEnd := inbox.GetCompleteEnd()
	history.catchUps = slices.DeleteFunc(history.catchUps, func(earlier CatchUp) bool { return earlier.End <= completeEnd || earlier.LogStart >= logStart })
	history.end, history.catchUps = end, append(history.catchUps[:min(len(history.catchUps), maxCatchUpCount-1)], CatchUp{end, logStart})
}

// restartHistory ends the history at the base of another branch.
func (inbox *Inbox) restartHistory(end chain.Position) {
	history := &inbox.history
	history.recent = recentCursor{}
	if index := slices.IndexFunc(history.catchUps, func(kept CatchUp) bool { return kept.End >= end }); index >= 0 {
		history.catchUps[index].End, history.catchUps, history.end = end, history.catchUps[:index+1], end
	}
	inbox.extendHistory(end, history.liveLogEnd)
}

// restoreHistory follows each restoration of the head. A catch-up that the stored Progress lacks has begun after its LogEnd.
func (inbox *Inbox) restoreHistory() {
	head := inbox.Chain.Head()
	inbox.extendHistory(head.ReplicatedEnd, inbox.Log.StoredProgress().LogEnd)
	inbox.extendHistory(head.Listed.End, inbox.Log.End())
}

// recordHead extends the history over the positions that a new head has skipped, and over its own if it is late.
func (inbox *Inbox) recordHead(head *chain.Checkpoint, previousEnd chain.Position) {
	history, liveFirst := &inbox.history, head.Listed.First
	isLate := inbox.isLate(head.Time)
	if isLate {
		liveFirst = head.Listed.End
	}
	if liveFirst > previousEnd {
		inbox.extendHistory(liveFirst, history.liveLogEnd)
		inbox.startRecentCursor(head, liveFirst)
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
	isNeeded := s.priority == priorityRecent || s.position >= inbox.Chain.Head().ReplicatedEnd || s.priority != PriorityHistory && inbox.slots.byPredecessor[s.position] != nil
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
	index := slices.IndexFunc(inbox.history.catchUps, func(kept CatchUp) bool { return s.position < kept.End })
	if log, hasReaders := inbox.Log.(HistoryLog); hasReaders && index >= 0 && s.priority != priorityRecent {
		log.MarkHistory(s.entry.Fingerprint, inbox.history.catchUps[index].LogStart)
	}
}
