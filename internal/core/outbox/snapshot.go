package outbox

import (
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

const (
	// writeRetryDelay is the pause after a failed write that no submission waits for.
	writeRetryDelay = time.Second
	// scanWriteInterval bounds the part of the chain that a start has to search again.
	scanWriteInterval = 10 * time.Second
	// uptimeWriteInterval applies while a channel can be charged for an outage, whose start a crash blurs by this much.
	uptimeWriteInterval = time.Second
)

// writer tracks the one snapshot write that may be outstanding.
type writer struct {
	isDirty     bool
	retryAt     clock.Local
	outstanding *Snapshot
	// takenAt and scannedEnd are those of the latest write.
	takenAt    clock.Local
	scannedEnd chain.Position
	// A failed write returns the channels to storedChannels. A successful one replaces
	// those with outstandingChannels.
	storedChannels, outstandingChannels []Channel
	// storedNames and outstandingNames do the same for Outbox.exhaustedNames.
	storedNames, outstandingNames []NameDigest
	// The changes in the outstanding write are reported once they are stored.
	outstandingFinal   []*entry
	outstandingStoring []*entry
	// closures await the next write, and outstandingClosures are in the outstanding one.
	closures, outstandingClosures []stagedClosure
	lastClosureID                 ClosureID
}

// RequestWrite makes a write due, even during writeRetryDelay.
func (outbox *Outbox) RequestWrite() { outbox.writer.isDirty, outbox.writer.retryAt = true, 0 }

// requestPeriodicWrite keeps the stored time and positions recent.
func (outbox *Outbox) requestPeriodicWrite(now clock.Local) {
	w := &outbox.writer
	age := now.Sub(w.takenAt) + deadlineTolerance
	if age < uptimeWriteInterval || !outbox.conditions.isReady() || outbox.isIdle() {
		return
	}
	isChargeable := outbox.Roster.IsLarge() && slices.ContainsFunc(outbox.channels, func(channel Channel) bool { return channel.hasKey() && !channel.IsUnlimited })
	w.isDirty = w.isDirty || isChargeable || age >= scanWriteInterval && w.scannedEnd != outbox.scanner.channelsScannedEnd
}

// TakeWrite returns the snapshot to store, or nil if none is due. Call it after every event.
func (outbox *Outbox) TakeWrite(now clock.Local) *Snapshot {
	w := &outbox.writer
	if !w.isDirty || w.outstanding != nil || now < w.retryAt && !slices.ContainsFunc(outbox.entries, (*entry).isStoring) {
		return nil
	}
	outbox.eraseExhaustedChannels()
	w.outstandingChannels, w.outstandingNames = slices.Clone(outbox.channels), outbox.exhaustedNames
	w.outstandingClosures, w.closures = w.closures, nil
	w.takenAt, w.scannedEnd = now, outbox.scanner.channelsScannedEnd
	w.outstanding = &Snapshot{
		Channels: outbox.listDurableChannels(), Records: outbox.listDurableRecords(), Sealed: outbox.restoredSealed, ExhaustedNames: outbox.exhaustedNames,
		Outages: outbox.selectDurableOutages(outbox.uptime.outages), ShortOutages: outbox.selectDurableOutages(outbox.uptime.shortOutages),
	}
	if !outbox.isIdle() { // Otherwise these would show when the last broadcast was accepted.
		w.outstanding.CurrentUntil, w.outstanding.Epoch, w.outstanding.ScannedEnd = outbox.uptime.currentUntil, outbox.scanner.epoch, w.scannedEnd
	}
	for _, included := range outbox.entries {
		if included.isStoring() {
			w.outstandingStoring = append(w.outstandingStoring, included)
		} else if included.isOutcomeUnstored {
			w.outstandingFinal = append(w.outstandingFinal, included)
		}
	}
	w.isDirty = false
	return w.outstanding
}

// listDurableRecords returns Snapshot.Records.
func (outbox *Outbox) listDurableRecords() []Record {
	records, pendingTags := make([]Record, 0, len(outbox.entries)), outbox.listPendingTags()
	for _, included := range outbox.entries {
		record := included.Record
		record.IsChannelClosed = record.IsChannelClosed || included.closureID != 0
		switch {
		case included.isStoring():
			record.Receipt.State = StatePending
		case record.Receipt.State != StateFailed || !record.IsChannelClosed || pendingTags[record.Receipt.Tag]:
		case record.Sealed == SealedReceipt{}:
			continue
		default:
			// A sealed receipt without a record would mean accepted, so a record with a random ID and tag remains.
			record = Record{Receipt: Receipt{State: StateFailed}, Sealed: record.Sealed}
			_, _ = outbox.Random.Read(record.Receipt.ID[:]) // Source.Read never fails
			_, _ = outbox.Random.Read(record.Receipt.Tag[:])
		}
		records = append(records, record)
	}
	return records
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
		w.storedChannels, w.storedNames = w.outstandingChannels, w.outstandingNames
		outbox.confirmRenewals(w.outstanding)
		for _, stored := range w.outstandingStoring {
			stored.Receipt.State = StatePending
			outbox.receipts = append(outbox.receipts, stored.Receipt)
		}
		for _, stored := range w.outstandingFinal {
			stored.isOutcomeUnstored, stored.beforeAcceptance = false, nil
			stored.forgetAt = now.Add(getReceiptLifetime(stored.Receipt.State))
			outbox.receipts = append(outbox.receipts, stored.Receipt)
		}
	} else {
		outbox.channels, outbox.exhaustedNames = slices.Clone(w.storedChannels), w.storedNames
		outbox.deleteEntries(func(candidate *entry) bool {
			if !candidate.isStoring() {
				return false
			}
			candidate.Receipt.State = StateRefused
			outbox.receipts = append(outbox.receipts, candidate.Receipt)
			return true
		})
		// A write without new records may use the disk's reserve, so refusals must not postpone it.
		if w.isDirty = true; len(w.outstandingStoring) == 0 {
			w.retryAt = now.Add(writeRetryDelay)
			outbox.undoAcceptances()
		}
		w.outstandingClosures, w.closures = append(w.outstandingClosures, w.closures...), nil
	}
	for _, closure := range w.outstandingClosures {
		outbox.endClosure(closure, isStored)
	}
	w.outstanding, w.outstandingStoring, w.outstandingFinal, w.outstandingClosures = nil, nil, nil, nil
	w.outstandingChannels = nil
}

// listPendingTags returns the tags of the broadcasts that are not final.
func (outbox *Outbox) listPendingTags() map[message.Tag]bool {
	tags := map[message.Tag]bool{}
	for _, candidate := range outbox.entries {
		if !candidate.isFinal() {
			tags[candidate.Receipt.Tag] = true
		}
	}
	return tags
}
