package directorydb

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const indexJournalName = "journal"

var indexFormat = diskformat.Format{Magic: "TCdridx\n", Version: 1}

// indexStore keeps the index in segments. Its journal starts with a manifest of the segment files, and then has each later write. The
// segments that those writes touch are open. A file is used only once a durable manifest names it, and removed only once none does.
type indexStore struct {
	files         diskio.FileSystem
	directory     string
	journal       journal
	segmentLength chain.Position
	salt          hashSalt
	extent        atomic.Pointer[directory.IndexExtent]

	// mutex guards the changes of the segments, which are keyed by their first position. Only the goroutine that commits makes them.
	mutex  sync.RWMutex
	sealed map[chain.Position]*segmentFile
	open   map[chain.Position]*openSegment

	// lastWritten stays open, and all other segments are sealed.
	lastWritten *openSegment
	sealing     *sealing
	// sealedSignal gets a value when sealing has ended.
	sealedSignal    chan struct{}
	isManifestStale bool
}

// manifest is followed by a list of segmentName.
type manifest struct {
	Salt          hashSalt
	SegmentLength chain.Position
}

func newIndexStore(files diskio.FileSystem, indexDirectory string) *indexStore {
	store := &indexStore{
		files: files, directory: indexDirectory, sealedSignal: make(chan struct{}, 1),
		sealed: map[chain.Position]*segmentFile{}, open: map[chain.Position]*openSegment{},
	}
	store.extent.Store(&directory.IndexExtent{})
	store.journal = journal{files: files, path: filepath.Join(indexDirectory, indexJournalName), format: indexFormat, listSnapshot: store.listSnapshot, slackSize: defaultSlackSize}
	return store
}

// create durably replaces whatever the directory has by an empty index.
func (store *indexStore) create(segmentLength chain.Position) error {
	store.segmentLength = segmentLength
	_, _ = rand.Read(store.salt[:]) // It never returns an error.
	if err := errors.Join(store.files.MakeDirectory(store.directory), store.files.SyncDirectory(filepath.Dir(store.directory))); err != nil {
		return err
	}
	return store.writeManifest()
}

// load takes an absent index for an empty one, which the directory then fetches.
func (store *indexStore) load() error {
	err := store.journal.open(store.replayRecord)
	if store.journal.file == nil && errors.Is(err, fs.ErrNotExist) {
		return store.create(defaultSegmentLength)
	}
	if err == nil {
		err = store.files.SyncDirectory(store.directory) // A killed process may have left a rename that is not synced.
	}
	// The replay has opened or expired some of the manifest's segments, so only a new one tells which files are unused.
	store.isManifestStale = true
	return err
}

func (store *indexStore) getSegmentSpan(position chain.Position) chain.Range {
	first := position - position%store.segmentLength
	return chain.Range{First: first, End: first + store.segmentLength}
}

func encodeWrite(write directory.IndexWrite) []byte {
	encoded := codec.Append(nil, &write.Extent, write.ExpiredEnd)
	for _, chunk := range write.Chunks {
		encoded = appendRecords(codec.Append(encoded, uint64(chunk.First), chunk.PreviousHash[:], uint32(len(chunk.Records))), chunk.Records)
	}
	return encoded
}

func decodeWrite(encoded []byte) (write directory.IndexWrite, err error) {
	reader := codec.NewReader(encoded, &write.Extent, &write.ExpiredEnd)
	for reader.HasMore() {
		var chunk directory.IndexChunk
		reader.ReadValues((*uint64)(&chunk.First), chunk.PreviousHash[:])
		chunk.Records = decodeRecords(nil, reader.ReadItems(recordSize))
		if chunk.First > chain.MaxPosition || int(chunk.First%chain.IndexChunkLength)+len(chunk.Records) > chain.IndexChunkLength {
			return write, fmt.Errorf("%d records from position %d on exceed their chunk", len(chunk.Records), chunk.First)
		}
		write.Chunks = append(write.Chunks, chunk)
	}
	return write, reader.Finish()
}

func (store *indexStore) replayRecord(record []byte) error {
	if store.segmentLength == 0 {
		return store.openManifest(record)
	}
	write, err := decodeWrite(record)
	if err != nil {
		return describeDamage(store.journal.path, "%w", err)
	}
	if err := store.reopenSegments(write); err != nil {
		return err
	}
	store.applyWrite(write)
	return nil
}

func (store *indexStore) openManifest(record []byte) error {
	var stored manifest
	reader := codec.NewReader(record, &stored)
	names, length := codec.ReadList[segmentName](reader), stored.SegmentLength
	if reader.Finish() != nil || length == 0 || length > defaultSegmentLength || length%chain.IndexChunkLength != 0 {
		return describeDamage(store.journal.path, "invalid manifest")
	}
	store.salt, store.segmentLength = stored.Salt, length
	for _, name := range names {
		sealed, err := openSegmentFile(store.files, store.directory, name, store.getSegmentSpan(name.First))
		if err != nil {
			return err
		}
		store.sealed[name.First] = sealed
	}
	return nil
}

