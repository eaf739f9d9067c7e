package inboxlog

import (
	"context"
	"math"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
)

// GetStartPosition returns the first position that retention has not removed.
func (store *Store) GetStartPosition() inbox.Position { return store.log.Start() }

// ResolveCursor returns the position of the entry that follows the cursor after.
func (store *Store) ResolveCursor(after string) (inbox.Position, error) {
	return store.log.resolveCursor(after)
}

// ReadEntryAt returns the synced entry at position, which is a gap if retention has removed it.
func (store *Store) ReadEntryAt(position inbox.Position) (Entry, error) {
	entries, _, err := store.ReadEntries(store.log.formatCursor(position), 1)
	if expected := store.log.formatCursor(position + 1); len(entries) == 0 || entries[0].Cursor != expected {
		return Entry{Cursor: expected, Gap: &Gap{Reason: GapRetention, EntryCount: 1}}, err
	}
	return entries[0], nil
}

// ScanMessages visits the synced gaps from first on, and the messages for which isSelected is true, newest first. It returns the end of the scanned range.
func (store *Store) ScanMessages(
	ctx context.Context, first inbox.Position, isSelected func(message.Tag, []byte) bool, visit func(inbox.Position, Entry),
) (end inbox.Position, err error) {
	if end = store.log.SyncedEnd(); end <= first {
		return first, nil
	}
	if located := store.log.locateSpan(first, int(min(end-first, math.MaxInt32))); located.tail != nil {
		for index, entry := range slices.Backward(located.tail) {
			if position := first + inbox.Position(index); entry.message == nil || !entry.isReplica && isSelected(entry.getTag(), entry.message.Payload()) {
				visit(position, store.log.convertEntry(position, entry))
			}
		}
		return end, nil
	}
	_, _, err = store.SearchEntries(ctx, Search{
		Until: store.log.formatCursor(end), MaxEntryCount: uint64(end - first), MayMatch: isSelected,
		Visit: func(entry Entry) bool {
			if entry.Message == nil || isSelected(entry.Message.Tag(), entry.Message.Payload()) {
				next, _ := decodeCursor(entry.Cursor) // The log has formatted it.
				visit(next.position-1, entry)
			}
			return true
		},
	})
	return end, err
}

// ReadSelectedEntries is readEntries for the entries that selectEntries returns of each batch. It reads on past
// the others, because readers take a short result for the end of the log.
func ReadSelectedEntries(
	readEntries func(after string, limit int) ([]Entry, string, error), after string, limit int, selectEntries func([]Entry) ([]Entry, error),
) (entries []Entry, nextCursor string, err error) {
	for nextCursor = after; ; {
		missingCount := limit - len(entries)
		var batch []Entry
		if batch, nextCursor, err = readEntries(nextCursor, missingCount); err != nil {
			return nil, "", err
		}
		isAtEnd := len(batch) < missingCount
		if batch, err = selectEntries(batch); err != nil {
			return nil, "", err
		}
		if entries == nil {
			entries = batch
		} else {
			entries = append(entries, batch...)
		}
		if isAtEnd || len(entries) == limit {
			return entries, nextCursor, nil
		}
	}
}
