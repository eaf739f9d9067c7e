package inboxlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// The archive has what package conversation needs of the entries that retention has removed.
// Invariant: retention removes no entry before the Archiver has had it, and the resulting chunks are durable.

const (
	archiveDirectoryName = "archive"
	budgetsName          = "budgets"
)

// Archiver copies what must outlast retention from the entries in [first, end). It returns the positions
// that readers never get, so that a GapRetention does not count them. It is repeated after an error.
type Archiver func(ctx context.Context, first, end inbox.Position) (hidden []inbox.Position, err error)

// ChunkNumber names one file of archived amendments.
type ChunkNumber uint32

func (number ChunkNumber) formatName() string { return strconv.FormatUint(uint64(number), 10) }

// MaskedAccount is what the holder of a tip's secret needs to find that tip's leak budget.
type MaskedAccount struct {
	Author, MessageKey [32]byte
	Sequence           uint32
	Masked             [33]byte
}

// ArchivedBudgets has the markers and accounts of removed frames, oldest first.
type ArchivedBudgets struct {
	Markers  [][16]byte
	Accounts []MaskedAccount
}

type archive struct {
	// flushMutex serializes the writes, and precedes mutex.
	flushMutex sync.Mutex

	mutex    sync.Mutex
	archiver Archiver
	// archivedEnd follows the entries that archiver has had.
	archivedEnd inbox.Position
	isArchiving bool
	// hidden has the results of archiver that hiddenPositions lacks, in ascending order.
	hidden []inbox.Position
	// chunkSize is the size of the last chunk at the start, or of a larger one that was written since.
	chunkSize int64
	// changes has the content of the files that are not written yet, and nil for those that are not removed yet.
	changes map[string]*[]byte
}

// SetArchiver must precede the first SetRetention.
func (store *Store) SetArchiver(archiver Archiver) {
	store.loadChunkSize()
	store.log.archive.mutex.Lock()
	defer store.log.archive.mutex.Unlock()
	store.log.archive.archiver = archiver
}

// limitRemoval returns the part of start that the Archiver permits, and runs it for the rest without waiting.
func (log *diskLog) limitRemoval(start inbox.Position) inbox.Position {
	archive, first := &log.archive, log.Start()
	archivableEnd := start
	if start > first && log.isReserveShort() { // Each segment's removal then makes room for the amendments of the next.
		log.mutex.Lock()
		archivableEnd = min(start, log.root.segments[0].getEnd())
		log.mutex.Unlock()
	}
	archive.mutex.Lock()
	defer archive.mutex.Unlock()
	if first = max(first, archive.archivedEnd); archive.archiver == nil || start <= first {
		return start
	}
	if archiver := archive.archiver; first >= archivableEnd {
		log.hasDeferredRemoval = true
	} else if !archive.isArchiving {
		archive.isArchiving = true
		log.goroutines.Go(func() { log.runArchiver(archiver, first, archivableEnd) })
	}
	return first
}

func isChunkWrite(name string, data *[]byte) bool { return data != nil && name != budgetsName }

func (log *diskLog) runArchiver(archiver Archiver, first, end inbox.Position) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-log.stopped:
			cancel()
		case <-ctx.Done():
		}
	}()
	hidden, err := archiver(ctx, first, end)
	for ; err != nil; hidden, err = archiver(ctx, first, end) {
		if ctx.Err() == nil {
			log.setFailure(&log.archiverErr, fmt.Errorf("retention waits for the archive: %w", err))
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(retryInterval):
		}
	}
	log.setFailure(&log.archiverErr, nil)
	log.archive.mutex.Lock()
	defer log.archive.mutex.Unlock()
	log.archive.archivedEnd, log.archive.isArchiving = end, false
	log.archive.hidden = append(log.archive.hidden, hidden...)
	log.urgentMaintenanceSignal.send()
}

// takeHidden returns the Archiver's hidden positions before end, once.
func (archive *archive) takeHidden(end inbox.Position) (positions []inbox.Position) {
	archive.mutex.Lock()
	defer archive.mutex.Unlock()
	count, _ := slices.BinarySearch(archive.hidden, end)
	positions, archive.hidden = archive.hidden[:count:count], archive.hidden[count:]
	return positions
}

func (log *diskLog) getArchivePath(name string) string {
	return filepath.Join(filepath.Dir(log.directory), archiveDirectoryName, name)
}

// changeArchiveFile removes the file if data is nil. A change that fails stays in memory, where readers find it, and
// the maintenance goroutine reports and repeats it.
func (log *diskLog) changeArchiveFile(name string, data *[]byte) {
	log.archive.mutex.Lock()
	if log.archive.changes == nil {
		log.archive.changes = map[string]*[]byte{}
	}
	log.archive.changes[name] = data
	log.archive.mutex.Unlock()
	_ = log.flushArchive()
}

// flushArchive removes a file only after all writes, which may have parts of it.
func (log *diskLog) flushArchive() error {
	return log.writeArchiveFiles(func(string, *[]byte) bool { return true })
}

