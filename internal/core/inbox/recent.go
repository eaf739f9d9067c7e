package inbox

import (
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// A message is accepted some seconds after its listing, so the end of a history is accepted after the node's return, and is due
// within 30 s like a new one. A long history would reach it last. So the node fetches that part first, and logs it as live.
const (
	// recentDuration counts back from the replicated time of the first head. It covers the start of the node and the sender's wait.
	recentDuration = 10 * time.Second
	// A history of up to maxShortHistoryCount messages takes at most 12 s at 3 Mbit/s. Of a longer one, at most half counts as recent.
	maxShortHistoryCount = 1024
	maxRecentCount       = 1 << 14
)

// recentCursor walks back from the end of the history. The positions from end on have been opened.
type recentCursor struct {
	// end is 0 once the walk has passed first or since.
	first, end chain.Position
	since      clock.Network
}

// startRecentCursor takes the first head after a break, and the end of the history before it.
func (inbox *Inbox) startRecentCursor(head *chain.Checkpoint, end chain.Position) {
	if start := max(inbox.GetCompleteEnd(), head.Floor); end > start+maxShortHistoryCount && inbox.DownloadRate == 0 {
		since := head.ReplicatedTime.Add(-recentDuration)
		if unfinished := inbox.history.recent; unfinished.end > 0 {
			since = min(since, unfinished.since)
		}
		inbox.history.recent = recentCursor{start + (end-start)/2, end, since}
	}
}

// openRecent omits the messages that await a predecessor, because their bodies would fill the memory.
func (inbox *Inbox) openRecent() {
	for cursor := &inbox.history.recent; cursor.end > 0; {
		checkpoint, _ := inbox.Chain.LoadCheckpoint(cursor.end - 1)
		if cursor.end <= max(cursor.first, inbox.Chain.Head().Floor) || inbox.slots.queues[priorityRecent].count >= maxRecentCount || checkpoint != nil && checkpoint.Time < cursor.since {
			cursor.end = 0
		}
		if checkpoint == nil || cursor.end == 0 {
			return
		}
		for position := checkpoint.Listed.First; position < cursor.end; position++ {
			if !inbox.awaitsPredecessor(&slot{position: position, listing: *checkpoint.GetListing(position)}) && !inbox.raisePriority(position, priorityRecent) {
				inbox.openPositions(checkpoint, chain.Range{First: position, End: position + 1}, priorityRecent, maxRecentCount)
			}
		}
		cursor.end = checkpoint.Listed.First
	}
}
