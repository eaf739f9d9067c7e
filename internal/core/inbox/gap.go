package inbox

import (
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

const (
	// gapInterval is the least time between two time gaps. The floor passes a desk that cannot keep up at every checkpoint.
	gapInterval = 10 * time.Second
	// maxGapRangeCount bounds Progress.Gaps. The oldest ranges merge, which can only cause a needless channel gap.
	maxGapRangeCount = 4096
	// maxOpenGapCount bounds Progress.OpenGaps, which keeps the newest.
	maxOpenGapCount = 4096
)

// recordGap gives up the positions below the floor that are neither done nor held.
func (inbox *Inbox) recordGap() {
	head := inbox.Chain.Head()
	if inbox.GetCompleteEnd() >= head.Floor || inbox.slots.historyCursor < head.Floor || inbox.now.Local < inbox.nextGapAt {
		return
	}
	belowFloor := chain.Range{End: head.Floor}
	absent := inbox.listAbsent(belowFloor)
	isUnchecked := func(s *slot) bool { return s.state == slotUnchecked } // After its read, it is done or can be skipped.
	if len(absent) == 0 || inbox.skips.mayHaveSkips && slices.ContainsFunc(inbox.listSlotsWithin(belowFloor), isUnchecked) {
		return
	}
	for _, span := range absent {
		inbox.gaps.Add(span)
		inbox.done.Add(span)
	}
	if excessCount := len(inbox.gaps) - maxGapRangeCount; excessCount > 0 {
		inbox.gaps.Add(chain.Range{First: inbox.gaps[0].First, End: inbox.gaps[excessCount].End})
	}
	inbox.barHour, inbox.nextGapAt = max(inbox.barHour, head.BarHour), inbox.now.Local.Add(gapInterval)
	inbox.withdrawCompleteness(head.FloorTime)
	if !inbox.wasCompleteAt(head.FloorTime) {
		inbox.appendGap(Gap{From: min(max(inbox.completeUntil, inbox.migrated.CompleteUntil), head.FloorTime), Until: head.FloorTime})
	}
	inbox.completeUntil = max(inbox.completeUntil, head.FloorTime)
	for _, s := range inbox.listSlotsWithin(belowFloor) {
		if s.state != slotHeld {
			inbox.closeSlot(s)
		}
	}
	inbox.slots.waiting = slices.DeleteFunc(inbox.slots.waiting, func(s *slot) bool { return s.state == slotHeld })
	inbox.slots.waiting = append(inbox.slots.waiting, inbox.slots.held...)
	inbox.saveProgress(true)
}

// listAbsent returns the positions of span that are neither done nor held.
func (inbox *Inbox) listAbsent(span chain.Range) (absent chain.RangeSet) {
	for missing := inbox.done.FindMissing(span.First); missing.First < span.End; missing = inbox.done.FindMissing(missing.End) {
		absent.Add(missing.Intersect(span))
	}
	for _, s := range inbox.slots.held {
		absent.Remove(chain.Range{First: s.position, End: s.position + 1})
	}
	return absent
}

// listSlotsWithin returns the open slots of span in a new slice.
func (inbox *Inbox) listSlotsWithin(span chain.Range) (within []*slot) {
	for priority := range PriorityCount {
		for _, s := range inbox.listSlots(priority) {
			if s.state != slotClosed && s.priority == priority && span.Contains(s.position) {
				within = append(within, s)
			}
		}
	}
	return within
}

// mayLackPredecessor takes the predecessor's position, which is done. Below the floor, another branch's message may have
// made it done, so the log decides for as long as it has the keys of all the predecessor's versions.
func (inbox *Inbox) mayLackPredecessor(position chain.Position, successor *message.Message) bool {
	return inbox.gaps.Contains(position) ||
		position < inbox.Chain.Head().Floor && successor.PredecessorFingerprint().Hour >= inbox.Log.FirstIndexedHour()+inbox.GetRenewalSpan()
}

// skipPredecessor tells readers that the predecessor of successor lies in a gap, unless the log
// has it. It returns false while the gap is not durable, because a restart could then deliver the predecessor after
// all, and while an earlier message of the channel is held.
func (inbox *Inbox) skipPredecessor(position chain.Position, successor *message.Message) bool {
	if found, err := inbox.findLoggedPredecessor(successor); err != nil || found.IsLogged {
		return err == nil
	}
	if !inbox.gaps.Contains(position) {
		inbox.barHour = max(inbox.barHour, inbox.Chain.Head().BarHour)
	}
	earlierCount, _ := slices.BinarySearchFunc(inbox.slots.held, position, compareSlotPosition)
	if !inbox.Log.StoredProgress().Done.Contains(position) ||
		slices.ContainsFunc(inbox.slots.held[:earlierCount], func(s *slot) bool { return s.entry.body.Tag() == successor.Tag() }) {
		return false
	}
	return inbox.appendChannelGap(successor)
}

// appendChannelGap appends the gap before successor. It returns false until a restart would still know of that gap.
func (inbox *Inbox) appendChannelGap(successor *message.Message) bool {
	return inbox.appendOpenGap(Gap{Tag: successor.Tag(), Sequence: successor.Sequence() - 1, Hour: successor.PredecessorFingerprint().Hour})
}

func (inbox *Inbox) appendOpenGap(gap Gap) bool {
	if inbox.hasOpenGapHours() && !slices.Contains(inbox.Log.StoredProgress().OpenGaps, gap) {
		if !slices.Contains(inbox.openGaps, gap) {
			inbox.openGaps = append(inbox.openGaps[max(len(inbox.openGaps)+1-maxOpenGapCount, 0):], gap)
			inbox.persistence.isSaveUrgent = true
		}
		return false
	}
	inbox.appendGap(gap)
	return true
}

// hasOpenGapHours reports whether a later epoch can list a message in a gap again.
func (inbox *Inbox) hasOpenGapHours() bool { return inbox.barHour > inbox.Chain.Head().FirstOpenHour }

// isBehindOpenGap recognizes a skipped message that is replayed, or has a second position because its first is void or missing from the directories' index.
func (inbox *Inbox) isBehindOpenGap(candidate *message.Message) bool {
	tag, sequence := candidate.Tag(), candidate.Sequence()
	return candidate.Hour() < inbox.barHour && slices.ContainsFunc(inbox.openGaps, func(gap Gap) bool { return sequence <= gap.Sequence && tag == gap.Tag })
}

func (inbox *Inbox) appendGap(gap Gap) {
	inbox.Log.AppendGap(gap, inbox.getAppendTime())
	inbox.Counters.Increment(counter.GapRecorded)
}
