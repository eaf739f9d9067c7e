package inbox

import (
	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
)

// historyOrder separates the positions that were listed while the node was away from the live ones.
// History is not offered, and readers can list it below the live messages. It has no effect on delivery.
type historyOrder struct {
	// end is the first position that the node has followed without a break.
	end chain.Position
	// catchUpStart is the log's end before that break, and liveLogEnd its end at the latest timely head.
	catchUpStart, liveLogEnd Position
}

func (history *historyOrder) contains(position chain.Position) bool { return position < history.end }

// recordHead extends the history over the positions that a new head has skipped, and over its own if it is late.
func (inbox *Inbox) recordHead(head *chain.Checkpoint, previousEnd chain.Position) {
	history, liveFirst := &inbox.history, head.Listed.First
	isLate := inbox.now.Network.Sub(head.Time) > follower.StaleTimeout
	if isLate {
		liveFirst = head.Listed.End
	}
	if liveFirst > previousEnd {
		history.end, history.catchUpStart = liveFirst, history.liveLogEnd
	}
	if !isLate {
		history.liveLogEnd = inbox.Log.End()
	}
}

// IsFetchingHistory reports whether the node lacks messages that were listed while it was away.
func (inbox *Inbox) IsFetchingHistory() bool {
	return inbox.history.contains(inbox.GetCompleteEnd())
}

// markHistory precedes the delivery of a slot's message.
func (inbox *Inbox) markHistory(s *slot) {
	if log, hasReaders := inbox.Log.(HistoryLog); hasReaders && inbox.history.contains(s.position) {
		log.MarkHistory(s.entry.Fingerprint, inbox.history.catchUpStart)
	}
}
