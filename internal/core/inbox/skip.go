package inbox

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// A desk with a Budget fetches only the slots that it selects, and records a skip for the others. Both steps
// read only the signed listings, the budget and the time.
//
// A skip is a Gap with a key in the log. FindLogged finds it as it finds a delivery, so no restart, replay
// or new epoch delivers that message, or skips it again.

const (
	// A slot that is not history is skipped at the first multiple of skipInterval after it has waited for selectionTimeout. So readers
	// get each message or its skip within the 30 s of P1, and get the skips in runs.
	selectionTimeout = 15 * time.Second
	skipInterval     = 5 * time.Second
	// selectionInterval bounds how often the slots are sorted.
	selectionInterval = 100 * time.Millisecond
	// envelopeSize is about what a body takes beside its payload.
	envelopeSize = 200
	// skipMarker is the Gap.From of a skip, and of the channel gap that follows it.
	skipMarker clock.Network = -1
)

type skipState struct {
	nextSelectionAt, nextSkipAt clock.Local
	// mayHaveSkips is Progress.MayHaveSkips.
	mayHaveSkips bool
	// end is Progress.SkipEnd.
	end chain.Position
	// afterGap has the skips whose channel may have an earlier message in a time gap, which no key keeps from a later delivery.
	afterGap chain.RangeSet
}

// NewSkip returns the Gap that stands for one skipped message.
func NewSkip(hour message.Hour, id message.ID) Gap {
	return Gap{Tag: message.Tag(id), Hour: hour, From: skipMarker}
}

// IsSkip reports whether NewSkip has returned the gap.
func (gap Gap) IsSkip() bool { return gap.From == skipMarker && !gap.IsChannelGap() }

// RepeatsSkip reports whether the gap is a channel gap whose last message has an earlier skip.
func (gap Gap) RepeatsSkip() bool { return gap.From == skipMarker && gap.IsChannelGap() }

// GetSkippedID returns the ID of a skip's message.
func (gap Gap) GetSkippedID() message.ID { return message.ID(gap.Tag) }

// GetSkipFingerprint returns the fingerprint under which a Log must index a skip.
func (gap Gap) GetSkipFingerprint() message.Fingerprint {
	return toSkipFingerprint(message.NewFingerprint(gap.Hour, gap.GetSkippedID()))
}

func toSkipFingerprint(skipped message.Fingerprint) message.Fingerprint {
	skipped.High = ^skipped.High
	return skipped
}

// applyBudget selects slots, and skips the overdue ones.
func (inbox *Inbox) applyBudget() {
	state, now := &inbox.skips, inbox.now.Local
	if inbox.refillBudget(); !inbox.Budget.IsLimited() {
		return
	}
	if !state.mayHaveSkips {
		state.mayHaveSkips = true
		inbox.saveProgress(true)
	}
	if now >= state.nextSelectionAt {
		state.nextSelectionAt = now.Add(selectionInterval)
		inbox.openAmendments()
		inbox.selectSlots()
	}
	// What the floor has passed would otherwise become a time gap, which names no message.
	isBelowFloor := inbox.GetCompleteEnd() < inbox.Chain.Head().Floor && now >= inbox.nextGapAt
	if (now >= state.nextSkipAt || isBelowFloor) && inbox.Log.StoredProgress().MayHaveSkips && !inbox.Log.IsSyncFailing() {
		state.nextSkipAt = now.Add(skipInterval)
		inbox.skipSlots()
	}
}

// openAmendments opens those of the history ahead of openHistory, which does not advance while new messages use up the budget.
func (inbox *Inbox) openAmendments() {
	const maxCount = 2*maxHistoryCount + chain.MaxVerdictCount
	table := &inbox.slots
	for scannedCount := 0; scannedCount < maxOpenedCount; {
		position := inbox.done.FindMissing(max(table.amendmentCursor, table.historyCursor)).First
		if !inbox.history.contains(position) {
			return
		}
		checkpoint, _ := inbox.Chain.LoadCheckpoint(position) // A later call repeats a failed read.
		if checkpoint == nil || table.queues[PriorityHistory].count >= maxCount {
			return
		}
		for ; position < checkpoint.Listed.End; position, scannedCount = position+1, scannedCount+1 {
			if listing := checkpoint.GetListing(position); listing.ClaimsAmendment && listing.PredecessorDistance == 0 {
				inbox.openPositions(checkpoint, chain.Range{First: position, End: position + 1}, PriorityHistory, maxCount+chain.MaxVerdictCount)
			}
		}
		table.amendmentCursor = position
	}
}

// isSelected reports whether the budget lets the node fetch the body of s.
func (inbox *Inbox) isSelected(s *slot) bool { return s.selectedAt != 0 || !inbox.Budget.IsLimited() }

