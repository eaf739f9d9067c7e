package outbox

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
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
	// isCleanStopStored: the stored snapshot has IsFromCleanStop, so a restart would trust its Record.IsCancellable.
	isCleanStopStored bool
	// closures await the next write.
	closures      []stagedClosure
	lastClosureID ClosureID
}

// write is a snapshot, with the changes that are reported once it is stored. It is zero if none is outstanding.
type write struct {
	snapshot       *Snapshot
	startedAt      clock.Local
	storing, final []*Entry
	closures       []stagedClosure
}

// RequestWrite makes a write due before the next scheduled one. Only a client's request may cause that.
func (store *Store[E]) RequestWrite() { store.writer.isDue, store.writer.isRequested = true, true }

// ScheduleWrite makes a write due at the start of each WriteInterval. All nodes share its phase, which the report of an outcome shows.
func (store *Store[E]) ScheduleWrite(now clock.Network) {
	w, index := &store.writer, int64(now.Sub(0)/WriteInterval)
	w.isDue, w.intervalIndex = w.isDue || index != w.intervalIndex, index
}

// IsWriteDue reports whether BeginWrite is to be called.
func (store *Store[E]) IsWriteDue() bool {
	return store.writer.isDue && store.writer.outstanding.snapshot == nil
}

// AwaitsWrite reports whether e must not leave yet, because a restart would lack its present version, or take it to be unsent.
func (store *Store[E]) AwaitsWrite(e E) bool {
	entry := e.getEntry()
	return entry.IsStoring() || entry.isRenewalUnstored || entry.AwaitsWrite || entry.IsCancellable && store.writer.isCleanStopStored
}

// BeginWrite adds the channels and the records to snapshot. Those for which hasLongWait holds stay cancellable after a crash.
func (store *Store[E]) BeginWrite(now clock.Local, snapshot *Snapshot, hasLongWait func(E) bool) {
	w, channels := &store.writer, &store.Channels
	store.eraseExhaustedChannels()
	snapshot.Channels, snapshot.ExhaustedNames = channels.listDurableChannels(), channels.exhaustedNames
	snapshot.Records, snapshot.Sealed, snapshot.IsRequested = store.listDurableRecords(hasLongWait), store.restoredSealed, w.isRequested
	channels.outstanding = channels.cloneTable()
	w.outstanding, w.closures, w.isDue, w.isRequested = write{snapshot: snapshot, startedAt: now, closures: w.closures}, nil, false, false
	for included := range store.iterateEntries {
		if included.IsStoring() {
			w.outstanding.storing = append(w.outstanding.storing, included)
		} else if included.isOutcomeUnstored {
			w.outstanding.final = append(w.outstanding.final, included)
		}
	}
}

// listDurableRecords returns Snapshot.Records.
func (store *Store[E]) listDurableRecords(hasLongWait func(E) bool) []Record {
	records, pendingTags := make([]Record, 0, len(store.entries)), store.listTags(func(e *Entry) bool { return !e.IsFinal() })
	for _, element := range store.entries {
		included := element.getEntry()
		record := included.Record
		record.AwaitsWrite = record.IsCancellable && hasLongWait(element)
		included.AwaitsWrite = included.AwaitsWrite || record.AwaitsWrite // The write may succeed at any moment.
		record.IsChannelClosed = record.IsChannelClosed || included.closureID != 0
		switch {
		case included.IsStoring():
			record.Receipt.State = StatePending
		case record.Receipt.State != StateFailed && record.Receipt.State != StateListed || !record.IsChannelClosed || pendingTags[record.Receipt.Tag]:
		case record.Sealed == SealedReceipt{}:
			continue
		default:
			// A sealed receipt without a record would mean accepted, so a record with a random ID and tag remains.
			record = Record{Receipt: Receipt{State: record.Receipt.State}, Sealed: record.Sealed}
			_, _ = store.random.Read(record.Receipt.ID[:]) // Source.Read never fails
			_, _ = store.random.Read(record.Receipt.Tag[:])
		}
		records = append(records, record)
	}
	return records
}

// Write describes the outstanding write.
type Write struct {
	StartedAt clock.Local
	// HasNewEntries: if it fails, a write without them follows at once.
	HasNewEntries bool
	// Finished are the entries whose outcome it stores.
	Finished []*Entry
}

// GetOutstandingWrite returns the write that EndWrite would end.
func (store *Store[E]) GetOutstandingWrite() (outstanding Write, exists bool) {
	w := &store.writer.outstanding
	return Write{w.startedAt, len(w.storing) > 0, w.final}, w.snapshot != nil
}

// EndWrite ends the outstanding write, and reports its changes or undoes them.
func (store *Store[E]) EndWrite(now clock.Local, isStored bool) {
	ended := store.writer.outstanding
	store.writer.outstanding = write{}
	if isStored {
		store.confirmWrite(now, ended)
	} else {
		store.undoWrite(ended)
	}
	store.Channels.outstanding = channelTable{}
}

func (store *Store[E]) confirmWrite(now clock.Local, ended write) {
	store.Channels.stored, store.writer.isCleanStopStored = store.Channels.outstanding, false
	for _, record := range ended.snapshot.Records {
		if element, exists := store.entriesByID[record.Receipt.ID]; exists {
			stored := element.getEntry()
			stored.AwaitsWrite = stored.AwaitsWrite && record.AwaitsWrite
			stored.isRenewalUnstored = stored.isRenewalUnstored && record.Message != stored.Message
		}
	}
	for _, stored := range ended.storing {
		stored.Receipt.State = StatePending
		store.receipts = append(store.receipts, stored.Receipt)
	}
	for _, stored := range ended.final {
		if stored.isOutcomeUnstored {
			stored.isOutcomeUnstored, stored.forgetAt = false, now.Add(getReceiptLifetime(stored.Receipt.State))
			store.receipts = append(store.receipts, stored.Receipt)
		}
	}
	for _, closure := range ended.closures {
		store.endClosure(closure, true)
	}
}

// undoWrite refuses every tip that is not durable, including later ones, which may be successors of those in ended.
// It undoes every closure that is not durable, unless ended had new tips, without which a write may succeed.
func (store *Store[E]) undoWrite(ended write) {
	store.Channels.channelTable = store.Channels.stored.cloneTable()
	store.deleteEntries(func(candidate *Entry) bool {
		if !candidate.IsStoring() {
			return false
		}
		candidate.Receipt.State = StateRefused
		store.receipts = append(store.receipts, candidate.Receipt)
		return true
	})
	closures := slices.Concat(ended.closures, store.writer.closures)
	store.writer.closures = nil
	if len(ended.storing) > 0 { // A write without new records may use the disk's reserve, so refusals must not postpone it.
		store.restageClosures(closures)
		store.RequestWrite()
		return
	}
	for _, closure := range closures {
		store.endClosure(closure, false)
	}
}
