package directory

import (
	"maps"
	"slices"

	"treecast/internal/format/chain"
)

// database is a Storage whose reads of the index see all writes, durable or not.
type database struct {
	storage                   Storage
	writtenCount, syncedCount uint64
	// unsynced has the writes after syncedCount.
	unsynced []unsyncedWrite
	// unsyncedSize is the size of their values, and unsyncedRecordCount the number of their records.
	unsyncedSize, unsyncedRecordCount int
}

type unsyncedWrite struct {
	size   int
	chunks []IndexChunk
	// positions has the keys of chunks. The first lookup creates it, because a transfer needs none.
	positions map[IndexKey]chain.Position
}

func (write *unsyncedWrite) countRecords() (count int) {
	for _, chunk := range write.chunks {
		count += len(chunk.Records)
	}
	return count
}

func (write *unsyncedWrite) findPosition(key IndexKey) (position chain.Position, isFound bool) {
	if write.positions == nil && len(write.chunks) > 0 {
		write.positions = make(map[IndexKey]chain.Position, write.countRecords())
		for _, chunk := range write.chunks {
			maps.Insert(write.positions, chunk.ListKeys())
		}
	}
	position, isFound = write.positions[key]
	return position, isFound
}

func (db *database) addUnsynced(write unsyncedWrite) {
	db.writtenCount++
	db.unsynced, db.unsyncedSize, db.unsyncedRecordCount = append(db.unsynced, write), db.unsyncedSize+write.size, db.unsyncedRecordCount+write.countRecords()
}

func (db *database) writeBatch(batch []Change) {
	if len(batch) == 0 {
		return
	}
	size := 0
	for _, change := range batch {
		size += len(change.Value)
	}
	db.addUnsynced(unsyncedWrite{size: size})
	db.storage.Write(batch)
}

func (db *database) writeIndex(write IndexWrite) {
	db.addUnsynced(unsyncedWrite{chunks: write.Chunks})
	db.storage.WriteIndex(write)
}

// findPosition returns the position within span whose record has key.
func (db *database) findPosition(key IndexKey, span chain.Range) (position chain.Position, isFound bool, err error) {
	stored, err := db.storage.FindPositions(key)
	if err != nil {
		return 0, false, err
	}
	positions := slices.Clone(stored)
	for index := range db.unsynced {
		write := &db.unsynced[index]
		for _, chunk := range write.chunks {
			positions = slices.DeleteFunc(positions, chunk.GetSpan().Contains)
		}
		if position, isFound := write.findPosition(key); isFound {
			positions = append(positions, position)
		}
	}
	if index := slices.IndexFunc(positions, span.Contains); index >= 0 {
		return positions[index], true, nil
	}
	return 0, false, nil
}

// readIndex is Storage.ReadIndex.
func (db *database) readIndex(span chain.Range) (IndexChunk, error) {
	chunk, err := db.storage.ReadIndex(span)
	if err != nil || db.unsyncedRecordCount == 0 {
		return chunk, err
	}
	chunk.Records = slices.Clone(chunk.Records)
	for _, write := range db.unsynced {
		for _, written := range write.chunks {
			chunk.CopyFrom(&written)
		}
	}
	return chunk, nil
}

func (db *database) isSynced() bool { return len(db.unsynced) == 0 }

func (db *database) updateSyncedCount() {
	for !db.isSynced() && db.syncedCount < db.storage.CountSynced() {
		db.syncedCount++
		db.unsyncedSize, db.unsyncedRecordCount = db.unsyncedSize-db.unsynced[0].size, db.unsyncedRecordCount-db.unsynced[0].countRecords()
		db.unsynced[0], db.unsynced = unsyncedWrite{}, db.unsynced[1:]
	}
}
