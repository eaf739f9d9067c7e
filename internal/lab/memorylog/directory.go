package memorylog

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"slices"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
)

// DirectoryStorage is a directory.Storage in memory. Reads see only the synced writes, which is
// the least that the interface promises. It is not safe for concurrent use.
type DirectoryStorage struct {
	key    ed25519.PrivateKey
	values map[string][]byte
	extent directory.IndexExtent
	// chunks are keyed by their first position, and end with their last written record.
	chunks map[chain.Position]directory.IndexChunk
	// positions can also name records that were replaced or deleted.
	positions   map[directory.IndexKey][]chain.Position
	syncedCount uint64
	unsynced    []func()
	readFault   func() bool
}

var _ directory.Storage = (*DirectoryStorage)(nil)

// NewDirectoryStorage returns an empty database. A nil key stands for a node that has none.
func NewDirectoryStorage(key ed25519.PrivateKey) *DirectoryStorage {
	return &DirectoryStorage{key: key}
}

// CopyDirectoryStorage returns the content of source, all of it synced.
func CopyDirectoryStorage(source directory.Storage) (*DirectoryStorage, error) {
	copied, write := NewDirectoryStorage(source.GetKey()), directory.IndexWrite{Extent: source.GetIndexExtent()}
	for span := write.Extent.Stored; !span.IsEmpty(); {
		chunk, err := source.ReadIndex(span.Intersect(chain.Range{End: getChunkStart(span.First) + chain.IndexChunkLength}))
		if err != nil {
			return nil, err
		}
		write.Chunks, span.First = append(write.Chunks, chunk), chunk.GetSpan().End
	}
	copied.applyBatch(source.ListValues())
	copied.applyIndexWrite(write)
	return copied, nil
}

func getChunkStart(position chain.Position) chain.Position {
	return position - position%chain.IndexChunkLength
}

// GetKey implements directory.Storage.
func (storage *DirectoryStorage) GetKey() ed25519.PrivateKey { return storage.key }

// SetKey creates the database of a running node that had none.
func (storage *DirectoryStorage) SetKey(key ed25519.PrivateKey) { storage.key = key }

// SetReadFault is Log.SetReadFault for FindPositions and ReadIndex.
func (storage *DirectoryStorage) SetReadFault(isFailing func() bool) { storage.readFault = isFailing }

// Write implements directory.Storage.
func (storage *DirectoryStorage) Write(batch []directory.Change) {
	storage.unsynced = append(storage.unsynced, func() { storage.applyBatch(batch) })
}

// WriteIndex implements directory.Storage.
func (storage *DirectoryStorage) WriteIndex(write directory.IndexWrite) {
	storage.unsynced = append(storage.unsynced, func() { storage.applyIndexWrite(write) })
}

func (storage *DirectoryStorage) applyBatch(batch []directory.Change) {
	if storage.values == nil {
		storage.values = map[string][]byte{}
	}
	for _, change := range batch {
		if storage.values[string(change.Key)] = change.Value; change.Value == nil {
			delete(storage.values, string(change.Key))
		}
	}
}

func (storage *DirectoryStorage) applyIndexWrite(write directory.IndexWrite) {
	if storage.extent = write.Extent; storage.chunks == nil {
		storage.chunks, storage.positions = map[chain.Position]directory.IndexChunk{}, map[directory.IndexKey][]chain.Position{}
	}
	for _, written := range write.Chunks {
		chunk := storage.chunks[getChunkStart(written.First)]
		chunk.First = getChunkStart(written.First)
		chunk.Records = append(chunk.Records, make([]chain.IndexRecord, chain.Range{First: chunk.GetSpan().End, End: written.GetSpan().End}.Count())...)
		chunk.CopyFrom(&written)
		storage.chunks[chunk.First] = chunk
		for key, position := range written.ListKeys() {
			if !slices.Contains(storage.positions[key], position) {
				storage.positions[key] = append(slices.Clip(storage.positions[key]), position)
			}
		}
	}
	maps.DeleteFunc(storage.chunks, func(first chain.Position, _ directory.IndexChunk) bool {
		return first+chain.IndexChunkLength <= write.ExpiredEnd
	})
}

// CountSynced implements directory.Storage.
func (storage *DirectoryStorage) CountSynced() uint64 { return storage.syncedCount }

// CountWritten returns the number of this process's writes, synced or not.
func (storage *DirectoryStorage) CountWritten() uint64 {
	return storage.syncedCount + uint64(len(storage.unsynced))
}

// Sync makes all writes durable.
func (storage *DirectoryStorage) Sync() { storage.SyncTo(storage.CountWritten()) }

// SyncTo completes a sync that began when CountWritten returned writeCount.
func (storage *DirectoryStorage) SyncTo(writeCount uint64) {
	for ; storage.syncedCount < writeCount && len(storage.unsynced) > 0; storage.syncedCount++ {
		storage.unsynced[0]()
		storage.unsynced[0], storage.unsynced = nil, storage.unsynced[1:]
	}
}

// Crash loses the unsynced writes, except for the first keptCount. CountSynced starts from 0 again.
func (storage *DirectoryStorage) Crash(keptCount int) {
	storage.SyncTo(storage.syncedCount + uint64(keptCount))
	storage.syncedCount, storage.unsynced = 0, nil
}

// Clone returns what a new process finds in a copy of the disk: the key and the synced writes.
func (storage *DirectoryStorage) Clone() *DirectoryStorage {
	clone := &DirectoryStorage{key: storage.key, values: maps.Clone(storage.values), extent: storage.extent, chunks: maps.Clone(storage.chunks), positions: maps.Clone(storage.positions)}
	for first, chunk := range clone.chunks {
		chunk.Records = slices.Clone(chunk.Records)
		clone.chunks[first] = chunk
	}
	return clone
}

// ListValues implements directory.Storage.
func (storage *DirectoryStorage) ListValues() (values []directory.Change) {
	for key, value := range storage.values {
		values = append(values, directory.Change{Key: []byte(key), Value: value})
	}
	slices.SortFunc(values, func(a, b directory.Change) int { return bytes.Compare(a.Key, b.Key) })
	return values
}

// GetIndexExtent implements directory.Storage.
func (storage *DirectoryStorage) GetIndexExtent() directory.IndexExtent { return storage.extent }

// CountRecords returns the number of index records that take up space.
func (storage *DirectoryStorage) CountRecords() (count int) {
	for _, chunk := range storage.chunks {
		count += len(chunk.Records)
	}
	return count
}

// FindPositions implements directory.Storage.
func (storage *DirectoryStorage) FindPositions(key directory.IndexKey) (positions []chain.Position, err error) {
	if storage.readFault != nil && storage.readFault() {
		return nil, ErrInjected
	}
	for _, position := range storage.positions[key] {
		if chunk := storage.chunks[getChunkStart(position)]; chunk.GetSpan().Contains(position) && key.MatchesRecord(position, chunk.Records[position-chunk.First]) {
			positions = append(positions, position)
		}
	}
	return positions, nil
}

// ReadIndex implements directory.Storage.
func (storage *DirectoryStorage) ReadIndex(span chain.Range) (directory.IndexChunk, error) {
	if storage.readFault != nil && storage.readFault() {
		return directory.IndexChunk{}, ErrInjected
	}
	chunk, stored := directory.IndexChunk{First: span.First, Records: make([]chain.IndexRecord, span.Count())}, storage.chunks[getChunkStart(span.First)]
	chunk.CopyFrom(&stored)
	return chunk, nil
}
