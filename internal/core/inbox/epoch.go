package inbox

import (
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// branchChange is the move to a new epoch, or to another branch of the present one, while the inbox undoes the void positions.
type branchChange struct {
	epoch *chain.Epoch
	// base precedes head, which is nil for a new epoch.
	base      *chain.Header
	head      *chain.Checkpoint
	fork      chain.Fork
	isAligned bool
	// The void positions before undoneEnd are undone.
	undoneEnd chain.Position
}

// HandleEpoch moves to a verified epoch of this network, unless the node has that one or a higher one.
func (inbox *Inbox) HandleEpoch(now clock.Instant, next *chain.Epoch) {
	if current := inbox.Chain.Epoch(); next.ID() > max(current.ID(), inbox.change.epoch.ID()) {
		inbox.now, inbox.change = inbox.selectTime(now), branchChange{epoch: next, base: &next.Base, fork: next.FindFork(current)}
		if inbox.restoreTail() {
			inbox.finishBranchChange()
		}
	}
}

// followBranch moves to the branch of head. Follower.VerifyAncestors then finds the earlier positions that differ.
func (inbox *Inbox) followBranch(head *chain.Checkpoint) {
	base := head.Header
	base.Height, base.Listed.End = head.Height-1, head.Listed.First
	inbox.change = branchChange{epoch: inbox.Chain.Epoch(), base: &base, head: head, fork: chain.Fork{End: head.Listed.First}}
	inbox.finishBranchChange()
}

// finishBranchChange reports whether no change is left in progress.
func (inbox *Inbox) finishBranchChange() bool {
	if inbox.change.epoch == nil {
		return true
	}
	if inbox.undoVoidPositions() != nil {
		return false
	}
	change := inbox.change
	if index := slices.IndexFunc(inbox.retention, func(mark RetentionMark) bool { return mark.End >= change.fork.End }); index >= 0 {
		inbox.retention[index].End, inbox.retention = change.fork.End, inbox.retention[:index+1]
	}
	voidEpoch, voidHead := inbox.Chain.Epoch(), inbox.Chain.GetHeadCheckpoint()
	if gap := change.epoch.Gap; gap.Until != 0 && (voidEpoch == nil || gap != voidEpoch.Gap) {
		inbox.appendGap(Gap{From: gap.From, Until: gap.Until})
	}
	inbox.Chain.SwitchBranch(change.epoch, change.base, change.fork.End)
	if voidEpoch != change.epoch && voidHead != nil && voidHead.Listed.End > change.fork.End {
		inbox.rememberVoidBranch(chain.Branch{Epoch: voidEpoch, Head: voidHead.GetSignedHeader()}, change.fork.End)
	}
	if voidEpoch != change.epoch && inbox.Chain.GetUnverified().End > 0 {
		inbox.recordSkip(voidHead)
	}
	inbox.withdrawCompleteness(change.fork.Time)
	inbox.change, inbox.newMatches = branchChange{}, matchSet{}
	inbox.replication = replication{logEnd: inbox.Log.End()}
	inbox.restartHistory(change.base.Listed.End)
	if inbox.reopenPositions(chain.Range{First: change.fork.End, End: chain.MaxPosition}); change.head != nil {
		_ = inbox.HandleCheckpoint(inbox.now, change.head) // It has been verified.
	}
	inbox.saveProgress(true)
	return true
}

// withdrawCompleteness drops a claim that reaches beyond commonTime, because it is that of another branch, which may have
// parted at any earlier time. updateCompleteHeight renews it once the node's positions are verified.
func (inbox *Inbox) withdrawCompleteness(commonTime clock.Network) {
	if inbox.completeUntil > commonTime {
		inbox.completeUntil = 0
	}
}

// undoVoidPositions resumes after an error, which means that a read is in progress.
func (inbox *Inbox) undoVoidPositions() (err error) {
	change, head := &inbox.change, inbox.Chain.Head()
	if !change.isAligned {
		if change.fork, err = inbox.Chain.AlignFork(change.fork); err != nil {
			return err
		}
		change.isAligned, change.undoneEnd = true, change.fork.End
	}
	if head.Floor > change.fork.End { // The node has dropped the checkpoints that name those messages.
		inbox.reportOwnConflict()
		return inbox.undoDeliveriesSince(change.fork.Time, inbox.Log.End())
	}
	for ; change.undoneEnd < head.Listed.End; change.undoneEnd++ {
		if err := inbox.undoDelivery(change.undoneEnd, change.head == nil); err != nil {
			return err
		}
	}
	return nil
}

// undoAbandoned treats the positions of a branch that the head is not on like those that an epoch voids.
func (inbox *Inbox) undoAbandoned(abandoned chain.Range) bool {
	inbox.withdrawCompleteness(0)
	for position := abandoned.First; position < abandoned.End; position++ {
		if inbox.undoDelivery(position, false) != nil {
			return false
		}
		inbox.done.Remove(chain.Range{First: position, End: position + 1})
	}
	inbox.reopenPositions(abandoned)
	inbox.saveProgress(true)
	return true
}

// undoBefore implements follower.Undoer.UndoBefore.
func (inbox *Inbox) undoBefore(end chain.Position, floorTime clock.Network) bool {
	if inbox.reportOwnConflict(); inbox.undoDeliveriesSince(floorTime, inbox.Log.End()) != nil {
		return false
	}
	for _, listed := range inbox.newMatches.logged {
		inbox.void.Unlisted.Remove(listed)
	}
	inbox.withdrawCompleteness(0)
	inbox.reopenPositions(chain.Range{End: end})
	inbox.saveProgress(true)
	return true
}

// reopenPositions lets other messages take the positions of void.
func (inbox *Inbox) reopenPositions(void chain.Range) {
	// A later slot may have taken its predecessor for done.
	bodies := inbox.closeVoidSlots(chain.Range{First: void.First, End: chain.MaxPosition})
	inbox.done.Remove(void)
	inbox.gaps.Remove(void)
	for _, body := range bodies {
		inbox.addToPool(inbox.GetKey(body.Fingerprint()), body)
	}
}

// closeVoidSlots returns the bodies that those slots held.
func (inbox *Inbox) closeVoidSlots(void chain.Range) (bodies []*message.Message) {
	for _, s := range inbox.listSlotsWithin(void) {
		if s.state == slotHeld {
			bodies = append(bodies, s.entry.body)
		}
		inbox.closeSlot(s)
	}
	inbox.slots.historyCursor, inbox.slots.amendmentCursor = 0, 0
	return bodies
}
