package admission

import (
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// The verdicts of a checkpoint that is over maxCheckpointAge old are this node's backlog, and no load.
const maxCheckpointAge = 3 * time.Second

// chainCursor is what the Meter has counted of the chain and the pool.
type chainCursor struct {
	epoch       chain.EpochID
	height      chain.Height
	pooledCount int
	serial      uint64
	// From tokensDueAt on, the tips of honest senders have tokens.
	tokensDueAt clock.Local
	// isCurrent: the node has been ready and running since its last head, so what enters its pool is new.
	isCurrent bool
}

// FollowChain counts the new verdicts, and updates the probability. Call it several times a second. The growth
// of the pool counts too, so that stalled directories neither hide the load nor add to it with their backlog.
// gossipLag is how long the neighbors' offers wait, and stride the number of rounds between two that have trees.
func (meter *Meter) FollowChain(now clock.Instant, received *inbox.Inbox, gossipLag time.Duration, stride int, isReady bool) {
	cursor := &meter.cursor
	if epoch := received.Chain.Epoch().ID(); epoch != cursor.epoch || received.Chain.Head().Height < cursor.height {
		cursor.epoch, cursor.height = epoch, 0
	}
	cursor.isCurrent = cursor.isCurrent && isReady && now.Local.Sub(meter.updatedAt) < maxCheckpointAge
	count, wasCurrent := received.CountPooled()-cursor.pooledCount, cursor.isCurrent
	for _, checkpoint := range received.Chain.ListRecent(cursor.height) {
		if cursor.height = checkpoint.Height; now.Network.Sub(checkpoint.Time) > maxCheckpointAge {
			continue
		}
		cursor.isCurrent = true
		count += int(checkpoint.Listed.Intersect(chain.Range{First: checkpoint.Import.End, End: chain.MaxPosition}).Count()) + len(checkpoint.Rejections)
		for index := 0; received.Budget.IsLimited() && index < len(checkpoint.Listings); index++ { // Such a desk prefers small tips.
			meter.recordSize(checkpoint.Listings[index].GetMaxPayloadSize())
		}
	}
	if mode := received.GetTokenMode(now); mode == chain.TokensOff {
		cursor.tokensDueAt = now.Local.Add(meter.getFeedbackLag())
	} else if mode == chain.TokensEnforced {
		cursor.tokensDueAt = 0
	}
	for _, entry := range received.ListEntries(cursor.serial) {
		if meter.entryCount++; entry.Token == 0 && now.Local >= cursor.tokensDueAt {
			meter.floodCount++
		}
		if entry.PayloadSize > 0 && !received.Budget.IsLimited() {
			meter.recordSize(int(entry.PayloadSize))
		}
	}
	if cursor.pooledCount, cursor.serial = received.CountPooled(), received.GetLastSerial(); wasCurrent {
		meter.newCount += float64(max(count, 0))
	}
	meter.stride = stride
	meter.update(now.Local, gossipLag)
}
