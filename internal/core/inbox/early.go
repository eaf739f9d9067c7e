package inbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

// verdictTimeout is the age from which a pooled message counts as overdue.
const verdictTimeout = 10 * time.Second

const (
	// maxUnpooledKeyCount bounds the early keys of dropped entries. The log's own keys still cover any beyond it.
	maxUnpooledKeyCount = MaxEarlyKeyCount - maxPooledCount
	// maxEvictedRangeCount bounds Progress.EvictedKeys, which keeps the newest. Only a listed message separates two ranges.
	maxEvictedRangeCount = 1 << 16
)

// earlyKeySet has the early keys of the messages that are no longer pooled. A repeat or a renewal of one can still be listed.
type earlyKeySet struct {
	byShort map[message.ShortID]EarlyKey
	// sorted caches the result of list, and is nil after a change.
	sorted []EarlyKey
	// evicted is Progress.EvictedKeys.
	evicted chain.RangeSet
}

func newEarlyKeySet() earlyKeySet { return earlyKeySet{byShort: map[message.ShortID]EarlyKey{}} }

func (set *earlyKeySet) contains(short message.ShortID) bool {
	_, exists := set.byShort[short]
	return exists
}

func (set *earlyKeySet) add(short message.ShortID, key EarlyKey) {
	if len(set.byShort) >= maxUnpooledKeyCount {
		median := set.list()[maxUnpooledKeyCount/2].Position
		for _, older := range set.list()[:maxUnpooledKeyCount/2] {
			set.evicted.Add(getLogRange(older.Position, older.Position+1))
		}
		set.limitEvicted()
		set.deleteFunc(func(other EarlyKey) bool { return other.Position < median })
	}
	set.byShort[short], set.sorted = key, nil
}

// removeEvicted follows the listing of the message at logged.
func (set *earlyKeySet) removeEvicted(logged Position) {
	if set.evicted.Contains(chain.Position(logged)) {
		set.evicted.Remove(getLogRange(logged, logged+1))
		set.limitEvicted()
	}
}

func (set *earlyKeySet) limitEvicted() {
	set.evicted = set.evicted[max(len(set.evicted)-maxEvictedRangeCount, 0):]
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

// NeedsListing reports whether candidate is delivered only by its position. Only the directories' index shows
// that a successor's sequence is free, or that no version of a renewed message has been listed.
func NeedsListing(candidate *message.Message) bool {
	return candidate.HasPredecessor() || candidate.Form() == message.FormRenewed
}

// getBarHour returns the first hour in which an unknown key proves that a message is neither delivered nor in a gap.
func (inbox *Inbox) getBarHour() message.Hour {
	return max(inbox.barHour, inbox.Log.FirstIndexedHour())
}

// getOverdueBarHour is getBarHour for a pooled original first message. Without directories, one that may lie in a gap is delivered
// all the same unless it is behind a channel gap, which the node knows while openGaps has dropped none.
func (inbox *Inbox) getOverdueBarHour(entry *Entry) message.Hour {
	if inbox.now.Local.Sub(entry.AddedAt) < verdictTimeout || inbox.Chain.IsFresh(inbox.now.Local) ||
		len(inbox.openGaps) == maxOpenGapCount || inbox.isBehindOpenGap(entry.body) || entry.body.Hour() < getHourAfter(inbox.migrated.MissedUntil) {
		return inbox.getBarHour()
	}
	return inbox.Log.FirstIndexedHour()
}

// isAboveBar reports whether every version of an original first message has an hour from barHour on. Call it after the lookup, which can raise the bar.
// It also excludes expired hours, so that the log has keys of few hours while the chain closes none.
func (inbox *Inbox) isAboveBar(candidate *message.Message, barHour message.Hour) bool {
	if isSkipped, err := inbox.isBehindMigratedGap(candidate); isSkipped || err != nil {
		return false
	}
	if inbox.Log.IsMarkedRenewed(inbox.getShortID(candidate.ID())) {
		return false // That version may have any earlier hour.
	}
	lifetime := message.Hour(inbox.Roster.Parameters.MessageLifetimeHours)
	return candidate.Hour() >= barHour && candidate.Hour()+lifetime >= message.GetHour(inbox.now.Network)
}

// deliverOverdue delivers the pooled original first messages that have awaited a lookup, or lie below the bar
// while the directories are down. It counts the other overdue bodies.
func (inbox *Inbox) deliverOverdue() {
	if inbox.pool.stalledCount = 0; inbox.pool.bufferedCount == 0 {
		return
	}
	for _, entry := range inbox.pool.queue {
		if entry.IsPooled() && !entry.isDelivered && !NeedsListing(entry.body) {
			inbox.retryEarlyDelivery(entry)
		}
		if inbox.isStalled(entry) {
			inbox.pool.stalledCount++
		}
	}
}

func (inbox *Inbox) retryEarlyDelivery(entry *Entry) {
	switch found, err := inbox.FindLogged(entry.Fingerprint, message.FormRenewed); {
	case found.IsLogged && inbox.mayBeUnlisted(found.Position):
		entry.position, entry.isDelivered = found.Position, true
	case found.IsLogged:
		inbox.dropPooled(entry)
	case err == nil && inbox.isAboveBar(entry.body, inbox.getOverdueBarHour(entry)):
		inbox.deliver(entry)
		inbox.pool.bufferedCount--
	}
}

func (inbox *Inbox) findLoggedPredecessor(successor *message.Message) (LoggedVersion, error) {
	return inbox.FindLogged(successor.PredecessorFingerprint(), successor.PredecessorReference().Form)
}