// writeArchiveFiles is flushArchive for the selected changes.
func (log *diskLog) writeArchiveFiles(isSelected func(name string, data *[]byte) bool) error {
	archive, files := &log.archive, log.options.Files
	archive.flushMutex.Lock()
	defer archive.flushMutex.Unlock()
	archive.mutex.Lock()
	changes := maps.Clone(archive.changes)
	archive.mutex.Unlock()
	for _, isRemoval := range []bool{false, true} {
		for _, name := range slices.Sorted(maps.Keys(changes)) {
			var err error
			if data, path := changes[name], log.getArchivePath(name); (data == nil) != isRemoval || !isSelected(name, data) {
				continue
			} else if isRemoval {
				err = diskio.RemoveIfExists(files, path)
			} else if err = files.MakeDirectory(filepath.Dir(path)); err == nil {
				err = errors.Join(diskio.ReplaceFile(files, path, *data, diskio.FileMode), files.SyncDirectory(filepath.Dir(log.directory)))
			}
			if err != nil {
				return fmt.Errorf("write the archive of amendments: %w", err)
			}
			archive.mutex.Lock()
			if isChunkWrite(name, changes[name]) {
				archive.chunkSize = max(archive.chunkSize, int64(len(*changes[name])))
			}
			if archive.changes[name] == changes[name] {
				delete(archive.changes, name)
			}
			archive.mutex.Unlock()
		}
	}
	return nil
}

func (log *diskLog) readArchiveFile(name string) ([]byte, error) {
	log.archive.mutex.Lock()
	data, isChanged := log.archive.changes[name]
	log.archive.mutex.Unlock()
	switch {
	case !isChanged:
		return diskio.ReadFile(log.options.Files, log.getArchivePath(name))
	case data == nil:
		return nil, fs.ErrNotExist
	}
	return *data, nil
}

// ListChunks returns the numbers of the archive's chunks in ascending order. It must not run during a change of the archive.
func (store *Store) ListChunks() (numbers []ChunkNumber, err error) {
	log := store.log
	log.archive.mutex.Lock()
	changes := maps.Clone(log.archive.changes)
	log.archive.mutex.Unlock()
	names, err := log.options.Files.ListDirectory(log.getArchivePath(""))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list the archive of amendments: %w", err)
	}
	for _, name := range slices.AppendSeq(names, maps.Keys(changes)) {
		data, isChanged := changes[name]
		if number, err := strconv.ParseUint(name, 10, 32); err == nil && (!isChanged || data != nil) {
			numbers = append(numbers, ChunkNumber(number))
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), nil
}

// loadChunkSize ignores a failure, which only makes the reserve smaller.
func (store *Store) loadChunkSize() {
	if numbers, _ := store.ListChunks(); len(numbers) > 0 {
		size, _ := diskio.GetFileSize(store.log.options.Files, store.log.getArchivePath(numbers[len(numbers)-1].formatName()))
		store.log.archive.mutex.Lock()
		defer store.log.archive.mutex.Unlock()
		store.log.archive.chunkSize = max(store.log.archive.chunkSize, size)
	}
}

// ReadChunk returns the entries whose message contains substring. It returns none for a missing chunk, and an error for a damaged one.
func (store *Store) ReadChunk(number ChunkNumber, substring []byte) (entries []Entry, err error) {
	data, err := store.log.readArchiveFile(number.formatName())
	if err == nil {
		input := &diskformat.Decoder{}
		if input.Remaining, err = diskformat.DecodeDocument(EntryListFormat, store.log.options.Network, data); err == nil {
			for len(input.Remaining) > 0 && input.Err == nil {
				entries = append(entries, DecodeEntry(input, store.log.options.Network, substring))
			}
			err = input.Finish()
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", store.log.getArchivePath(number.formatName()), err)
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Message == nil }), nil
}

// WriteChunk replaces a chunk by entries, each of which must have a Message. Err reports a failure.
func (store *Store) WriteChunk(number ChunkNumber, entries []Entry) {
	var body []byte
	for _, entry := range entries {
		body = AppendEntry(body, entry)
	}
	store.log.changeArchiveFile(number.formatName(), new(diskformat.EncodeDocument(EntryListFormat, store.log.options.Network, body)))
}

// RemoveChunk takes effect on the disk after every earlier WriteChunk. Err reports a failure.
func (store *Store) RemoveChunk(number ChunkNumber) {
	store.log.changeArchiveFile(number.formatName(), nil)
}

// FlushArchive returns nil if every change of the archive is durable.
func (store *Store) FlushArchive() error { return store.log.flushArchive() }

// ReadArchivedBudgets returns none if their file is unreadable, because a secret's holder has a count too.
func (store *Store) ReadArchivedBudgets() ArchivedBudgets {
	data, _ := store.log.readArchiveFile(budgetsName) // Incomplete data fails its checksum.
	input := &diskformat.Decoder{}
	input.Remaining, input.Err = diskformat.DecodeDocument(budgetsFormat, store.log.options.Network, data)
	if budgets := (ArchivedBudgets{diskformat.DecodeList[[16]byte](input), diskformat.DecodeList[MaskedAccount](input)}); input.Finish() == nil {
		return budgets
	}
	return ArchivedBudgets{}
}

// WriteArchivedBudgets replaces their file. Err reports a failure.
func (store *Store) WriteArchivedBudgets(budgets ArchivedBudgets) {
	body := diskformat.AppendList(diskformat.AppendList(nil, budgets.Markers), budgets.Accounts)
	store.log.changeArchiveFile(budgetsName, new(diskformat.EncodeDocument(budgetsFormat, store.log.options.Network, body)))
}

// GetRemovedUntil returns the append time of the last entry that retention has removed.
func (store *Store) GetRemovedUntil() clock.Network {
	store.log.mutex.Lock()
	defer store.log.mutex.Unlock()
	return store.log.root.RemovedUntil
}
