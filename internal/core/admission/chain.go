package admission

import (
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// usualReplicationLag is the part of the replicated height's lag that the directories' polls and reports cause.
const usualReplicationLag = time.Second

// chainCursor is what the Meter has counted of the chain and the pool.
type chainCursor struct {
	epoch       chain.EpochID
	height      chain.Height
	pooledCount int
	serial      uint64
	// isPoolCurrent: the node has been ready since its last head, so what enters its pool is new.
	isPoolCurrent bool
}

// FollowChain counts the new verdicts, and updates the probability. Call it several times a second. The growth
// of the pool counts too, so that stalled directories neither hide the load nor add to it with their backlog.
// gossipLag is how long the neighbors' offers wait. It counts only as far as the replicated height lags too.
func (meter *Meter) FollowChain(now clock.Instant, received *inbox.Inbox, gossipLag time.Duration, isReady bool) {
	cursor, head := &meter.cursor, received.Chain.Head()
	if epoch := received.Chain.Epoch().ID(); epoch != cursor.epoch || head.Height < cursor.height {
		cursor.epoch, cursor.height = epoch, 0
	}
	count := received.CountPooled() - cursor.pooledCount
	if cursor.isPoolCurrent = cursor.isPoolCurrent && isReady; !cursor.isPoolCurrent {
		count = min(count, 0)
	}
	for _, checkpoint := range received.Chain.ListRecent(cursor.height) {
		count += int(checkpoint.Listed.Intersect(chain.Range{First: checkpoint.Import.End, End: chain.MaxPosition}).Count()) + len(checkpoint.Rejections)
		cursor.height = checkpoint.Height
		cursor.isPoolCurrent = cursor.isPoolCurrent || now.Network.Sub(checkpoint.Time) < follower.StaleTimeout
	}
	for _, entry := range received.ListEntries(cursor.serial) {
		meter.signature.recordFingerprint(entry.Fingerprint)
	}
	cursor.pooledCount, cursor.serial = received.CountPooled(), received.GetLastSerial()
	meter.broadcastCount += uint64(max(count, 0))
	meter.uplink.recordArrivals(now.Local, max(count, 0), gossipLag)
	replicationLag := now.Network.Sub(head.ReplicatedTime) - usualReplicationLag
	if received.Chain.IsFresh(now.Local) { // The head's age may then be due to this node's own link.
		replicationLag = head.Time.Sub(head.ReplicatedTime)
	}
	if received.Budget.IsLimited() { // Offers then wait by this node's own choice.
		gossipLag = 0
	}
	meter.update(now.Local, min(gossipLag, max(replicationLag, 0)))
}
