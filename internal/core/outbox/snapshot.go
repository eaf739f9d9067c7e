package outbox

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
)

// writeRetryDelay is the pause after a failed write that no submission waits for.
const writeRetryDelay = time.Second

// writer tracks the one snapshot write that may be outstanding.
type writer struct {
	isDirty     bool
	retryAt     clock.Local
	outstanding *Snapshot
	// A failed write returns the channels to storedChannels. A successful one replaces
	// those with outstandingChannels.
	storedChannels, outstandingChannels []Channel
	// A change is reported when the write that contains it has ended. finished
	// awaits the next write; the other two are in the outstanding one.
	finished           []Receipt
	outstandingFinal   []Receipt
	outstandingStoring []*entry
	// closures await the next write, and outstandingClosures are in the outstanding one.
	closures, outstandingClosures []Closure
	lastClosureID                 ClosureID
}

// RequestWrite makes a write due, even during writeRetryDelay.
func (outbox *Outbox) RequestWrite() { outbox.writer.isDirty, outbox.writer.retryAt = true, 0 }

// TakeWrite returns the snapshot to store, or nil if none is due.
func (outbox *Outbox) TakeWrite(now clock.Local) *Snapshot {
	w := &outbox.writer
	if !w.isDirty || w.outstanding != nil || now < w.retryAt && len(w.finished) == 0 && !slices.ContainsFunc(outbox.entries, (*entry).isStoring) {
		return nil
	}
	outbox.eraseExhaustedChannels()
	w.outstandingChannels = slices.Clone(outbox.channels)
	w.outstandingClosures, w.closures = w.closures, nil
	w.outstanding = &Snapshot{
		Channels: outbox.listDurableChannels(), CurrentUntil: outbox.takeCheckpoint(now),
		Records: make([]Record, len(outbox.entries)), Sealed: outbox.restoredSealed,
		Outages: outbox.listDurableOutages(),
	}
	for index, included := range outbox.entries {
		if w.outstanding.Records[index] = included.Record; included.isStoring() {
			w.outstanding.Records[index].Receipt.State = StatePending
			w.outstandingStoring = append(w.outstandingStoring, included)
		}
	}
	w.isDirty, w.outstandingFinal, w.finished = false, w.finished, nil
	return w.outstanding
}

// HandleWritten ends the outstanding write. If it failed, every broadcast that is
// not durable is refused, including later ones, which may be its successors,
// and every closure that is not durable is undone.
func (outbox *Outbox) HandleWritten(now clock.Local, isStored bool) {
	w := &outbox.writer
	if w.outstanding == nil {
		return
	}
	if isStored {
		w.storedChannels = w.outstandingChannels
		for _, stored := range w.outstandingStoring {
			stored.Receipt.State = StatePending
			outbox.receipts = append(outbox.receipts, stored.Receipt)
		}
	} else {
		outbox.channels = slices.Clone(w.storedChannels)
		outbox.entries = slices.DeleteFunc(outbox.entries, func(candidate *entry) bool {
			if !candidate.isStoring() {
				return false
			}
			candidate.Receipt.State = StateRefused
			outbox.receipts = append(outbox.receipts, candidate.Receipt)
			return true
		})
		w.isDirty, w.retryAt = true, now.Add(writeRetryDelay)
		w.outstandingClosures, w.closures = append(w.outstandingClosures, w.closures...), nil
	}
	for _, closure := range w.outstandingClosures {
		closure.IsStored = isStored
		outbox.closures = append(outbox.closures, closure)
	}
	// A final state is true whether or not it could be stored.
	outbox.receipts = append(outbox.receipts, w.outstandingFinal...)
	w.outstanding, w.outstandingStoring, w.outstandingFinal, w.outstandingClosures = nil, nil, nil, nil
	w.outstandingChannels = nil
}

func (e *entry) isStoring() bool { return e.Receipt.State == StateStoring }
