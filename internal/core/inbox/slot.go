package inbox

import (
	"cmp"
	"slices"

	"treecast/internal/core/counter"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

const (
	// maxHeldCount bounds the listed bodies that wait in memory for their predecessor.
	maxHeldCount = 2048
	// Only maxRequestedHeldCount of them are requested. The rest is for the bodies in flight, which would otherwise displace each other.
	maxRequestedHeldCount = maxHeldCount * 3 / 4
)

// slotState is the stage of a slot.
type slotState uint8

const (
	// slotUnchecked: the log has not yet said whether it has the message.
	slotUnchecked slotState = iota
	slotMissing
	// slotHeld: the body is in memory.
	slotHeld
	// slotClosed: the position is done or void.
	slotClosed
)

// slot is a position that the node is working on. Slots are a bounded cache: a position
// that is not done and has none gets one when the history reaches it.
type slot struct {
	position chain.Position
	listing  chain.Listing
	// entry is set in slotHeld.
	entry *Entry
	// trace, if not nil, has found the earlier messages that a new one awaits.
	trace *trace
	// A traced slot has the openedAt of its new successor. selectedAt is 0 unless a limited Budget has selected it.
	openedAt, selectedAt clock.Local
	state                slotState
	priority             Priority
	// needsReplica: the message has been delivered, but this relay cannot serve it.
	needsReplica bool
}

func (s *slot) getPredecessor() (chain.Position, bool) {
	return s.position - s.listing.PredecessorDistance, s.listing.PredecessorDistance > 0 && s.listing.PredecessorDistance <= s.position
}

func compareSlotPosition(s *slot, position chain.Position) int {
	return cmp.Compare(s.position, position)
}

type slotTable struct {
	byShort    map[message.ShortID]*slot
	byPosition map[chain.Position]*slot
	// byPredecessor has one slot per key, because the chain lists one successor of a message.
	byPredecessor map[chain.Position]*slot
	queues        [PriorityCount]slotQueue
	// held has the slots in slotHeld, in ascending order of position.
	held []*slot
	// waiting are the slots that await the log or earlier history.
	waiting []*slot
	traces  []*trace
	// historyCursor: every earlier position from the floor on is done or has a slot.
	historyCursor chain.Position
	// amendmentCursor is the same for the amendments at a desk with a Budget.
	amendmentCursor chain.Position
}

func newSlotTable() slotTable {
	return slotTable{byShort: map[message.ShortID]*slot{}, byPosition: map[chain.Position]*slot{}, byPredecessor: map[chain.Position]*slot{}}
}

// openPositions matches the positions of span to the messages that the node has. It gives the
// others a slot with priority while fewer than maxCount have that priority.
func (inbox *Inbox) openPositions(checkpoint *chain.Checkpoint, span chain.Range, priority Priority, maxCount int) {
	for position := span.First; position < span.End; position++ {
		listing := checkpoint.GetListing(position)
		short := inbox.getShortID(listing.ID)
		if listing.Form == message.FormRenewed {
			inbox.Log.MarkRenewed(short) // A crash may have lost the mark of its delivery.
		}
		entry := inbox.pool.byShort[short]
		if entry != nil {
			inbox.removePooled(entry, entryListed)
		}
		early, hasEarlyKey := inbox.earlyKeys.take(short)
		if entry != nil && entry.isDelivered {
			early, hasEarlyKey = EarlyKey{Fingerprint: entry.Fingerprint, Position: entry.position}, true
		}
		if inbox.done.Contains(position) {
			continue
		}
		hasSlot := inbox.slots.byPosition[position] != nil
		if hasEarlyKey {
			if !hasSlot && inbox.matchDelivered(position, listing, early.Position, entry) {
				continue
			}
			inbox.earlyKeys.add(short, early) // It stays until its slot is done.
			entry = nil
		}
		if !hasSlot && (entry != nil || inbox.slots.queues[priority].count < maxCount) {
			inbox.openSlot(&slot{position: position, listing: *listing, openedAt: inbox.now.Local, priority: priority}, entry)
		}
	}
}

// openSlot adds a slot, with the body of entry if that is not nil.
func (inbox *Inbox) openSlot(opened *slot, entry *Entry) {
	table := &inbox.slots
	table.byShort[inbox.getShortID(opened.listing.ID)], table.byPosition[opened.position] = opened, opened
	if predecessor, exists := opened.getPredecessor(); exists && !inbox.done.Contains(predecessor) {
		table.byPredecessor[predecessor] = opened
		if opened.priority == PriorityUrgent && inbox.needsTrace(predecessor) {
			opened.trace = &trace{successor: opened, next: predecessor, hasNext: true}
			table.traces = append(table.traces, opened.trace)
		} else if earlier := table.byPosition[predecessor]; earlier != nil && opened.priority == PriorityUrgent {
			opened.trace = earlier.trace
		}
	}
	inbox.enqueueSlot(opened)
	inbox.advanceChannel(opened)
	if entry == nil {
		return
	}
	if inbox.canFill(opened) && inbox.isVersionOf(&opened.listing, entry.body) {
		inbox.holdBody(opened, entry)
	} else {
		entry.body, entry.state = nil, entryDropped
	}
}

// canFill reports whether a slot lacks its body and would keep it. Lower positions go first, so the
// end of a long channel cannot keep its start out of memory.
func (inbox *Inbox) canFill(s *slot) bool { return inbox.isMissingWithin(s, maxHeldCount) }

// needsRequest is canFill for a body that has yet to be requested.
func (inbox *Inbox) needsRequest(s *slot) bool {
	return inbox.isMissingWithin(s, maxRequestedHeldCount) && (!s.trace.isPending() || !inbox.isAheadOfBacklog())
}

func (inbox *Inbox) isMissingWithin(s *slot, maxCount int) bool {
	held := inbox.slots.held
	return s.state == slotMissing && (len(held) < maxCount || s.position < held[maxCount-1].position || !inbox.awaitsPredecessor(s))
}

// DiscardsNewSuccessors reports whether the node would download the new messages of the channels
// that it has yet to catch up with in vain. Only their listings tell them from the others.
func (inbox *Inbox) DiscardsNewSuccessors() bool {
	return (len(inbox.slots.held) >= maxRequestedHeldCount || inbox.isAheadOfBacklog()) && inbox.IsFetchingHistory() && inbox.Chain.IsFresh(inbox.now.Local)
}

func (inbox *Inbox) awaitsPredecessor(s *slot) bool {
	predecessor, exists := s.getPredecessor()
	return exists && !inbox.done.Contains(predecessor)
}

func (inbox *Inbox) fillSlot(s *slot, body *message.Message) Result {
	if s.state == slotHeld {
		return ResultDuplicate
	}
	if !inbox.canFill(s) || !inbox.isVersionOf(&s.listing, body) {
		return ResultRefused
	}
	entry := inbox.newEntry(body, entryListed)
	if !inbox.history.contains(s.position) {
		inbox.enqueueEntry(entry)
	}
	inbox.holdBody(s, entry)
	return ResultAdded
}

func (inbox *Inbox) holdBody(s *slot, entry *Entry) {
	table := &inbox.slots
	index, _ := slices.BinarySearchFunc(table.held, s.position, compareSlotPosition)
	s.state, s.entry, table.held = slotHeld, entry, slices.Insert(table.held, index, s)
	if inbox.advanceChannel(s); len(table.held) > maxHeldCount {
		inbox.Counters.Increment(counter.OrphanBodyDropped)
		inbox.releaseBody(table.held[maxHeldCount])
	}
}

// releaseBody moves a slot from slotHeld to slotMissing.
func (inbox *Inbox) releaseBody(s *slot) {
	if !s.entry.isDelivered {
		s.entry.body, s.entry.state = nil, entryDropped
	}
	index, _ := slices.BinarySearchFunc(inbox.slots.held, s.position, compareSlotPosition)
	s.state, s.entry, inbox.slots.held = slotMissing, nil, slices.Delete(inbox.slots.held, index, index+1)
}

func (inbox *Inbox) closeSlot(s *slot) {
	table := &inbox.slots
	if s.state == slotHeld {
		inbox.releaseBody(s)
	}
	s.state = slotClosed
	table.queues[s.priority].count--
	delete(table.byShort, inbox.getShortID(s.listing.ID))
	delete(table.byPosition, s.position)
	if predecessor, exists := s.getPredecessor(); exists {
		delete(table.byPredecessor, predecessor)
	}
}

// markDone records that the log has the message of position, and returns the slot that awaited it, or nil.
func (inbox *Inbox) markDone(position chain.Position, logged Position) *slot {
	inbox.done.Add(chain.Range{First: position, End: position + 1})
	inbox.retention.add(RetentionMark{position + 1, logged})
	inbox.markListed(position, logged)
	if position >= inbox.Chain.Head().ReplicatedEnd {
		inbox.replication.logEnd = max(inbox.replication.logEnd, logged+1)
	}
	return inbox.slots.byPredecessor[position]
}

// advanceChannel finishes s, which may be nil, and its successors, as far as that is possible now.
func (inbox *Inbox) advanceChannel(s *slot) {
	for s != nil {
		logged, isDone, isWaiting := inbox.advanceSlot(s)
		if isWaiting {
			inbox.slots.waiting = append(inbox.slots.waiting, s)
		}
		if !isDone {
			return
		}
		if early, exists := inbox.earlyKeys.take(inbox.getShortID(s.listing.ID)); exists {
			inbox.markListed(s.position, early.Position)
		}
		inbox.closeSlot(s)
		s = inbox.markDone(s.position, logged)
	}
}

// advanceSlot returns where the log has the slot's message, if it has by now, or whether the slot must be retried.
func (inbox *Inbox) advanceSlot(s *slot) (logged Position, isDone, isWaiting bool) {
	if s.state == slotUnchecked {
		found, err := inbox.checkSlot(s)
		if err == nil {
			s.state = slotMissing
		}
		return found.Position, found.IsLogged, err != nil
	}
	if s.state == slotHeld && s.needsReplica {
		inbox.appendReplica(s.entry)
		return s.entry.position, true, false
	}
	if s.state != slotHeld || inbox.awaitsPredecessor(s) {
		return 0, false, false
	}
	if isSkipped, err := inbox.isBehindMigratedGap(s.entry.body); isSkipped || err != nil || inbox.isBehindOpenGap(s.entry.body) {
		return inbox.Log.End() - 1, err == nil, err != nil
	}
	if inbox.awaitsEarlierHistory(s) || !inbox.skipAbsentPredecessor(s) {
		return 0, false, true
	}
	inbox.markHistory(s)
	inbox.deliver(s.entry)
	return s.entry.position, true, false
}

// checkSlot returns the log entry that makes a slot done, if there is one, and otherwise sets needsReplica if the message has been
// delivered. The log's keys cover what the early keys do not: an earlier release's entries, and evicted keys.
func (inbox *Inbox) checkSlot(s *slot) (LoggedVersion, error) {
	found, err := inbox.FindLogged(s.listing.Fingerprint(), s.listing.Form)
	if err != nil || !found.IsLogged && !inbox.earlyKeys.contains(inbox.getShortID(s.listing.ID)) {
		return found, err
	}
	if found.IsLogged {
		inbox.migrated.Offered.Add(inbox.getEntryRange(found.Position))
	}
	if found.IsSkipped {
		inbox.recordSkippedPosition(s.position, true)
	} else if !found.IsLogged || inbox.mustServe(s.position) {
		found, err = inbox.retainVersion(&s.listing)
		s.needsReplica = !found.IsLogged
	}
	return found, err
}

// skipAbsentPredecessor reports whether the slot's message can follow what the log has of its channel, after a channel gap if it needs one.
func (inbox *Inbox) skipAbsentPredecessor(s *slot) bool {
	if inbox.skips.mayHaveSkips && s.entry.body.HasPredecessor() {
		if found, err := inbox.findLoggedPredecessor(s.entry.body); found.IsSkipped || err != nil {
			return found.IsSkipped && inbox.reportSkippedPredecessor(s, found.Hour)
		}
	}
	switch predecessor, exists := s.getPredecessor(); {
	case exists && inbox.mayLackPredecessor(predecessor, s.entry.body):
		return inbox.skipPredecessor(predecessor, s.entry.body)
	case exists && !inbox.Chain.IsVerified(predecessor): // Another branch's message may have made that position done.
		found, _ := inbox.findLoggedPredecessor(s.entry.body)
		return found.IsLogged
	}
	return inbox.skipOmittedPredecessor(s.position, s.entry.body)
}
