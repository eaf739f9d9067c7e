package inboxlog

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sort"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskio"
	"treecast/internal/host/query"
)

// searchBatchCount is the number of entries that a search reads or skips at once.
const searchBatchCount = 512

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
	// MayMatch lets the scan skip a message by returning false, which saves parsing and
	// hashing it. payload is valid only during the call.
	MayMatch func(tag message.Tag, payload []byte) bool
	// Plan, unless it is nil, lets the search index skip messages before MayMatch.
	Plan *query.Plan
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
	var batch recordBatch
	defer batch.files.CloseFiles()
	var finder CandidateFinder = fullScan{}
	if store.SearchIndex != nil && search.Plan != nil {
		finder = store.SearchIndex.NewFinder(search.Plan)
	}
	defer finder.Close()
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
		candidates := finder.FindCandidates(end)
		end = max(start, stop, candidates.End)
		first := max(start, stop, candidates.First, end-min(end, searchBatchCount))
		if first == end {
			continue
		}
		if log.readRecordBatch(first, int(end-first), &batch) {
			end, isVisiting = log.searchRecordBatch(first, &batch, search)
			continue
		}
		entries, err := log.readAllEntries(first, end)
		if errors.Is(err, errRemoved) {
			continue // Retention ran during the read.
		} else if err != nil {
			return "", 0, fmt.Errorf("read the inbox: %w", err)
		}
		for ; end > first && isVisiting; end-- {
			if stored := entries[end-1-first]; !stored.isReplica {
				isVisiting = search.Visit(log.convertEntry(end-1, stored))
			}
		}
	}
	return "", 0, nil
}

// readAllEntries is readEntries for all synced positions in [first, end).
func (log *diskLog) readAllEntries(first, end inbox.Position) (entries []logEntry, _ error) {
	for first < end {
		read, err := log.readEntries(first, int(end-first))
		if err != nil {
			return nil, err
		}
		entries, first = append(entries, read...), first+inbox.Position(len(read))
	}
	return entries, nil
}

// recordBatch holds consecutive encoded messages. Each read reuses its memory.
type recordBatch struct {
	files   diskio.OpenFileCache
	seed    uint32
	data    []byte
	records [][]byte
}

// findSegment returns the last segment that starts at or before position, or an empty one.
func (log *diskLog) findSegment(position inbox.Position) segment {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	segments := log.root.segments
	if count := sort.Search(len(segments), func(index int) bool { return segments[index].First > position }); count > 0 {
		return segments[count-1]
	}
	return segment{}
}

// readRecordBatch reads the count positions from first on, and reports whether they are intact messages of one segment.
func (log *diskLog) readRecordBatch(first inbox.Position, count int, batch *recordBatch) bool {
	listed := log.findSegment(first)
	if first+inbox.Position(count) > listed.getEnd() {
		return false
	}
	batch.files.FileSystem = log.files
	readData := func(suffix string, start, end int64) bool {
		batch.data = slices.Grow(batch.data[:0], int(end-start))[:end-start]
		return diskio.ReadRange(&batch.files, log.getPath(listed.getName(suffix)), start, batch.data) == nil
	}
	last := first + inbox.Position(count) - 1
	if !readData(indexSuffix, listed.getIndexOffset(first), listed.getIndexOffset(last+1)) {
		return false
	}
	firstEntry := decodeIndexEntry((*[indexEntrySize]byte)(batch.data), listed.Seed+uint32(first))
	lastEntry := decodeIndexEntry((*[indexEntrySize]byte)(batch.data[(count-1)*indexEntrySize:]), listed.Seed+uint32(last))
	if firstEntry.kind != kindMessage || lastEntry.kind != kindMessage || lastEntry.offset < firstEntry.offset ||
		!readData(segmentSuffix, int64(firstEntry.offset), lastEntry.getEndOffset()) {
		return false
	}
	batch.seed, batch.records = listed.Seed, batch.records[:0]
	for position, rest := first, batch.data; position <= last; position++ {
		size := verifyRecord(rest, listed.Seed)
		for ; size > 0 && entryKind(rest[0]).isNote(); size = verifyRecord(rest, listed.Seed) {
			rest = rest[size:]
		}
		if size == 0 || entryKind(rest[0]) != kindMessage || getRecordPosition(rest) != position {
			return false
		}
		batch.records, rest = append(batch.records, rest[:size]), rest[size:]
	}
	return true
}

// searchRecordBatch visits the candidates in batch, which starts at first. It returns the last position that it has scanned.
func (log *diskLog) searchRecordBatch(first inbox.Position, batch *recordBatch, search Search) (end inbox.Position, isVisiting bool) {
	for index, encoded := range slices.Backward(batch.records) {
		if !search.MayMatch(getRecordTag(encoded), getRecordPayload(encoded)) {
			continue
		}
		stored, _ := decodeRecord(log.options.Network, slices.Clone(encoded), batch.seed) // A failure gives an unreadable entry.
		if position := first + inbox.Position(index); !search.Visit(log.convertEntry(position, stored.logEntry)) {
			return position, false
		}
	}
	return first, true
}
