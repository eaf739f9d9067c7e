package directory

import (
	"bytes"
	"encoding/binary"
)

// The first byte of each key in Storage. docs/disk-format.md describes the values.
const (
	prefixEntry      = 'e'
	prefixGroup      = 'g'
	prefixHardState  = 'h'
	prefixID         = 'i'
	prefixIndexHash  = 'k'
	prefixSnapshot   = 'n'
	prefixPosition   = 'p'
	prefixIndexRange = 'r'
	prefixSuccessor  = 's'
)

func getNumberKey[Number ~uint64](prefix byte, number Number) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), uint64(number))
}

// database is a Storage whose reads see all writes, durable or not.
type database struct {
	storage                   Storage
	writtenCount, syncedCount uint64
	// unsynced has the batches after syncedCount, and overlay their latest value of each key.
	unsynced [][]Change
	overlay  map[string]unsyncedValue
	// unsyncedSize is the size of the values in unsynced.
	unsyncedSize int
}

type unsyncedValue struct {
	value       []byte
	batchNumber uint64
}

func (db *database) writeBatch(batch []Change) {
	if len(batch) == 0 {
		return
	}
	db.writtenCount++
	for _, change := range batch {
		db.overlay[string(change.Key)] = unsyncedValue{change.Value, db.writtenCount}
		db.unsyncedSize += len(change.Value)
	}
	db.unsynced = append(db.unsynced, batch)
	db.storage.Write(batch)
}

func (db *database) readValue(key []byte) ([]byte, error) {
	if unsynced, exists := db.overlay[string(key)]; exists {
		return unsynced.value, nil
	}
	return db.storage.Get(key)
}

// readNumbered returns the values of the count numbers from first on under prefix, with nil for an absent one.
func (db *database) readNumbered(prefix byte, first uint64, count int) ([][]byte, error) {
	stored, err := db.storage.ReadRange(getNumberKey(prefix, first), getNumberKey(prefix, first+uint64(count)))
	if err != nil {
		return nil, err
	}
	values := make([][]byte, count)
	for offset := range values {
		key := getNumberKey(prefix, first+uint64(offset))
		if len(stored) > 0 && bytes.Equal(stored[0].Key, key) {
			values[offset], stored = stored[0].Value, stored[1:]
		}
		if unsynced, exists := db.overlay[string(key)]; exists {
			values[offset] = unsynced.value
		}
	}
	return values, nil
}

func (db *database) isSynced() bool { return len(db.unsynced) == 0 }

func (db *database) updateSyncedCount() {
	for !db.isSynced() && db.syncedCount < db.storage.CountSynced() {
		db.syncedCount++
		for _, change := range db.unsynced[0] {
			if db.unsyncedSize -= len(change.Value); db.overlay[string(change.Key)].batchNumber == db.syncedCount {
				delete(db.overlay, string(change.Key))
			}
		}
		db.unsynced[0], db.unsynced = nil, db.unsynced[1:]
	}
}
