// Package outbox has the durable records of a node's own tips, and the types in which clients see them.
//
// A Store stages changes, writes them as one Snapshot (write.go), and only then reports them. It knows
// nothing of the network: package sender decides what happens to each tip.
package outbox

import (
	"cmp"
	"io"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Entry is one tip: its Record, and how much of that is stored.
type Entry struct {
	Record
	// isOutcomeUnstored: the entry is final, but would be pending after a restart.
	isOutcomeUnstored bool
	// isRenewalUnstored: a restart would resume from an earlier version of Message.
	isRenewalUnstored bool
	// closureID is that of the closure of its channel in this process, or 0.
	closureID ClosureID
	// forgetAt is when a final entry is erased.
	forgetAt clock.Local
}

// Element is a pointer to a struct that embeds an Entry beside the volatile state of its tip.
type Element interface{ getEntry() *Entry }

func (e *Entry) getEntry() *Entry { return e }

// IsStoring reports whether the entry awaits its first write.
func (e *Entry) IsStoring() bool { return e.Receipt.State == StateStoring }

// IsFinal reports whether the entry has an outcome, stored or not.
func (e *Entry) IsFinal() bool { return e.Receipt.State > StatePending }

// IsRenewalUnstored reports whether the present version of Message awaits a write.
func (e *Entry) IsRenewalUnstored() bool { return e.isRenewalUnstored }

// IsClosed reports whether a client has closed the entry's channel. A final record then keeps no ID on disk, and a restart gives it no sequence.
func (e *Entry) IsClosed() bool {
	return e.IsChannelClosed || e.closureID != 0 || e.Receipt.Sequence == 0
}

// GetReportedState hides an outcome until it is stored, so that no client sees it change.
func (e *Entry) GetReportedState() State {
	if e.isOutcomeUnstored {
		return StatePending
	}
	return e.Receipt.State
}

// Renew replaces the message by a later version.
func (e *Entry) Renew(renewed *message.Message) { e.Message, e.isRenewalUnstored = renewed, true }

// Finish erases the message, and leaves only its receipt.
func (e *Entry) Finish(state State) {
	e.Record = Record{Receipt: e.Receipt, Sealed: e.Sealed, IsPublic: e.IsPublic, IsUnlimited: e.IsUnlimited, IsWithheld: e.IsWithheld, IsChannelClosed: e.IsChannelClosed}
	e.Receipt.State, e.isOutcomeUnstored, e.isRenewalUnstored = state, true, false
}

// UndoFinish returns an entry whose outcome has not been reported to its earlier state.
func (e *Entry) UndoFinish(earlier Entry) {
	e.Record, e.isRenewalUnstored, e.isOutcomeUnstored = earlier.Record, earlier.isRenewalUnstored, false
}

// Store holds the tips and channels of one node, and reports each change once a write has stored it.
type Store[E Element] struct {
	Channels    Channels
	entries     []E // in submission order
	entriesByID map[message.ID]E
	writer      writer
	random      io.Reader
	// findEndCause reports whether a channel takes no more tips, and why.
	findEndCause func(Channel) (EndCause, bool)
	// receipts and endedClosures are the results that the driver has not taken yet.
	receipts      []Receipt
	endedClosures []Closure
	// restoredSealed are the sealed receipts of earlier processes, until forgetSealedAt.
	restoredSealed []SealedReceipt
	forgetSealedAt clock.Local
}

// NewStore returns a Store with the channels of snapshot, and the entries that the caller is to Add. random must not fail.
func NewStore[E Element](snapshot Snapshot, now clock.Local, random io.Reader, findEndCause func(Channel) (EndCause, bool)) (*Store[E], []Entry) {
	stored := channelTable{slices.Clone(snapshot.Channels), snapshot.ExhaustedNames}
	store := &Store[E]{
		Channels: Channels{channelTable: stored.cloneTable(), stored: stored}, entriesByID: map[message.ID]E{},
		writer: writer{isCleanStopStored: snapshot.IsFromCleanStop}, random: random, findEndCause: findEndCause,
		restoredSealed: snapshot.Sealed[:min(len(snapshot.Sealed), maxRestoredSealedCount)], forgetSealedAt: now.Add(AcceptedReceiptLifetime),
	}
	entries := make([]Entry, len(snapshot.Records))
	for index, record := range snapshot.Records {
		entries[index] = Entry{Record: snapshot.resumeRecord(record), forgetAt: now.Add(getReceiptLifetime(record.Receipt.State))}
	}
	return store, entries
}

// resumeRecord returns what a new process may assume of a record of snapshot.
func (snapshot *Snapshot) resumeRecord(record Record) Record {
	// Earlier file versions lack these fields, and have the messages of failed tips.
	if index := findTag(snapshot.Channels, record.Receipt.Tag); index >= 0 {
		record.IsPublic = record.IsPublic || snapshot.Channels[index].IsPublic
	}
	record.IsUnlimited = record.IsUnlimited || record.Receipt.Remaining == UnlimitedRemaining
	if record.Receipt.State <= StatePending {
		record.SubmittedAt = cmp.Or(record.SubmittedAt, record.Message.Hour().Start())
	} else if record.Message != nil {
		record.Message, record.ArrivalCount = nil, 0
	}
	record.Renewal.IsUnsent = record.Renewal.IsUnsent && !snapshot.IsRestored
	// A crash can lose the record of a burst, and so can a restoration.
	record.IsCancellable = record.IsCancellable && (snapshot.IsFromCleanStop || record.AwaitsWrite) && !snapshot.IsRestored
	record.AwaitsWrite = record.AwaitsWrite && record.IsCancellable
	return record
}

// Add appends a resumed entry, or stages one in StateStoring.
func (store *Store[E]) Add(added E) {
	store.entries, store.entriesByID[added.getEntry().Receipt.ID] = append(store.entries, added), added
}

// List returns the entries in submission order. The caller must not modify the slice.
func (store *Store[E]) List() []E { return store.entries }

// Find returns the entry with id, or nil.
func (store *Store[E]) Find(id message.ID) E { return store.entriesByID[id] }

// Pending yields the entries that are not final, in submission order.
func (store *Store[E]) Pending(yield func(E) bool) {
	for _, e := range store.entries {
		if !e.getEntry().IsFinal() && !yield(e) {
			return
		}
	}
}

func (store *Store[E]) iterateEntries(yield func(*Entry) bool) {
	for _, e := range store.entries {
		if !yield(e.getEntry()) {
			return
		}
	}
}

// FindFirstPending returns the first entry with tag that is not final, or nil.
func (store *Store[E]) FindFirstPending(tag message.Tag) (first E) {
	for e := range store.Pending {
		if e.getEntry().Receipt.Tag == tag {
			return e
		}
	}
	return first
}

// IsIdle reports whether no channel is open and nothing is pending.
func (store *Store[E]) IsIdle() bool {
	for range store.Pending {
		return false
	}
	return !slices.ContainsFunc(store.Channels.channels, Channel.HasKey)
}

func (store *Store[E]) listTags(isSelected func(*Entry) bool) map[message.Tag]bool {
	tags := map[message.Tag]bool{}
	for e := range store.iterateEntries {
		if isSelected(e) {
			tags[e.Receipt.Tag] = true
		}
	}
	return tags
}

func (store *Store[E]) deleteEntries(isDeleted func(*Entry) bool) {
	store.entries = slices.DeleteFunc(store.entries, func(candidate E) bool {
		if !isDeleted(candidate.getEntry()) {
			return false
		}
		delete(store.entriesByID, candidate.getEntry().Receipt.ID)
		return true
	})
}

// ForgetReceipts erases the receipts whose lifetime has ended.
func (store *Store[E]) ForgetReceipts(now clock.Local) {
	store.deleteEntries(func(e *Entry) bool { return e.GetReportedState() > StatePending && now >= e.forgetAt })
	if len(store.restoredSealed) > 0 && now >= store.forgetSealedAt {
		store.restoredSealed = nil
	}
}

// TakeReceipts returns the changes of state since the last call.
func (store *Store[E]) TakeReceipts() []Receipt {
	receipts := store.receipts
	store.receipts = nil
	return receipts
}
