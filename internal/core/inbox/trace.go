package inbox

import (
	"cmp"
	"slices"

	"treecast/internal/format/chain"
)

// A new message waits only for its own predecessors, and for those of channels that have less left to download.
const (
	// A trace with at most maxUrgentTraceSize left precedes the offers, which may be successors that cannot be delivered yet.
	maxUrgentTraceSize = 1 << 20
	// A trace opens slots while it and the smaller ones have fewer than maxBacklogCount. Its last
	// traceTailCount are exempt, so that a Budget can skip many short channels in time.
	maxBacklogCount = 4096
	traceTailCount  = 256
)

// trace follows a channel back from a new message to the first one that the node lacks. It keeps only
// positions, so it needs no limit: the chain lists one successor of each, and the floor bounds their number.
type trace struct {
	successor *slot
	// positions are the predecessors that have yet to get a slot, in descending order. slots are the open ones, in ascending order.
	positions []chain.Position
	slots     []*slot
	// next is the position whose listing continues the trace, if hasNext.
	next    chain.Position
	hasNext bool
	// The bodies of the foundCount predecessors have foundSize bytes.
	foundCount, foundSize float64
}

func (t *trace) estimateRemainingSize() float64 {
	return t.foundSize * float64(len(t.positions)+len(t.slots)) / max(t.foundCount, 1)
}

// isPending is false for a nil trace.
func (t *trace) isPending() bool { return t != nil && (t.hasNext || len(t.positions)+len(t.slots) > 0) }

// needsTrace reports whether only the history would fetch position.
func (inbox *Inbox) needsTrace(position chain.Position) bool {
	existing := inbox.slots.byPosition[position]
	return !inbox.done.Contains(position) && (existing == nil || existing.priority == PriorityHistory)
}

// ListUnopenedPredecessors returns the positions whose checkpoints hold up new messages.
func (inbox *Inbox) ListUnopenedPredecessors() (positions []chain.Position) {
	for _, t := range inbox.slots.traces {
		if t.hasNext {
			positions = append(positions, t.next)
		}
	}
	return positions
}

// findPredecessors extends the traces as far as their checkpoints are at hand, and opens the complete ones, smallest first.
func (inbox *Inbox) findPredecessors() {
	table, stepCount, slotCount := &inbox.slots, 0, 0
	for _, t := range table.traces {
		if t.slots = slices.DeleteFunc(t.slots, func(s *slot) bool { return s.state == slotClosed }); t.successor.state == slotClosed {
			t.positions, t.hasNext = nil, false
		}
	}
	slices.SortStableFunc(table.traces, func(a, b *trace) int { return cmp.Compare(a.estimateRemainingSize(), b.estimateRemainingSize()) })
	for _, t := range table.traces {
		for t.hasNext && stepCount < maxOpenedCount && inbox.extendTrace(t) {
			stepCount++
		}
		hasRoom := func() bool { return slotCount+len(t.slots) < maxBacklogCount || len(t.positions) <= traceTailCount }
		for !t.hasNext && len(t.positions) > 0 && stepCount < maxOpenedCount && hasRoom() && inbox.openOldest(t) {
			stepCount++
		}
		slotCount += len(t.slots)
	}
	table.traces = slices.DeleteFunc(table.traces, func(t *trace) bool { return !t.isPending() })
}

// extendTrace returns false while the checkpoint of t.next is not at hand.
func (inbox *Inbox) extendTrace(t *trace) bool {
	if t.hasNext = inbox.needsTrace(t.next); !t.hasNext {
		return true
	}
	checkpoint, err := inbox.Chain.LoadCheckpoint(t.next)
	if checkpoint == nil {
		t.hasNext = err != nil || t.next >= inbox.Chain.Head().Floor
		return !t.hasNext
	}
	found := slot{position: t.next, listing: *checkpoint.GetListing(t.next)}
	t.positions, t.foundCount, t.foundSize = append(t.positions, t.next), t.foundCount+1, t.foundSize+found.getBodySize()
	t.next, t.hasNext = found.getPredecessor()
	return true
}

// openOldest gives the oldest position of t a slot, or returns false.
func (inbox *Inbox) openOldest(t *trace) bool {
	table, priority, maxCount := &inbox.slots, PriorityBacklog, maxPredecessorCount
	if table.queues[priority].count >= maxCount {
		return false
	}
	position := t.positions[len(t.positions)-1]
	if existing := table.byPosition[position]; existing != nil && existing.priority > priority {
		table.queues[existing.priority].count--
		existing.priority = priority
		inbox.enqueueSlot(existing)
	} else if inbox.needsTrace(position) {
		checkpoint, _ := inbox.Chain.LoadCheckpoint(position)
		if checkpoint == nil {
			return false
		}
		inbox.openPositions(checkpoint, chain.Range{First: position, End: position + 1}, priority, maxCount)
	}
	if opened := table.byPosition[position]; opened != nil {
		opened.openedAt = t.successor.openedAt // A Budget then skips it by the successor's deadline.
		t.slots = append(t.slots, opened)
	}
	t.positions = t.positions[:len(t.positions)-1]
	return true
}
