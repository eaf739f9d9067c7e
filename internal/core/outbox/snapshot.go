package outbox

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// WriteInterval is the period, in network time, at which every node writes its outbox, whatever that holds. Others can time
// a node's work, and can compute when a broadcast leaves or is accepted, so only a client's request may cause a further write.
const WriteInterval = time.Second

// writer tracks the one snapshot write that may be outstanding.
type writer struct {
	// isDue implies a write. isRequested becomes its Snapshot.IsRequested.
	isDue, isRequested bool
	outstanding        write
	// intervalIndex counts the WriteIntervals up to the last Tick.
	intervalIndex int64
	// stored is what a failed write returns the channels to.
	stored channelTable
	// isCleanStopStored: the stored snapshot has IsFromCleanStop, so a restart would trust its Record.IsCancellable.
	isCleanStopStored bool
	// closures await the next write.
	closures      []stagedClosure
	lastClosureID ClosureID
}

// write is a snapshot, with the changes that are reported once it is stored. It is zero if none is outstanding.
type write struct {
	snapshot  *Snapshot
	startedAt clock.Local
	channelTable
	storing, final []*entry
	closures       []stagedClosure
}

// RequestWrite makes a write due before the next scheduled one. Only a client's request may cause that.
func (outbox *Outbox) RequestWrite() { outbox.writer.isDue, outbox.writer.isRequested = true, true }

// RequestLastWrite precedes a stop. It leaves out the acceptances that are not stored yet, because the floor may pass them before the next start.
func (outbox *Outbox) RequestLastWrite() {
	outbox.undoAcceptances()
	outbox.RequestWrite()
}

// scheduleWrite makes a write due at the start of each WriteInterval. All nodes share its phase, which the report of an outcome shows.
func (w *writer) scheduleWrite(now clock.Network) {
	index := int64(now.Sub(0) / WriteInterval)
	w.isDue, w.intervalIndex = w.isDue || index != w.intervalIndex, index
}

// TakeWrite returns the snapshot to store, or nil if none is due. Call it after every event.
func (outbox *Outbox) TakeWrite(now clock.Local) *Snapshot {
	w := &outbox.writer
	if !w.isDue || w.outstanding.snapshot != nil {
		return nil
	}
	outbox.eraseExhaustedChannels()
	snapshot := &Snapshot{
		Channels: outbox.listDurableChannels(), Records: outbox.listDurableRecords(), Sealed: outbox.restoredSealed, ExhaustedNames: outbox.exhaustedNames,
		Outages: outbox.selectDurableOutages(outbox.uptime.outages), ShortOutages: outbox.selectDurableOutages(outbox.uptime.shortOutages),
		HoldInterval: outbox.holdInterval, IsRequested: w.isRequested,
	}
	if !outbox.isIdle() { // Otherwise these would show when the last broadcast was accepted.
		snapshot.CurrentUntil, snapshot.Epoch, snapshot.ScannedEnd = outbox.uptime.currentUntil, outbox.scanner.epoch, outbox.scanner.channelsScannedEnd
	}
	w.outstanding, w.closures = write{snapshot: snapshot, startedAt: now, channelTable: outbox.cloneTable(), closures: w.closures}, nil
	for _, included := range outbox.entries {
		if included.isStoring() {
			w.outstanding.storing = append(w.outstanding.storing, included)
		} else if included.isOutcomeUnstored {
			w.outstanding.final = append(w.outstanding.final, included)
		}
	}
	w.isDue, w.isRequested = false, false
	return snapshot
}

// listDurableRecords returns Snapshot.Records.
func (outbox *Outbox) listDurableRecords() []Record {
	records, pendingTags, isWaiting := make([]Record, 0, len(outbox.entries)), outbox.listPendingTags(), outbox.listLongWaits()
	for _, included := range outbox.entries {
		record := included.Record
		record.AwaitsWrite = record.IsCancellable && isWaiting[included]
		included.AwaitsWrite = included.AwaitsWrite || record.AwaitsWrite // The write may succeed at any moment.
		record.IsChannelClosed = record.IsChannelClosed || included.closureID != 0
		switch {
		case included.isStoring():
			record.Receipt.State = StatePending
		case record.Receipt.State != StateFailed && record.Receipt.State != StateListed || !record.IsChannelClosed || pendingTags[record.Receipt.Tag]:
		case record.Sealed == SealedReceipt{}:
			continue
		default:
			// A sealed receipt without a record would mean accepted, so a record with a random ID and tag remains.
			record = Record{Receipt: Receipt{State: record.Receipt.State}, Sealed: record.Sealed}
			_, _ = outbox.Random.Read(record.Receipt.ID[:]) // Source.Read never fails
			_, _ = outbox.Random.Read(record.Receipt.Tag[:])
		}
		records = append(records, record)
	}
	return records
}

// HandleWritten ends the outstanding write. If it failed, every broadcast that is
// not durable is refused, including later ones, which may be its successors.
// Every closure that is not durable is undone, unless the write had new broadcasts, without which it may succeed.
func (outbox *Outbox) HandleWritten(now clock.Local, isStored bool) {
	w := &outbox.writer
	if w.outstanding.snapshot == nil {
		return
	}
	if now.Sub(w.outstanding.startedAt) > MinVisibleOutage {
		outbox.recordStall()
	}
	if isStored {
		w.stored, w.isCleanStopStored = w.outstanding.channelTable, false
		outbox.confirmRenewals(w.outstanding.snapshot)
		for _, record := range w.outstanding.snapshot.Records {
			if stored := outbox.entriesByID[record.Receipt.ID]; stored != nil && !record.AwaitsWrite {
				stored.AwaitsWrite = false
			}
		}
		for _, stored := range w.outstanding.storing {
			stored.Receipt.State = StatePending
			outbox.receipts = append(outbox.receipts, stored.Receipt)
		}
		if slices.ContainsFunc(w.outstanding.final, func(stored *entry) bool { return outbox.isAcceptanceOutdated(now, stored) }) {
			outbox.undoAcceptances()
		}
		for _, stored := range w.outstanding.final {
			if !stored.isOutcomeUnstored {
				continue
			}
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
		closures := append(w.outstanding.closures, w.closures...)
		if w.outstanding.closures, w.closures = nil, nil; len(w.outstanding.storing) > 0 {
			outbox.restageClosures(closures)
			outbox.RequestWrite()
		} else {
			outbox.undoAcceptances()
			w.outstanding.closures = closures
		}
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
