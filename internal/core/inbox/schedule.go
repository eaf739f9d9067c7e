package inbox

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Priority orders the downloads of listed messages.
type Priority uint8

// The values of Priority, most urgent first.
const (
	// PriorityUrgent is that of the newest checkpoints' messages.
	PriorityUrgent Priority = iota
	// These three are those of their missing predecessors (trace.go).
	prioritySmallTrace
	priorityMediumTrace
	PriorityBacklog
	// priorityRecent is that of the end of a long history (recent.go).
	priorityRecent
	// PriorityHistory is that of all others, which are fetched oldest first, ahead of the floor.
	PriorityHistory
	PriorityCount
)

// Bounds of the slots.
const (
	maxUrgentCount = 1 << 16
	// maxPredecessorCount applies to prioritySmallTrace and to priorityMediumTrace.
	maxPredecessorCount = 1 << 15
	maxHistoryCount     = 2048
	// maxOpenedCount bounds the positions that one event matches, so that cells are not delayed.
	maxOpenedCount = 8192
)

var allPositions = chain.Range{End: chain.MaxPosition}

// slotQueue has the slots of one priority.
type slotQueue struct {
	// slots may also have some that are closed or have another priority by now. count excludes those.
	slots      []*slot
	count      int
	isUnsorted bool
}

func compareSlots(a, b *slot) int { return cmp.Compare(a.position, b.position) }

func (inbox *Inbox) enqueueSlot(s *slot) {
	queue := &inbox.slots.queues[s.priority]
	queue.isUnsorted = queue.isUnsorted || len(queue.slots) > 0 && s.position < queue.slots[len(queue.slots)-1].position
	queue.slots = append(queue.slots, s)
	queue.count++
}

// raisePriority reports whether position has a slot of a lower priority, and changes that.
func (inbox *Inbox) raisePriority(position chain.Position, priority Priority) bool {
	existing := inbox.slots.byPosition[position]
	if existing == nil || existing.priority <= priority {
		return false
	}
	inbox.slots.queues[existing.priority].count--
	existing.priority = priority
	inbox.enqueueSlot(existing)
	return true
}

// listSlots returns the queue of priority in ascending order of position. Its first slot, and at least half of all, are open.
func (inbox *Inbox) listSlots(priority Priority) []*slot {
	queue := &inbox.slots.queues[priority]
	hasLeft := func(s *slot) bool { return s.state == slotClosed || s.priority != priority }
	if len(queue.slots) > 2*queue.count {
		queue.slots = slices.DeleteFunc(queue.slots, hasLeft)
	}
	if queue.isUnsorted {
		slices.SortFunc(queue.slots, compareSlots)
		queue.isUnsorted = false
	}
	for len(queue.slots) > 0 && hasLeft(queue.slots[0]) {
		queue.slots[0], queue.slots = nil, queue.slots[1:]
	}
	return queue.slots
}

// HasMissing reports whether ListMissing can yield anything.
func (inbox *Inbox) HasMissing() bool { return len(inbox.slots.byPosition) > len(inbox.slots.held) }

// ListMissing yields the listed messages of one priority within span that the node would download now, in ascending order
// of position. PriorityUrgent also has the small and the medium traces and the end of the backlog, before the new messages that follow those.
// The caller must not change the inbox meanwhile.
func (inbox *Inbox) ListMissing(priority Priority, span chain.Range) iter.Seq[message.Fingerprint] {
	return func(yield func(message.Fingerprint) bool) {
		yieldQueue := func(priority Priority, followsTraces bool) (mayContinue bool) {
			slots := inbox.listSlots(priority)
			first, _ := slices.BinarySearchFunc(slots, span.First, compareSlotPosition)
			for _, s := range slots[first:] {
				if s.position >= span.End {
					break
				}
				if s.priority == priority && s.followsTraces() == followsTraces && inbox.needsRequest(s) && inbox.isSelected(s) && !yield(s.listing.Fingerprint()) {
					return false
				}
			}
			return true
		}
		if yieldQueue(priority, false) && priority == PriorityUrgent && yieldQueue(prioritySmallTrace, false) && yieldQueue(priorityMediumTrace, false) &&
			(inbox.slots.queues[PriorityBacklog].count-len(inbox.slots.held) > maxUrgentBacklogCount || yieldQueue(PriorityBacklog, false)) {
			yieldQueue(PriorityUrgent, true)
		}
	}
}

// IsDone reports whether position is delivered or in a gap.
func (inbox *Inbox) IsDone(position chain.Position) bool { return inbox.done.Contains(position) }

// CountMissing returns the number of listed messages that are neither delivered nor in a gap.
func (inbox *Inbox) CountMissing() uint64 {
	listed := chain.Range{End: inbox.Chain.Head().Listed.End}
	return listed.Count() - inbox.done.CountWithin(listed)
}

// GetLag returns how long the node has lacked the first of its urgent messages, or 0.
func (inbox *Inbox) GetLag(now clock.Local) time.Duration {
	if slots := inbox.listSlots(PriorityUrgent); len(slots) > 0 {
		return now.Sub(slots[0].openedAt)
	}
	return 0
}

// advanceSlots repeats what awaited the log or a checkpoint, and opens more of the history.
func (inbox *Inbox) advanceSlots() {
	waiting := inbox.slots.waiting
	inbox.slots.waiting = nil
	slices.SortFunc(waiting, compareSlots)
	for _, s := range waiting {
		inbox.advanceChannel(s)
	}
	inbox.findPredecessors()
	inbox.openRecent()
	inbox.openHistory()
}

// openHistory opens the oldest positions that are not done. Below the floor, it only matches those whose checkpoints are stored.
func (inbox *Inbox) openHistory() {
	table, head := &inbox.slots, inbox.Chain.Head()
	for openedCount := uint64(0); openedCount < maxOpenedCount; {
		missing := inbox.done.FindMissing(table.historyCursor).Intersect(chain.Range{End: head.Listed.End})
		isBelowFloor := missing.First < head.Floor
		if table.historyCursor = missing.First; missing.IsEmpty() || !isBelowFloor && table.queues[PriorityHistory].count >= maxHistoryCount {
			return
		}
		switch checkpoint, err := inbox.Chain.LoadCheckpoint(missing.First); {
		case checkpoint != nil:
			span, maxCount := missing.Intersect(checkpoint.Listed), maxHistoryCount+chain.MaxVerdictCount
			if isBelowFloor {
				span.End, maxCount = min(span.End, head.Floor), 0
			}
			if isBelowFloor && inbox.skips.mayHaveSkips { // Budget is not set yet in the first Tick.
				maxCount = maxUrgentCount // skipSlots closes them in this Tick.
			}
			inbox.openPositions(checkpoint, span, PriorityHistory, maxCount)
			if inbox.GetCompleteEnd() >= checkpoint.Listed.End {
				inbox.completeUntil = max(inbox.completeUntil, min(checkpoint.Time, head.ReplicatedTime))
			}
			table.historyCursor, openedCount = span.End, openedCount+span.Count()
		case err == nil && isBelowFloor:
			table.historyCursor = head.Floor
		default:
			return
		}
	}
}
