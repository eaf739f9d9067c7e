package inbox

import (
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// Void keeps this invariant: if an epoch voids a replicated position, every node gets its message or a gap.
//
// A node that voids such a position pools the message again. If it cannot, or the message leaves the pool without
// a listing, the node reports a loss. Its void head is the proof, which gossip passes to every node.
type Void struct {
	// Head is this node's latest head whose listings an epoch has voided. CompleteEnd and LogEnd are the node's values at that time.
	Head        chain.SignedHeader
	CompleteEnd chain.Position
	LogEnd      Position
	// Loss is the latest void head that any node has reported, or zero. The log has its gap up to RecordedUntil.
	Loss          chain.SignedHeader
	RecordedUntil clock.Network
}

// GetLoss returns Void.Loss. The caller must not modify or retain it.
func (inbox *Inbox) GetLoss() *chain.SignedHeader { return &inbox.void.Loss }

// HandleLoss ignores a report that is invalid, or adds nothing to the known one.
func (inbox *Inbox) HandleLoss(reported *chain.SignedHeader) {
	known := &inbox.void.Loss
	isLater := reported.ReplicatedTime > known.ReplicatedTime && (reported.Epoch != known.Epoch || reported.ReplicatedEnd > known.ReplicatedEnd)
	if isLater && inbox.Chain.Epoch().VoidsReplicated(inbox.Roster.NetworkID(), reported) {
		*known, inbox.persistence.isSaveUrgent = *reported, true
	}
}

// rememberVoidHead follows the change to an epoch that voids the positions from validEnd on. head may be nil.
func (inbox *Inbox) rememberVoidHead(head *chain.Checkpoint, validEnd chain.Position) {
	if head == nil || head.Listed.End <= validEnd {
		return
	}
	void := &inbox.void
	if slices.ContainsFunc(inbox.pool.queue, inbox.mayBeVoid) { // Their proof is about to be replaced.
		inbox.HandleLoss(&void.Head)
	}
	void.Head, void.CompleteEnd, void.LogEnd = head.GetSignedHeader(), inbox.GetCompleteEnd(), inbox.Log.End()
	if head.Floor > validEnd || !inbox.HasPoolRoom(true) {
		inbox.HandleLoss(&void.Head)
	}
}

// mayBeVoid reports whether entry is pooled, and can have had a position under Void.Head.
func (inbox *Inbox) mayBeVoid(entry *Entry) bool {
	return entry.IsPooled() && entry.isRestored && entry.position < inbox.void.LogEnd
}

// recordLoss appends the gap of Void.Loss, unless this node had those messages, or has the epoch's gap over them.
func (inbox *Inbox) recordLoss() {
	void, epoch := &inbox.void, inbox.Chain.Epoch()
	loss := &void.Loss
	if loss.ReplicatedTime <= void.RecordedUntil || inbox.now.Local < inbox.nextGapAt {
		return
	}
	gap := Gap{From: void.RecordedUntil, Until: loss.ReplicatedTime}
	if epoch.Base.Epoch == loss.Epoch {
		gap.From = max(gap.From, epoch.Base.ReplicatedTime)
	}
	isOwnBranch := void.Head.Epoch == loss.Epoch
	if isOwnBranch && void.CompleteEnd >= void.Head.ReplicatedEnd {
		gap.From = min(max(gap.From, void.Head.ReplicatedTime), gap.Until)
	}
	if (!isOwnBranch || void.CompleteEnd < loss.ReplicatedEnd) && (gap.From < epoch.Gap.From || gap.Until > epoch.Gap.Until) {
		inbox.appendGap(gap)
		inbox.nextGapAt = inbox.now.Local.Add(gapInterval)
	}
	void.RecordedUntil = gap.Until
	inbox.saveProgress(true)
}
