package inbox

import (
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// epochChange is a new epoch whose void positions the inbox is still undoing.
type epochChange struct {
	next *chain.Epoch
	// validEnd is the result of Follower.FindValidEnd, once hasValidEnd.
	validEnd    chain.Position
	hasValidEnd bool
	// The void positions before undoneEnd are early keys again.
	undoneEnd chain.Position
}

// HandleEpoch moves to a verified epoch of this network, unless the node has that one or a higher one.
// The messages whose listings it voids return to the pool, so that the new directories list them again.
func (inbox *Inbox) HandleEpoch(now clock.Instant, next *chain.Epoch) {
	if next.ID() <= max(inbox.Chain.Epoch().ID(), inbox.epochChange.next.ID()) {
		return
	}
	inbox.now = inbox.selectTime(now)
	inbox.epochChange = epochChange{next: next}
	if inbox.restoreTail() {
		inbox.finishEpochChange()
	}
}

// finishEpochChange reports whether no change is left in progress.
func (inbox *Inbox) finishEpochChange() bool {
	change := &inbox.epochChange
	if change.next == nil {
		return true
	}
	if inbox.undoVoidPositions() != nil {
		return false
	}
	void := chain.Range{First: change.validEnd, End: chain.MaxPosition}
	if index := slices.IndexFunc(inbox.retention, func(mark RetentionMark) bool { return mark.End >= void.First }); index >= 0 {
		inbox.retention[index].End, inbox.retention = void.First, inbox.retention[:index+1]
	}
	if gap, current := change.next.Gap, inbox.Chain.Epoch(); gap.Until != 0 && (current == nil || gap != current.Gap) {
		inbox.appendGap(Gap{From: gap.From, Until: gap.Until})
	}
	if void.First < change.next.GetValidEnd(inbox.Chain.Epoch().ID()) {
		inbox.completeUntil = 0 // It is that of another branch.
	}
	voidHead := inbox.Chain.GetHeadCheckpoint()
	inbox.Chain.SetEpoch(change.next, void.First)
	inbox.rememberVoidHead(voidHead, void.First)
	inbox.completeUntil, inbox.history.end = min(inbox.completeUntil, change.next.Base.Time), change.next.Base.Listed.End
	inbox.replication, *change = replication{logEnd: inbox.Log.End()}, epochChange{}
	inbox.reopenPositions(void)
	return true
}

// undoVoidPositions resumes after an error, which means that a read is in progress.
func (inbox *Inbox) undoVoidPositions() (err error) {
	change, head := &inbox.epochChange, inbox.Chain.Head()
	if !change.hasValidEnd {
		if change.validEnd, err = inbox.Chain.FindValidEnd(change.next); err != nil {
			return err
		}
		change.hasValidEnd, change.undoneEnd = true, max(change.validEnd, head.Floor)
	}
	for ; change.undoneEnd < head.Listed.End; change.undoneEnd++ {
		if err := inbox.undoDelivery(change.undoneEnd); err != nil {
			return err
		}
	}
	return nil
}

// undoAbandoned treats the positions of a branch that the head is not on like those that an epoch voids.
func (inbox *Inbox) undoAbandoned(abandoned chain.Range) bool {
	for position := abandoned.First; position < abandoned.End; position++ {
		if inbox.undoDelivery(position) != nil {
			return false
		}
		inbox.done.Remove(chain.Range{First: position, End: position + 1})
	}
	inbox.completeUntil = 0 // The fork may lie below the floor, where its time is unknown.
	inbox.reopenPositions(abandoned)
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
	inbox.saveProgress(true)
}

// undoDelivery makes the message at a void position an early delivery, if the log has it.
func (inbox *Inbox) undoDelivery(position chain.Position) error {
	if !inbox.done.Contains(position) {
		return nil
	}
	checkpoint, err := inbox.Chain.ReadApplied(position)
	if checkpoint == nil {
		return err
	}
	listing := checkpoint.GetListing(position)
	found, err := inbox.FindLogged(listing.Fingerprint(), message.FormRenewed)
	if found.IsLogged && !found.IsSkipped {
		inbox.restoreEarlyKey(EarlyKey{message.NewFingerprint(found.Hour, listing.ID), found.Position, true})
	}
	return err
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