func (store *indexStore) listNames() (names []segmentName) {
	for _, first := range slices.Sorted(maps.Keys(store.sealed)) {
		names = append(names, store.sealed[first].name)
	}
	return names
}

func (store *indexStore) listSnapshot(yield func([]byte) bool) {
	extent := *store.extent.Load()
	isNeeded := yield(codec.AppendList(codec.Append(nil, manifest{store.salt, store.segmentLength}), store.listNames()))
	yieldChunks := func(open *openSegment) {
		for _, chunk := range open.chunks {
			isNeeded = isNeeded && (chunk.Records == nil || yield(encodeWrite(directory.IndexWrite{Chunks: []directory.IndexChunk{chunk}})))
		}
	}
	for _, open := range store.open {
		if open != store.lastWritten {
			yieldChunks(open)
		}
	}
	if store.lastWritten != nil {
		yieldChunks(store.lastWritten)
	}
	_ = isNeeded && yield(encodeWrite(directory.IndexWrite{Extent: extent}))
}

// reopenSegments loads the sealed segments that write changes, as a new epoch or a replay of raft's log can.
func (store *indexStore) reopenSegments(write directory.IndexWrite) error {
	for _, chunk := range write.Chunks {
		first := store.getSegmentSpan(chunk.First).First
		if store.sealing != nil && store.sealing.source.span.First == first {
			_ = store.finishSealing() // The segment then stays open.
		}
		sealed := store.sealed[first]
		if sealed == nil {
			continue
		}
		open, err := sealed.loadSegment(&store.salt)
		if err != nil {
			return err
		}
		store.mutex.Lock()
		store.open[first] = open
		store.dropFileLocked(sealed)
		store.mutex.Unlock()
	}
	return nil
}

func (store *indexStore) dropFileLocked(sealed *segmentFile) {
	diskio.CloseQuietly(sealed.file)
	delete(store.sealed, sealed.span.First)
	store.isManifestStale = true
}

// applyWrite must follow reopenSegments.
func (store *indexStore) applyWrite(write directory.IndexWrite) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, chunk := range write.Chunks {
		span := store.getSegmentSpan(chunk.First)
		if store.open[span.First] == nil {
			store.open[span.First] = newOpenSegment(span)
		}
		store.lastWritten = store.open[span.First]
		store.lastWritten.writeChunk(&store.salt, chunk)
	}
	for _, sealed := range store.sealed {
		if sealed.span.End <= write.ExpiredEnd {
			store.dropFileLocked(sealed)
		}
	}
	maps.DeleteFunc(store.open, func(_ chain.Position, open *openSegment) bool { return open.span.End <= write.ExpiredEnd })
	if store.lastWritten != nil && store.lastWritten.span.End <= write.ExpiredEnd {
		store.lastWritten = nil
	}
	store.extent.Store(&write.Extent)
}

func (store *indexStore) commitWrites(writes []directory.IndexWrite) error {
	if err := store.limitOpenSegments(); err != nil {
		return err
	}
	records := make([][]byte, len(writes))
	for index, write := range writes {
		if err := store.reopenSegments(write); err != nil {
			return err
		}
		records[index] = encodeWrite(write)
	}
	if err := store.journal.appendRecords(records); err != nil {
		return err
	}
	for _, write := range writes {
		store.applyWrite(write)
	}
	return nil
}

func (store *indexStore) findPositions(key directory.IndexKey) (positions []chain.Position, err error) {
	hash := store.salt.hashKey(key)
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	search := func(searched segment) {
		if err == nil && searched.getSpan().End > key.Predecessor {
			positions, err = findPositions(positions, searched, key, hash)
		}
	}
	for _, open := range store.open {
		search(open)
	}
	for _, sealed := range store.sealed {
		search(sealed)
	}
	return positions, err
}

func (store *indexStore) readChunk(span chain.Range) (directory.IndexChunk, error) {
	first := store.getSegmentSpan(span.First).First
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if open := store.open[first]; open != nil {
		return open.readChunk(span)
	}
	if sealed := store.sealed[first]; sealed != nil {
		return sealed.readChunk(span)
	}
	return newAbsentChunk(span), nil
}

func (store *indexStore) close() {
	if store.sealing != nil {
		_ = store.finishSealing() // The journal has its records.
	}
	for _, sealed := range store.sealed {
		diskio.CloseQuietly(sealed.file)
	}
	store.journal.close()
}