func (s *slot) getBodySize() float64 { return float64(s.listing.GetMaxPayloadSize() + envelopeSize) }

// compareRanks puts new messages before history, then the shorter one by a power of two, and then the later one.
func compareRanks(a, b *slot) int {
	return cmp.Or(cmp.Compare(a.priority, b.priority), bits.Len8(a.listing.SizeClass)-bits.Len8(b.listing.SizeClass), compareSlots(b, a))
}

func (inbox *Inbox) selectSlots() {
	budget, now := &inbox.Budget, inbox.now.Local
	budget.selectedSize = 0
	var candidates []*slot
	for _, s := range inbox.listSlotsWithin(allPositions) {
		if now.Sub(s.selectedAt) >= selectionTimeout {
			s.selectedAt = 0 // A body that nobody supplies must not hold the balance.
		}
		switch {
		case !inbox.needsRequest(s):
		case s.selectedAt != 0:
			budget.selectedSize += s.getBodySize()
		default:
			candidates = append(candidates, s)
		}
	}
	selectSlot := func(s *slot) { s.selectedAt, budget.selectedSize = now, budget.selectedSize+s.getBodySize() }
	slices.SortFunc(candidates, compareRanks)
	for _, s := range candidates {
		if s.listing.ClaimsAmendment && budget.amendments.balance > 0 {
			budget.amendments.balance -= s.getBodySize()
			selectSlot(s)
		}
	}
	for _, s := range candidates {
		if s.selectedAt == 0 && (s.priority != PriorityHistory && budget.getBalance() > 0 || budget.getSurplus() > 0) {
			selectSlot(s)
		}
	}
}

// skipSlots skips only replicated positions, so the synced height and the held ranges cover no skip. It follows
// the order of each channel, so no message is delivered after a later one.
func (inbox *Inbox) skipSlots() {
	head := inbox.Chain.Head()
	slots := inbox.listSlotsWithin(allPositions)
	slices.SortFunc(slots, compareSlots)
	for _, s := range slots {
		if s.state == slotHeld && inbox.slots.byPredecessor[s.position] != nil {
			inbox.advanceChannel(s) // The others wait for the next Tick, so that they split no run of skips.
		}
		isOverdue := s.priority != PriorityHistory && s.selectedAt == 0 && inbox.now.Local.Sub(s.openedAt) >= selectionTimeout
		if s.state == slotMissing && !s.needsReplica && (s.position < head.Floor || isOverdue && s.position < head.ReplicatedEnd) && inbox.isNextInChannel(s) {
			logged := inbox.Log.End()
			inbox.Log.AppendGap(NewSkip(s.listing.Hour, s.listing.ID), inbox.getAppendTime())
			inbox.Counters.Increment(counter.MessageSkipped)
			predecessor, exists := s.getPredecessor()
			inbox.recordSkippedPosition(s.position, exists && (inbox.gaps.Contains(predecessor) || inbox.skips.afterGap.Contains(predecessor)))
			inbox.closeSlot(s)
			if successor := inbox.markDone(s.position, logged); successor != nil {
				inbox.slots.waiting = append(inbox.slots.waiting, successor)
			}
		}
	}
}

// isNextInChannel reports whether no earlier message of the slot's channel can still be delivered, also after a crash.
func (inbox *Inbox) isNextInChannel(s *slot) bool {
	predecessor, exists := s.getPredecessor()
	if !exists {
		return true
	}
	if held := inbox.slots.held; inbox.gaps.Contains(predecessor) {
		return inbox.Log.StoredProgress().Done.Contains(predecessor) && (len(held) == 0 || held[0].position > predecessor)
	}
	return !inbox.awaitsPredecessor(s)
}

func (inbox *Inbox) recordSkippedPosition(position chain.Position, mayFollowGap bool) {
	state := &inbox.skips
	if state.end = max(state.end, position+1); mayFollowGap {
		state.afterGap.Add(chain.Range{First: position, End: position + 1})
	}
	if len(state.afterGap) > maxGapRangeCount {
		state.afterGap.Add(chain.Range{First: state.afterGap[0].First, End: state.afterGap[1].End})
	}
}

// reportSkippedPredecessor appends the channel gap before the message of s, whose predecessor has a skip in hour. Its result is that of appendChannelGap.
func (inbox *Inbox) reportSkippedPredecessor(s *slot, hour message.Hour) bool {
	gap := Gap{Tag: s.entry.body.Tag(), Sequence: s.entry.body.Sequence() - 1, Hour: hour, From: skipMarker}
	if predecessor, _ := s.getPredecessor(); inbox.skips.afterGap.Contains(predecessor) {
		return inbox.appendOpenGap(gap)
	}
	inbox.appendGap(gap)
	return true
}
