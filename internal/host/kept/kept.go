// Package kept stores the messages that a desk keeps apart from its log: the matches of watches that retention has removed, and backfill.
//
// Invariants: the files stay within one quota, and a full quota removes a chunk of the largest collection, so a flood of
// one watch's matches displaces only those. A Coverage never claims an entry that is removed or lost.
package kept

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
)

// DefaultQuota holds up to 32,768 messages, whose index takes 2 MiB of memory.
const DefaultQuota = 128 << 20

// Store is safe for concurrent use. It reads its index at the first use.
type Store struct {
	directory string
	files     diskio.FileSystem
	network   keys.NetworkID
	logger    *slog.Logger
	// Quota is in bytes. Set it before the first use.
	Quota int64

	// mutex serializes loading and changes. Readers do not wait for it.
	mutex sync.Mutex
	state atomic.Pointer[state]
	// nextNumber follows every number that this process has seen.
	nextNumber uint64
	// damagedPaths are the chunks whose header is unreadable.
	damagedPaths []string
	// evictedCursors has each collection's last cursor that was evicted since the last ExtendCoverages.
	evictedCursors map[Collection]string
}

// state is immutable once it is published.
type state struct {
	// chunks ascend by number, and records by Key.
	chunks    []*chunk
	records   []Record
	coverages map[Collection]Coverage
	evicted   evictedNumbers
}

// New returns the store in dataDirectory. It does no I/O.
func New(dataDirectory string, options inboxlog.Options) *Store {
	options.ApplyDefaults()
	return &Store{
		directory: filepath.Join(dataDirectory, "kept"), files: options.Files, network: options.Network, logger: options.Logger,
		Quota: DefaultQuota, evictedCursors: map[Collection]string{},
	}
}

func isDamage(err error) bool {
	return diskio.IsBadPage(err) || errors.Is(err, diskformat.ErrCorrupt) || errors.Is(err, io.ErrUnexpectedEOF)
}

// getState returns an empty state with an error.
func (store *Store) getState() (*state, error) {
	if current := store.state.Load(); current != nil {
		return current, nil
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.loadLocked()
}

func (store *Store) loadLocked() (*state, error) {
	if current := store.state.Load(); current != nil {
		return current, nil
	}
	names, err := store.files.ListDirectory(store.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return &state{}, fmt.Errorf("list the kept tips: %w", err)
	}
	loaded := &state{}
	for _, name := range names {
		path := filepath.Join(store.directory, name)
		number, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			if strings.HasSuffix(name, diskio.TemporarySuffix) {
				_ = store.files.Remove(path) // The next start repeats it.
			}
			continue
		}
		records, err := store.readHeader(number)
		store.nextNumber = max(store.nextNumber, number+uint64(len(records))+1)
		if err == nil && len(records) > 0 {
			loaded.chunks, loaded.records = append(loaded.chunks, records[0].chunk), append(loaded.records, records...)
		} else if isDamage(err) {
			store.logger.Warn("ignoring a damaged file of kept tips", "path", path, "error", err)
			store.damagedPaths = append(store.damagedPaths, path)
		} else if err != nil {
			return &state{}, fmt.Errorf("read %s: %w", path, err)
		}
	}
	slices.SortFunc(loaded.chunks, func(a, b *chunk) int { return cmp.Compare(a.number, b.number) })
	slices.SortFunc(loaded.records, compareRecords)
	data, _ := diskio.ReadFile(store.files, filepath.Join(store.directory, coverageName)) // Without it, nothing is covered.
	loaded.coverages = decodeCoverages(store.network, data, loaded.chunks)
	loaded.evicted = store.readEvictedNumbers()
	store.state.Store(loaded)
	return loaded, nil
}

func compareRecords(a, b Record) int { return a.CompareTo(b.Key) }

func containsChunk(chunks []*chunk, number uint64) bool {
	_, exists := slices.BinarySearchFunc(chunks, number, func(listed *chunk, number uint64) int { return cmp.Compare(listed.number, number) })
	return exists
}

// hasChunk waits for a change in progress, which may have removed the file.
func (store *Store) hasChunk(listed *chunk) bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return containsChunk(store.state.Load().chunks, listed.number)
}

