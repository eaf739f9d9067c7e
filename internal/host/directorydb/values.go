package directorydb

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"

	"treecast/internal/core/directory"
	"treecast/internal/format/codec"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

var valueFormat = diskformat.Format{Magic: "TCdirct\n", Version: 1}

// valueStore has the signing key and raft's state in memory, and in a journal. Its first record is the key's seed, and each other a batch.
type valueStore struct {
	journal journal
	seed    []byte
	// mutex guards the changes of values. Only the goroutine that commits makes them.
	mutex  sync.Mutex
	values map[string][]byte
	size   int64
}

func newValueStore(files diskio.FileSystem, path string, seed []byte) *valueStore {
	store := &valueStore{seed: seed, values: map[string][]byte{}}
	store.journal = journal{files: files, path: path, format: valueFormat, listSnapshot: store.listSnapshot, slackSize: defaultSlackSize}
	return store
}

func encodeBatch(batch []directory.Change) []byte {
	encoded := byteOrder.AppendUint32(nil, uint32(len(batch)))
	for _, change := range batch {
		encoded = codec.AppendList(codec.Append(codec.AppendList(encoded, change.Key), change.Value == nil), change.Value)
	}
	return encoded
}

func decodeBatch(encoded []byte) (batch []directory.Change, err error) {
	var count uint32
	reader := codec.NewReader(encoded, &count)
	for ; count > 0 && reader.Err == nil; count-- {
		var isDeletion bool
		change := directory.Change{Key: reader.ReadBytes()}
		reader.ReadValues(&isDeletion)
		if value := reader.ReadBytes(); !isDeletion {
			change.Value = value
		}
		batch = append(batch, change)
	}
	return batch, reader.Finish()
}

func (store *valueStore) replayRecord(record []byte) error {
	if store.seed == nil {
		if store.seed = record; len(record) != ed25519.SeedSize {
			return describeDamage(store.journal.path, "the signing key has %d bytes", len(record))
		}
		return nil
	}
	batch, err := decodeBatch(record)
	if err != nil {
		return describeDamage(store.journal.path, "%w", err)
	}
	store.applyBatch(batch)
	return nil
}

func (store *valueStore) listSnapshot(yield func([]byte) bool) {
	isNeeded := yield(store.seed)
	for _, value := range store.listValues() {
		isNeeded = isNeeded && yield(encodeBatch([]directory.Change{value}))
	}
}

func (store *valueStore) applyBatch(batch []directory.Change) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, change := range batch {
		store.size += int64(len(change.Value) - len(store.values[string(change.Key)]))
		if change.Value == nil {
			delete(store.values, string(change.Key))
		} else {
			store.values[string(change.Key)] = change.Value
		}
	}
}

func (store *valueStore) commitBatches(batches [][]directory.Change) error {
	records := make([][]byte, len(batches))
	for index, batch := range batches {
		records[index] = encodeBatch(batch)
	}
	if err := store.journal.appendRecords(records); err != nil {
		return err
	}
	for _, batch := range batches {
		store.applyBatch(batch)
	}
	return nil
}

func (store *valueStore) compact() error {
	const valueOverhead = 32
	if store.journal.isOversized(store.size + valueOverhead*int64(len(store.values))) {
		return store.journal.rewrite()
	}
	return nil
}

func (store *valueStore) listValues() (values []directory.Change) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(store.values)) {
		values = append(values, directory.Change{Key: []byte(key), Value: store.values[key]})
	}
	return values
}
