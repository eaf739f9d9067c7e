package inbox

import (
	"treecast/internal/format/chain"
)

// replication is what the node tells the directories' polls.
type replication struct {
	// logEnd covers every delivered message whose position was not replicated yet when it became done.
	logEnd Position
	// unsynced has the heights that are complete, but not yet durable, in ascending order.
	unsynced                     []completeHeight
	completeHeight, syncedHeight chain.Height
}

type completeHeight struct {
	height chain.Height
	logEnd Position
	// listedEnd is the Listed.End of that height.
	listedEnd chain.Position
}

// updateCompleteHeight finds the newest checkpoint of which the node has all that is not replicated yet. Earlier
// history does not count, so that relays which catch up do not stop acceptance.
func (inbox *Inbox) updateCompleteHeight() {
	state, head := &inbox.replication, inbox.Chain.Head()
	if inbox.GetCompleteEnd() >= head.ReplicatedEnd && inbox.Chain.GetUnverified().End == 0 {
		inbox.completeUntil = max(inbox.completeUntil, head.ReplicatedTime)
	}
	if state.completeHeight == head.Height || !inbox.Chain.IsVerified(head.ReplicatedEnd) {
		return
	}
	height, listedEnd, completeEnd := state.completeHeight, chain.Position(0), inbox.done.FindMissing(head.ReplicatedEnd).First
	for _, checkpoint := range inbox.Chain.ListRecent(height) {
		if checkpoint.Listed.End <= completeEnd {
			height, listedEnd = checkpoint.Height, checkpoint.Listed.End
		}
	}
	if head.Listed.End <= completeEnd {
		height, listedEnd = head.Height, head.Listed.End // An epoch's base has no checkpoint here, and a halted one must be proven first.
	}
	if height > state.completeHeight {
		// The bound applies while the disk hangs. Replacing the last element only delays its height.
		state.unsynced = append(state.unsynced[:min(len(state.unsynced), chain.MaxUnreplicatedCount)], completeHeight{height, state.logEnd, listedEnd})
		if state.completeHeight = height; inbox.isRelay() {
			inbox.syncCheckpoints(listedEnd) // The poll's answer need not await the start of that.
		}
	}
}

func (inbox *Inbox) syncCheckpoints(end chain.Position) (isSynced bool) {
	unreplicated := chain.Range{First: inbox.Chain.Head().ReplicatedEnd, End: end}
	return unreplicated.IsEmpty() || inbox.Log.SyncCheckpoints(unreplicated)
}

// GetSyncedHeight returns wire.ProbeReply.SyncedHeight. It covers the checkpoints too, because no node can fetch a message without its listing.
func (inbox *Inbox) GetSyncedHeight() chain.Height {
	state := &inbox.replication
	inbox.updateCompleteHeight()
	for len(state.unsynced) > 0 && state.unsynced[0].logEnd <= inbox.Log.SyncedEnd() && inbox.syncCheckpoints(state.unsynced[0].listedEnd) {
		state.syncedHeight, state.unsynced = state.unsynced[0].height, state.unsynced[1:]
	}
	return state.syncedHeight
}

// AwaitsSync reports whether this node is a relay, and only a sync keeps it from confirming a further height.
func (inbox *Inbox) AwaitsSync() bool {
	return inbox.isRelay() && inbox.GetSyncedHeight() < inbox.replication.completeHeight
}

// getKeptRange returns where a position that is done can be served. A node that is not a relay may have removed any message that is replicated.
func (inbox *Inbox) getKeptRange() chain.Range {
	head := inbox.Chain.Head()
	kept := chain.Range{First: head.ReplicatedEnd, End: head.Listed.End}
	if inbox.isRelay() {
		kept.First = max(head.Floor, min(inbox.skips.end, kept.First)) // It may have had a budget.
	}
	kept.First = max(kept.First, inbox.getFirstRetained()) // It has not always been a relay.
	return kept
}

// GetHeldRanges returns wire.Status.Held.
func (inbox *Inbox) GetHeldRanges() (held [2]chain.Range) {
	head, kept := inbox.Chain.Head(), inbox.getKeptRange()
	held[0] = inbox.done.FindRun(kept.First).Intersect(kept)
	if newest := inbox.done.FindRun(max(kept.First, head.ReplicatedEnd)).Intersect(kept); newest != held[0] {
		held[1] = newest
	}
	return held
}

// GetCompleteEnd returns the first position that is neither delivered nor in a gap.
func (inbox *Inbox) GetCompleteEnd() chain.Position { return inbox.done.FindMissing(0).First }