// changeState publishes a copy of the state after change, also if that fails. change must not modify the elements of records.
func (store *Store) changeState(change func(next *state) error) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	current, err := store.loadLocked()
	if err != nil {
		return err
	}
	next := &state{slices.Clone(current.chunks), slices.Clip(current.records), maps.Clone(current.coverages), current.evicted}
	defer store.state.Store(next)
	return change(next)
}

func (store *Store) writeFile(path string, data []byte) error {
	if err := store.files.MakeDirectory(store.directory); err != nil {
		return err
	}
	return errors.Join(diskio.ReplaceFile(store.files, path, data, diskio.FileMode), store.files.SyncDirectory(filepath.Dir(store.directory)))
}

// ListRecords returns all records in the order of their keys. The caller must not modify them.
func (store *Store) ListRecords() ([]Record, error) {
	current, err := store.getState()
	return current.records, err
}

// Summary describes one collection.
type Summary struct {
	RecordCount, NewBackfillCount uint64
	// LastNumber is at least the number of each record.
	LastNumber uint64
}

// Summarize counts as new the backfilled records that were added after the Summary whose LastNumber is seenNumber.
func (store *Store) Summarize(collection Collection, seenNumber uint64) (summary Summary, err error) {
	current, err := store.getState()
	for _, listed := range current.chunks {
		if listed.collection != collection {
			continue
		}
		summary.RecordCount, summary.LastNumber = summary.RecordCount+listed.recordCount, listed.number+listed.recordCount-1
		if listed.number > seenNumber {
			summary.NewBackfillCount += listed.backfillCount
		}
	}
	return summary, err
}

// FindRecord returns a record of the message with id.
func (store *Store) FindRecord(id message.ID) (record Record, exists bool, err error) {
	return store.findRecord(func(record *Record) bool { return record.IDPrefix == [16]byte(id[:]) })
}

// FindTipRecord returns a record of a tip whose author key starts like author.
func (store *Store) FindTipRecord(author [32]byte) (record Record, exists bool, err error) {
	prefix := [8]byte(author[:])
	return store.findRecord(func(record *Record) bool { return record.AuthorPrefix == prefix && prefix != [8]byte{} })
}

func (store *Store) findRecord(isSelected func(*Record) bool) (record Record, exists bool, err error) {
	records, err := store.ListRecords()
	for index := range records {
		if isSelected(&records[index]) {
			return records[index], true, nil
		}
	}
	return Record{}, false, err
}

// AddEntries durably adds the entries that collection lacks, each of which must have a Message. One without a Cursor counts
// as backfilled. FindTipRecord finds only those with an Annotation. After an error, some may have been added.
func (store *Store) AddEntries(collection Collection, entries []inboxlog.Entry) error {
	return store.changeState(func(next *state) error {
		entries = next.selectMissingEntries(collection, entries)
		for len(entries) > 0 {
			count, cost := 0, int64(0)
			for ; count < len(entries) && (count == 0 || cost < min(maxChunkCost, store.Quota/minChunkCount)); count++ {
				if collection == Replies && getArrivalHour(entries[count].AppendTime) != getArrivalHour(entries[0].AppendTime) {
					break
				}
				cost += getRecordCost(len(entries[count].Message.Bytes()))
			}
			if err := store.addChunk(next, collection, entries[:count]); err != nil {
				return fmt.Errorf("write the kept tips: %w", err)
			}
			entries = entries[count:]
		}
		return nil
	})
}

func (current *state) selectMissingEntries(collection Collection, entries []inboxlog.Entry) (missing []inboxlog.Entry) {
	isMissing := map[[16]byte]bool{}
	for _, entry := range entries {
		isMissing[newKey(entry).IDPrefix] = true
	}
	for index := range current.records {
		if record := &current.records[index]; record.chunk.collection == collection {
			delete(isMissing, record.IDPrefix)
		}
	}
	for _, entry := range entries {
		if id := newKey(entry).IDPrefix; isMissing[id] {
			missing, isMissing[id] = append(missing, entry), false
		}
	}
	return missing
}

