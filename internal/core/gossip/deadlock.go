package gossip

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// A repair needs the verdict of ready neighbors, and a node is not ready while orphans
// block half of its links. When most nodes return together, they can therefore wait for
// each other for ever. Such a node declines the channel without a verdict. The orphans may
// be accepted messages, so it extends its time gap over them.

// deadlockTimeout lets a stalled node replace every outbound link twice.
const deadlockTimeout = 2 * outboundLinkTarget * stalledRotationInterval

// deadlock is the outcome of consecutive repairs of one predecessor.
type deadlock struct {
	// startedAt is 0 if the last repair was not deadlocked.
	startedAt   clock.Local
	hasTimedOut bool
}

// updateDeadlock takes a finished repair, and reports whether to decline its channel.
func (gossip *Gossip) updateDeadlock(now clock.Instant, finished *repair) bool {
	state, exists := gossip.deadlocks.Get(finished.key)
	isUndecided := finished.lackingCount >= gossip.dialer.getQuorum() && !gossip.hasChannelContinued(finished) && !gossip.isUnspread(finished)
	switch {
	case state.hasTimedOut: // declines are per link, so each new link needs one
	case !isUndecided || !gossip.isCatchUpBlockedByOrphans(now.Network):
		state.startedAt = 0
	case state.startedAt == 0:
		state.startedAt = now.Local
	case now.Local.Sub(state.startedAt) >= deadlockTimeout:
		state.hasTimedOut = true
		if from := gossip.getGapStart(); from < now.Network {
			gossip.recordTimeGap(now.Network, inbox.Gap{From: from, Until: now.Network})
		}
	}
	if exists || state.startedAt != 0 {
		gossip.deadlocks.Set(finished.key, state)
	}
	return isUndecided && state.hasTimedOut
}

// isCatchUpBlockedByOrphans reports whether a catch-up with a proven time gap has stalled,
// and would have a quorum of complete links if it were not for orphans.
func (gossip *Gossip) isCatchUpBlockedByOrphans(now clock.Network) bool {
	return gossip.progress.isCatchingUp && gossip.progress.isStalled && gossip.gapCheck.isClaimProven && gossip.countLinks(func(l *link) bool {
		r := &l.receiver
		return l.isEvidence() && (now.Sub(r.completeUntil) <= backlogLag || r.queues[wire.StreamHistory].isBlockedByOrphan() || r.queues[wire.StreamLive].isBlockedByOrphan())
	}) >= gossip.dialer.getQuorum()
}

func (queue *offerQueue) isBlockedByOrphan() bool {
	offers := queue.getOffers()
	return len(offers) > 0 && offers[0].want != nil && offers[0].want.state == wantHeld
}
