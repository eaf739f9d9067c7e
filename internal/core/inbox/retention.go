package inbox

import "treecast/internal/format/clock"

// AdvanceRetention sets the time against which the log measures the age of its entries.
// A removal cannot be undone, so that time jumps ahead only to a network time that
// isProven, or while there is nothing to remove. Otherwise it follows the monotonic clock
// from the last time for which the neighbors vouched, and never passes network time.
func (inbox *Inbox) AdvanceRetention(now clock.Instant, isProven bool) {
	inbox.steady.update(now, isProven, inbox.log.Progress().CompleteUntil)
	previous := inbox.retentionClock
	if previous == (clock.Instant{}) {
		previous = clock.Instant{Local: now.Local, Network: inbox.log.Progress().CompleteUntil}
	}
	if !isProven && inbox.log.Start() < inbox.log.End() {
		now.Network = min(now.Network, previous.Network.Add(now.Local.Sub(previous.Local)))
	}
	inbox.retentionClock = now
	inbox.log.SetRetentionTime(now.Network)
}
