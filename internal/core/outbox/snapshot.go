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
	outstanding write
	// takenAt and scannedEnd are those of the latest write.
	takenAt    clock.Local
	scannedEnd chain.Position
	// stored is what a failed write returns the channels to.
	stored channelTable
	// closures await the next write.
	closures      []stagedClosure
	lastClosureID ClosureID
}

// write is a snapshot, with the changes that are reported once it is stored. It is zero if none is outstanding.
type write struct {
	snapshot *Snapshot
	channelTable
	storing, final []*entry
	closures       []stagedClosure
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
	if !w.isDirty || w.outstanding.snapshot != nil || now < w.retryAt && !slices.ContainsFunc(outbox.entries, (*entry).isStoring) {
		return nil
	}
	outbox.eraseExhaustedChannels()
	w.takenAt, w.scannedEnd = now, outbox.scanner.channelsScannedEnd
	snapshot := &Snapshot{
		Channels: outbox.listDurableChannels(), Records: outbox.listDurableRecords(), Sealed: outbox.restoredSealed, ExhaustedNames: outbox.exhaustedNames,
		Outages: outbox.selectDurableOutages(outbox.uptime.outages), ShortOutages: outbox.selectDurableOutages(outbox.uptime.shortOutages),
		HoldInterval: outbox.holdInterval,
	}
	if !outbox.isIdle() { // Otherwise these would show when the last broadcast was accepted.
		snapshot.CurrentUntil, snapshot.Epoch, snapshot.ScannedEnd = outbox.uptime.currentUntil, outbox.scanner.epoch, w.scannedEnd
	}
	w.outstanding, w.closures = write{snapshot: snapshot, channelTable: outbox.cloneTable(), closures: w.closures}, nil
	for _, included := range outbox.entries {
		if included.isStoring() {
			w.outstanding.storing = append(w.outstanding.storing, included)
		} else if included.isOutcomeUnstored {
			w.outstanding.final = append(w.outstanding.final, included)
		}
	}
	w.isDirty = false
	return snapshot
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
	if w.outstanding.snapshot == nil {
		return
	}
	if isStored {
		w.stored = w.outstanding.channelTable
		outbox.confirmRenewals(w.outstanding.snapshot)
		for _, stored := range w.outstanding.storing {
			stored.Receipt.State = StatePending
			outbox.receipts = append(outbox.receipts, stored.Receipt)
		}
		for _, stored := range w.outstanding.final {
			stored.isOutcomeUnstored, stored.beforeAcceptance = false, nil
			stored.forgetAt = now.Add(getReceiptLifetime(stored.Receipt.State))
			outbox.receipts = append(outbox.receipts, stored.Receipt)
		}
	} else {
		outbox.channelTable = w.stored.cloneTable()
		outbox.deleteEntries(func(candidate *entry) bool {
			if !candidate.isStoring() {
				return false
			}
			candidate.Receipt.State = StateRefused
			outbox.receipts = append(outbox.receipts, candidate.Receipt)
			return true
		})
		// A write without new records may use the disk's reserve, so refusals must not postpone it.
		if w.isDirty = true; len(w.outstanding.storing) == 0 {
			w.retryAt = now.Add(writeRetryDelay)
			outbox.undoAcceptances()
		}
		w.outstanding.closures, w.closures = append(w.outstanding.closures, w.closures...), nil
	}
	for _, closure := range w.outstanding.closures {
		outbox.endClosure(closure, isStored)
	}
	w.outstanding = write{}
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
