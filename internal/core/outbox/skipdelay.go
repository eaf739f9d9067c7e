package outbox

import (
	"time"

	"treecast/internal/format/clock"
)

// skipDelay postpones the acceptance of a broadcast that spreads slowly. A returning node skips a
// removed predecessor at once only if the message states that it is final. Otherwise it waits
// until 5 of its neighbors have delivered the message, and those may be waiting too.
const skipDelay = 45 * time.Second

// awaitsSkips reports whether a broadcast that has spread is within its skipDelay. One that was
// submitted before the removed entries were logged may have an unfinished predecessor among them.
func (outbox *Outbox) awaitsSkips(now clock.Local, pending *entry) bool {
	sent := pending.Message
	mayNeedSkip := sent.FinalSequence()+1 < sent.Sequence() && pending.SubmittedAt <= outbox.Log.RemovedUntil()
	if mayNeedSkip && pending.skipsDoneAt == 0 {
		pending.skipsDoneAt = now.Add(skipDelay)
	}
	return now < pending.skipsDoneAt
}
