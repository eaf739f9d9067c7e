package inbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"treecast/internal/format/message"
)

// verdictTimeout is how long a successor or a renewed message awaits its verdict before it is
// delivered early. So the directories can delay a delivery, but not prevent it.
const verdictTimeout = 10 * time.Second

// maxUnpooledKeyCount bounds the early keys of dropped entries. The log's own keys still cover any beyond it.
const maxUnpooledKeyCount = MaxEarlyKeyCount - maxPooledCount

// earlyKeySet has the early keys of the messages that are no longer pooled. A repeat or a renewal of one can still be listed.
type earlyKeySet struct {
	byShort map[message.ShortID]EarlyKey
	// sorted caches the result of list, and is nil after a change.
	sorted []EarlyKey
}

func newEarlyKeySet() earlyKeySet { return earlyKeySet{byShort: map[message.ShortID]EarlyKey{}} }

func (set *earlyKeySet) contains(short message.ShortID) bool {
	_, exists := set.byShort[short]
	return exists
}

func (set *earlyKeySet) add(short message.ShortID, key EarlyKey) {
	if len(set.byShort) >= maxUnpooledKeyCount {
		median := set.list()[maxUnpooledKeyCount/2].Position
		set.deleteFunc(func(other EarlyKey) bool { return other.Position < median })
	}
	set.byShort[short], set.sorted = key, nil
}

func (set *earlyKeySet) take(short message.ShortID) (EarlyKey, bool) {
	key, exists := set.byShort[short]
	if exists {
		delete(set.byShort, short)
		set.sorted = nil
	}
	return key, exists
}

func (set *earlyKeySet) deleteFunc(isDeleted func(EarlyKey) bool) {
	maps.DeleteFunc(set.byShort, func(_ message.ShortID, key EarlyKey) bool { return isDeleted(key) })
	set.sorted = nil
}

// list returns the keys in ascending order of Position. The caller must not modify them.
func (set *earlyKeySet) list() []EarlyKey {
	if set.sorted == nil {
		set.sorted = slices.SortedFunc(maps.Values(set.byShort), func(a, b EarlyKey) int { return cmp.Compare(a.Position, b.Position) })
	}
	return set.sorted
}

func isOriginalFirst(candidate *message.Message) bool {
	return !candidate.HasPredecessor() && candidate.Form() != message.FormRenewed
}

// getBarHour returns the first hour in which an unknown key proves that a message is neither delivered nor in a gap.
func (inbox *Inbox) getBarHour() message.Hour {
	return max(inbox.barHour, inbox.Log.FirstIndexedHour())
}

// getOverdueBarHour is getBarHour for an entry that may await a verdict. Without directories, one that may lie in a gap is delivered
// all the same unless it is behind a channel gap, which the node knows while openGaps has dropped none.
func (inbox *Inbox) getOverdueBarHour(entry *Entry) message.Hour {
	if inbox.now.Local.Sub(entry.AddedAt) < verdictTimeout || inbox.Chain.IsFresh(inbox.now.Local) || entry.body.Form() == message.FormRenewed ||
		len(inbox.openGaps) == maxOpenGapCount || inbox.isBehindOpenGap(entry.body) || entry.body.Hour() < getHourAfter(inbox.migrated.MissedUntil) {
		return inbox.getBarHour()
	}
	return inbox.Log.FirstIndexedHour()
}

// isAboveBar reports whether every version of candidate has an hour from barHour on. Call it after the lookup, which can raise the bar.
// It also excludes expired hours, so that the log has keys of few hours while the chain closes none.
func (inbox *Inbox) isAboveBar(candidate *message.Message, barHour message.Hour) bool {
	if isSkipped, err := inbox.isBehindMigratedGap(candidate); isSkipped || err != nil {
		return false
	}
	if candidate.Form() == message.FormRenewed {
		barHour += inbox.GetRenewalSpan()
	} else if inbox.Log.IsMarkedRenewed(inbox.getShortID(candidate.ID())) {
		return false // That version may have any earlier hour.
	}
	lifetime := message.Hour(inbox.Roster.Parameters.MessageLifetimeHours)
	return candidate.Hour() >= barHour && candidate.Hour()+lifetime >= message.GetHour(inbox.now.Network)
}

// deliverOverdue delivers the pooled messages that have had no verdict for verdictTimeout, or that only awaited a lookup.
func (inbox *Inbox) deliverOverdue() {
	if inbox.pool.stalledCount = 0; inbox.pool.bufferedCount == 0 {
		return
	}
	var overdue []*Entry
	for _, entry := range inbox.pool.queue {
		if entry.IsPooled() && !entry.isDelivered && (isOriginalFirst(entry.body) || inbox.now.Local.Sub(entry.AddedAt) >= verdictTimeout) {
			overdue = append(overdue, entry)
		}
	}
	slices.SortStableFunc(overdue, func(a, b *Entry) int { return cmp.Compare(a.body.Sequence(), b.body.Sequence()) })
	for _, entry := range overdue {
		switch found, err := inbox.FindLogged(entry.Fingerprint, message.FormRenewed); { // A successor's ID bounds none of its hours.
		case found.IsLogged:
			inbox.dropPooled(entry)
		case err == nil && inbox.isAboveBar(entry.body, inbox.getOverdueBarHour(entry)) &&
			inbox.pool.deliveredSuccessors[entry.predecessor] == nil && inbox.followPredecessor(entry.body):
			if inbox.deliver(entry); entry.predecessor != 0 {
				inbox.pool.deliveredSuccessors[entry.predecessor] = entry
			}
			inbox.pool.bufferedCount--
		default:
			inbox.pool.stalledCount++
		}
	}
}

// followPredecessor reports whether the log has the predecessor, if there is one, and appends a channel gap if that is
// a skip. It is false while the answer is unknown.
func (inbox *Inbox) followPredecessor(successor *message.Message) bool {
	if !successor.HasPredecessor() {
		return true
	}
	found, _ := inbox.reportSkippedPredecessor(successor)
	return found.IsLogged
}

func (inbox *Inbox) findLoggedPredecessor(successor *message.Message) (LoggedVersion, error) {
	return inbox.FindLogged(successor.PredecessorFingerprint(), successor.PredecessorReference().Form)
}
