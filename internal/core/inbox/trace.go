package inbox

import (
	"slices"

	"treecast/internal/format/chain"
)

// A channel's missing messages have one priority, by their total size, so that a new message waits for no channel of a larger class.
// Within a class they are fetched by position, which keeps the longest wait short.
const (
	maxSmallTraceSize  = 256 << 10
	maxMediumTraceSize = 2 << 20
	maxBacklogCount    = 4096
	// The last maxUrgentBacklogCount that are not held are urgent, or the last channel would wait until all others have caught up.
	maxUrgentBacklogCount = 512
	// The backlog follows the offers. From maxHeldAheadCount held bodies on, it takes the place of the successors that await it.
	maxHeldAheadCount = 256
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
	// size is that of all predecessors' bodies, and newest is the last slot that they have got.
	size   float64
	newest *slot
}

// isPending reports whether a predecessor is not done yet. t may be nil.
func (t *trace) isPending() bool {
	return t != nil && (t.hasNext || len(t.positions) > 0 || t.newest != nil && t.newest.state != slotClosed)
}

// followsTraces reports whether s is a new message of a channel that is still catching up.
func (s *slot) followsTraces() bool {
	return s.trace.isPending() || s.trace != nil && s.trace.size > maxSmallTraceSize
}

// selectQueue returns the priority of the predecessors, and the most slots that it may have.
func (t *trace) selectQueue() (priority Priority, maxCount int) {
	switch {
	case t.size <= maxSmallTraceSize:
		return prioritySmallTrace, maxPredecessorCount
	case t.size <= maxMediumTraceSize:
		return priorityMediumTrace, maxPredecessorCount
	}
	return PriorityBacklog, maxBacklogCount
}

// isAheadOfBacklog reports whether further successors would only delay the predecessors that they await.
func (inbox *Inbox) isAheadOfBacklog() bool {
	return inbox.slots.queues[PriorityBacklog].count > 0 && len(inbox.slots.held) >= maxHeldAheadCount
}

// needsTrace reports whether only the history or its recent end would fetch position.
func (inbox *Inbox) needsTrace(position chain.Position) bool {
	existing := inbox.slots.byPosition[position]
	return !inbox.done.Contains(position) && (existing == nil || existing.priority >= priorityRecent)
}

// ListUnopenedPredecessors returns the positions whose checkpoints hold up new or recent messages.
func (inbox *Inbox) ListUnopenedPredecessors() (positions []chain.Position) {
	for _, t := range inbox.slots.traces {
		if t.hasNext {
			positions = append(positions, t.next)
		}
	}
	if end := inbox.history.recent.end; end > 0 {
		positions = append(positions, end-1)
	}
	return slices.Compact(positions)
}

// findPredecessors extends the traces as far as their checkpoints are at hand, and opens the complete ones, shortest first.
func (inbox *Inbox) findPredecessors() {
	table, stepCount := &inbox.slots, 0
	slices.SortStableFunc(table.traces, func(a, b *trace) int { return len(a.positions) - len(b.positions) })
	for _, t := range table.traces {
		for t.successor.state != slotClosed && stepCount < maxOpenedCount && (t.hasNext && inbox.extendTrace(t) || !t.hasNext && inbox.openOldest(t)) {
			stepCount++
		}
		if t.successor.state == slotClosed {
			t.positions, t.hasNext = nil, false
		}
	}
	table.traces = slices.DeleteFunc(table.traces, func(t *trace) bool { return !t.hasNext && len(t.positions) == 0 })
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
	t.positions, t.size = append(t.positions, t.next), t.size+found.getBodySize()
	t.next, t.hasNext = found.getPredecessor()
	return true
}

// openOldest gives the oldest position of t a slot, or returns false.
func (inbox *Inbox) openOldest(t *trace) bool {
	table := &inbox.slots
	priority, maxCount := t.selectQueue()
	if len(t.positions) == 0 || table.queues[priority].count >= maxCount {
		return false
	}
	position := t.positions[len(t.positions)-1]
	if !inbox.raisePriority(position, priority) && inbox.needsTrace(position) {
		checkpoint, _ := inbox.Chain.LoadCheckpoint(position)
		if checkpoint == nil {
			return false
		}
		inbox.openPositions(checkpoint, chain.Range{First: position, End: position + 1}, priority, maxCount)
	}
	if opened := table.byPosition[position]; opened != nil {
		opened.openedAt = t.successor.openedAt // A Budget then skips it by the successor's deadline.
		t.newest = opened
	}
	t.positions = t.positions[:len(t.positions)-1]
	return true
}
