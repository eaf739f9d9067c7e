package gossip

import (
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// An orphan that few neighbors have delivered can be an accepted broadcast, a forgery, or the successor
// of a broadcast that is still pending, and the answers do not show which. So its outcome must be right
// in all three cases: readers get a gap that names only its channel and rules out no message
// (journal/bug-decline-with-few-holders-leaves-no-gap.md).

const (
	// blockedChannelCapacity channels keep the time of their latest gap. An inbox holds as many orphans.
	blockedChannelCapacity = 2048
	// A pending broadcast fails 10 minutes before its expiry, unless it is renewed. So it is final from finalityMargin before it.
	finalityMargin = 5 * time.Minute
)

// recordDeferral takes a message for which the inbox had no room.
func (gossip *Gossip) recordDeferral(now clock.Instant, wanted *want, deferred *message.Message) {
	if wanted.wasDeferred && wanted.holders != 0 && deferred.HasPredecessor() && gossip.isWithinTimeGap(deferred.PredecessorFingerprint().Hour) {
		gossip.reportBlockedChannel(now, deferred.Tag(), deferred.Hour(), now.Local.Add(-blockTimeout))
	}
	wanted.wasDeferred = true
}

// reportBlockedOrphan does nothing unless the predecessor of held may lie in a time gap.
func (gossip *Gossip) reportBlockedOrphan(now clock.Instant, held *inbox.Orphan) {
	if gossip.isWithinTimeGap(gossip.findMissingAncestor(held).Hour) {
		gossip.reportBlockedChannel(now, held.Tag, held.Fingerprint.Hour, held.AddedAt)
	}
}

// reportBlockedChannel appends a gap for a message of the channel tag, unless one follows receivedAt.
func (gossip *Gossip) reportBlockedChannel(now clock.Instant, tag message.Tag, hour message.Hour, receivedAt clock.Local) {
	if reportedAt, isReported := gossip.blockedChannels.Get(tag); isReported && reportedAt >= receivedAt {
		return
	}
	gossip.blockedChannels.Set(tag, now.Local)
	// A message can be released an hour before its own begins.
	from := min(hour.Start().Add(-time.Hour), now.Network)
	gossip.Inbox.AppendGap(inbox.Gap{Tag: tag, From: from, Until: now.Network}, now.Network)
	gossip.Counters.Increment(counter.GapRecorded)
}

// isFinal reports whether the sender of the repair's ancestor no longer retries it.
func (gossip *Gossip) isFinal(now clock.Network, finished *repair) bool {
	return !finished.orphan.IsRenewable() && now.Add(finalityMargin) >= gossip.Inbox.GetExpiry(finished.key.Hour) || gossip.Inbox.IsFinal(finished.key)
}
