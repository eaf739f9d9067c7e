package gossip

import (
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

// A link that still supplies history disputes a quorum's claim that the catch-up is
// complete. Any member can sign new history, so such a dispute must end. It then holds
// back only the stored CompleteUntil, which is what prevents a loss.

const (
	disputeTimeout = 10 * time.Second
	// minDisputedEntryCount new log entries restart disputeTimeout against a quorum that is
	// not ready itself, as after a mass return.
	minDisputedEntryCount = 256
)

// dispute is the time and the end of the log at which disputeTimeout last started.
type dispute struct {
	startedAt clock.Local
	logEnd    inbox.Position
}

// updateDispute reports whether links that supply history still prolong the catch-up.
// completeUntil is the quorum's claim.
func (gossip *Gossip) updateDispute(now clock.Instant, completeUntil clock.Network) bool {
	d := &gossip.progress.dispute
	isQuorumReady := gossip.countLinks(func(l *link) bool {
		return l.isWitness() && now.Network.Sub(l.receiver.completeUntil) <= backlogLag
	}) >= gossip.dialer.getQuorum()
	if !gossip.progress.isCatchingUp || now.Network.Sub(completeUntil) > backlogLag || !isQuorumReady && gossip.Log.End() >= d.logEnd+minDisputedEntryCount {
		*d = dispute{now.Local, gossip.Log.End()}
	}
	return gossip.progress.isCatchingUp && now.Local.Sub(d.startedAt) < disputeTimeout
}