func (store *Store) addChunk(next *state, collection Collection, entries []inboxlog.Entry) error {
	// The time keeps the numbers ascending after the removal of the last chunk and a restart.
	number := max(store.nextNumber, uint64(time.Now().UnixMicro()))
	store.nextNumber = number + uint64(len(entries))
	path := store.getChunkPath(number)
	if err := store.writeFile(path, encodeChunk(store.network, collection, entries)); err != nil {
		return errors.Join(err, diskio.RemoveIfExists(store.files, path))
	}
	records, err := store.readHeader(number)
	if err != nil {
		return errors.Join(err, diskio.RemoveIfExists(store.files, path))
	}
	next.chunks, next.records = append(next.chunks, records[0].chunk), slices.Concat(next.records, records)
	slices.SortFunc(next.records, compareRecords)
	return store.evictChunks(next)
}

func (store *Store) evictChunks(next *state) error {
	costs, totalCost := map[Collection]int64{}, int64(0)
	for _, listed := range next.chunks {
		costs[listed.collection] += listed.cost
		totalCost += listed.cost
	}
	isEvicted := map[*chunk]bool{}
	for totalCost > store.Quota {
		largestCost := slices.Max(slices.Collect(maps.Values(costs)))
		oldest := next.chunks[slices.IndexFunc(next.chunks, func(listed *chunk) bool { return !isEvicted[listed] && costs[listed.collection] == largestCost })]
		victim := selectVictim(slices.DeleteFunc(slices.Clone(next.chunks), func(listed *chunk) bool { return isEvicted[listed] || listed.collection != oldest.collection }))
		isEvicted[victim], totalCost = true, totalCost-victim.cost
		costs[victim.collection] -= victim.cost
	}
	if len(isEvicted) == 0 {
		return nil
	}
	for _, record := range next.records {
		if collection := record.chunk.collection; isEvicted[record.chunk] && !record.IsBackfilled() {
			store.evictedCursors[collection] = slices.MaxFunc([]string{store.evictedCursors[collection], record.GetLogCursor()}, inboxlog.CompareCursors)
			if coverage, exists := next.coverages[collection]; exists {
				next.coverages[collection] = coverage.excludeUntil(store.evictedCursors[collection])
			}
		}
	}
	return errors.Join(store.recordEviction(next, isEvicted), store.removeChunks(next, func(listed *chunk) bool { return isEvicted[listed] }))
}

// removeChunks needs no free space. A file that it cannot remove stays listed, so that a later call repeats that.
func (store *Store) removeChunks(next *state, isSelected func(*chunk) bool) (err error) {
	next.chunks = slices.DeleteFunc(next.chunks, func(listed *chunk) bool {
		if !isSelected(listed) {
			return false
		}
		removalErr := diskio.RemoveIfExists(store.files, store.getChunkPath(listed.number))
		err = cmp.Or(err, removalErr)
		return removalErr == nil
	})
	next.records = slices.DeleteFunc(slices.Clone(next.records), func(record Record) bool {
		return isSelected(record.chunk) && !containsChunk(next.chunks, record.chunk.number)
	})
	if store.writeCoverages(next) != nil { // The old file may name a removed collection.
		err = errors.Join(err, diskio.RemoveIfExists(store.files, filepath.Join(store.directory, coverageName)))
	}
	return errors.Join(err, store.files.SyncDirectory(store.directory))
}

// RemoveCollections durably erases the selected collections, and the damaged chunks, which may belong to them.
func (store *Store) RemoveCollections(isSelected func(Collection) bool) error {
	return store.changeState(func(next *state) error {
		for ; len(store.damagedPaths) > 0; store.damagedPaths = store.damagedPaths[1:] {
			if err := diskio.RemoveIfExists(store.files, store.damagedPaths[0]); err != nil {
				return err
			}
		}
		isRemoved, coverageCount := func(listed *chunk) bool { return isSelected(listed.collection) }, len(next.coverages)
		maps.DeleteFunc(next.coverages, func(collection Collection, _ Coverage) bool { return isSelected(collection) })
		if len(next.coverages) == coverageCount && !slices.ContainsFunc(next.chunks, isRemoved) {
			return nil
		}
		return store.removeChunks(next, isRemoved)
	})
}

// RemoveOlderChunks durably erases the messages of collection that were added before limit.
func (store *Store) RemoveOlderChunks(collection Collection, limit time.Time) error {
	isExpired := func(listed *chunk) bool {
		return listed.collection == collection && int64(listed.number) < limit.UnixMicro()
	}
	if current, err := store.getState(); !slices.ContainsFunc(current.chunks, isExpired) {
		return err
	}
	return store.changeState(func(next *state) error { return store.removeChunks(next, isExpired) })
}
