package directory

import "encoding/binary"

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

func (db *database) isSynced() bool { return len(db.unsynced) == 0 }

func (db *database) updateSyncedCount() {
	for !db.isSynced() && db.syncedCount < db.storage.CountSynced() {
		db.syncedCount++
		for _, change := range db.unsynced[0] {
			if db.overlay[string(change.Key)].batchNumber == db.syncedCount {
				delete(db.overlay, string(change.Key))
			}
		}
		db.unsynced[0], db.unsynced = nil, db.unsynced[1:]
	}
}
