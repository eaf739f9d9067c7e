package inbox

import (
	"slices"

	"treecast/internal/format/chain"
)

const (
	// A channel's last maxUrgentTraceCount missing messages are urgent. Earlier ones must not delay other channels' new messages.
	maxUrgentTraceCount = 256
	maxBacklogCount     = 4096
)

// trace follows a channel back from a new message to the first one that the node lacks. It keeps only
// positions, so it needs no limit: the chain lists one successor of each, and the floor bounds their number.
type trace struct {
	successor *slot
	// positions are the predecessors that have yet to get a slot, in descending order.
	positions []chain.Position
	// next is the position whose listing continues the trace, if hasNext.
	next    chain.Position
	hasNext bool
}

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

// findPredecessors extends the traces as far as their checkpoints are at hand, and opens the complete ones, shortest first.
func (inbox *Inbox) findPredecessors() {
	table, stepCount := &inbox.slots, 0
	slices.SortStableFunc(table.traces, func(a, b *trace) int { return len(a.positions) - len(b.positions) })
	for _, t := range table.traces {
		for t.successor.state != slotClosed && stepCount < maxOpenedCount && (t.hasNext && inbox.extendTrace(t) || !t.hasNext && inbox.openOldest(t)) {
			stepCount++
		}
	}
	table.traces = slices.DeleteFunc(table.traces, func(t *trace) bool { return t.successor.state == slotClosed || !t.hasNext && len(t.positions) == 0 })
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
	t.positions = append(t.positions, t.next)
	t.next, t.hasNext = (&slot{position: t.next, listing: *checkpoint.GetListing(t.next)}).getPredecessor()
	return true
}

// openOldest gives the oldest position of t a slot, or returns false.
func (inbox *Inbox) openOldest(t *trace) bool {
	table, priority, maxCount := &inbox.slots, PriorityUrgent, maxPredecessorCount
	if len(t.positions) > maxUrgentTraceCount {
		priority, maxCount = PriorityBacklog, maxBacklogCount
	}
	if len(t.positions) == 0 || table.queues[priority].count >= maxCount {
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
	}
	t.positions = t.positions[:len(t.positions)-1]
	return true
}
