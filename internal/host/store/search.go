package store

import (
	"context"
	"runtime"
	"slices"

	"treecast/internal/core/inbox"
)

// searchBatchCount is the number of entries that a search reads or skips at once.
const searchBatchCount = 128

// Search is a scan of the log from newer to older entries.
type Search struct {
	// Until is the cursor of the first entry to visit. If it is empty, the scan
	// starts at the end of the log.
	Until string
	// ReorderUntil, if not empty, stands for the end of the log. Up to this cursor, the history of each
	// catch-up is visited after its live entries. All calls of one scan need the same value.
	ReorderUntil string
	// MaxEntryCount bounds the number of positions that are scanned.
	MaxEntryCount uint64
	// MayMatch receives bytes that contain a message's tag and payload. If it returns
	// false, the scan may skip the message, which saves parsing and hashing it.
	MayMatch func(record []byte) bool
	// Visit receives every gap and every message that is not skipped, and returns
	// false to end the scan.
	Visit func(Entry) bool
}

// SearchEntries runs search. It returns the Until that continues the scan and the
// number of positions left, or "" and 0 at the start of the log. What retention
// has removed is visited last, as one gap.
func (store *Store) SearchEntries(ctx context.Context, search Search) (nextCursor string, remainingCount uint64, err error) {
	if search.ReorderUntil != "" {
		return store.searchReordered(ctx, search)
	}
	log := store.log
	end := log.SyncedEnd()
	if search.Until != "" {
		if end, err = log.resolveCursor(search.Until); err != nil {
			return "", 0, err
		}
	}
	var buffer []byte
	isVisiting, stop := true, end-min(end, inbox.Position(search.MaxEntryCount))
	for end > 0 {
		start := log.Start()
		switch {
		case ctx.Err() != nil:
			return "", 0, ctx.Err()
		case !isVisiting || end == stop:
			return log.formatCursor(end), uint64(end - min(start, end-1)), nil
		case end <= start:
			if count := log.countVisibleEntries(0, end); count > 0 {
				search.Visit(Entry{Cursor: log.formatCursor(end), Gap: &Gap{Reason: GapRetention, EntryCount: count}})
			}
			return "", 0, nil
		}
		// A node has one processor, and its relay must not wait for a search.
		runtime.Gosched()
		first := max(start, stop, end-min(end, searchBatchCount))
		if log.canSkipRecords(first, int(end-first), search.MayMatch, &buffer) {
			end = first
			continue
		}
		entries, _, err := store.ReadEntries(log.formatCursor(first), int(end-first))
		if err != nil {
			return "", 0, err
		}
		if first < log.Start() {
			continue // Retention ran during the read, so entries may not end at end.
		}
		for index := len(entries) - 1; index >= 0 && isVisiting; index-- {
			isVisiting, end = search.Visit(entries[index]), end-1
		}
	}
	return "", 0, nil
}

// canSkipRecords reports whether the count positions from first on are intact
// messages in one segment that mayMatch rejects. It reads them into buffer.
func (log *diskLog) canSkipRecords(first inbox.Position, count int, mayMatch func([]byte) bool, buffer *[]byte) bool {
	located := log.locateSpan(first, count)
	if located.isRemoved || located.tail != nil || located.count < count {
		return false
	}
	listed := located.segment
	index, err := log.readRawIndex(listed, first, count)
	if err != nil || slices.ContainsFunc(index, func(entry indexEntry) bool { return entry.kind != kindMessage }) {
		return false
	}
	size := 0
	for _, entry := range index {
		size += int(entry.size)
	}
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	records := *buffer
	if readRange(log.files, log.getPath(listed.getName(segmentSuffix)), int64(index[0].offset), records) != nil {
		return false
	}
	for _, entry := range index {
		if content, isValid := verifyChecksum(records[:entry.size], listed.Seed); !isValid || mayMatch(content) {
			return false
		}
		records = records[entry.size:]
	}
	return true
}
