package directory

import (
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Each checkpoint costs every node some frames, signatures and a sync. Pushed messages arrive in rounds, so the leader seals
// once to list a round, and once more to declare it replicated, unless the next listing does that (journal/frames-per-round.md).
const (
	// A pushed message is appended at most appendDelay after its release, when the followers have nearly all of its round.
	// The seal follows at listingDelay, which leaves the window one round trip.
	appendDelay  = 600 * time.Millisecond
	listingDelay = 750 * time.Millisecond
	// A seal without due listings must declare one in minReplicatedDivisor of the unreplicated messages replicated.
	minReplicatedDivisor = 8
)

// cadence is what a leader knows of the rounds.
type cadence struct {
	// dueAt is when the first unsealed message needs a seal.
	dueAt clock.Local
	// roundDueAt is the listing time of the latest pushed message. Late messages await the seal after that one.
	roundDueAt clock.Local
}

// getListingTime returns when a pushed message is due in a checkpoint, and 0 for any other. entry may be nil.
func getListingTime(entry *inbox.Entry) clock.Local {
	if entry == nil || entry.ReleasedAt == 0 {
		return 0
	}
	return entry.ReleasedAt.Add(listingDelay)
}

// recordAppended counts a message as unsealed. entry is nil if the pool lacks it.
func (g *group) recordAppended(entry *inbox.Entry) {
	lead, dueAt := &g.leadership, getListingTime(entry)
	if lead.roundDueAt = max(lead.roundDueAt, dueAt); dueAt <= lead.sealedAt && lead.roundDueAt != 0 {
		dueAt = lead.roundDueAt.Add(roster.ToDuration(g.Inbox.Roster.Parameters.RoundMs))
	}
	if lead.unsealedCount++; lead.unsealedCount == 1 || dueAt < lead.dueAt {
		lead.dueAt = dueAt
	}
}

// isListingDue waits for up to minSealInterval while the window holds back further messages.
func (g *group) isListingDue() bool {
	lead := &g.leadership
	dueAt := lead.dueAt
	if g.getAppendableSize() <= 0 {
		dueAt = dueAt.Add(minSealInterval)
	}
	return lead.unsealedCount > 0 && (g.now.Local >= dueAt || g.countAppendable() == 0)
}

// isReplicationDue reports whether next justifies a seal by its replicated messages. It must not postpone a listing.
func (g *group) isReplicationDue(next *chain.Header) bool {
	lead, previous := &g.leadership, &g.sequencer.state.header
	count := next.ReplicatedEnd - previous.ReplicatedEnd
	return count > 0 && count*minReplicatedDivisor >= previous.Listed.End-previous.ReplicatedEnd &&
		(lead.unsealedCount == 0 || lead.dueAt > g.now.Local.Add(minSealInterval))
}
