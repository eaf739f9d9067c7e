package kept

import (
	"path/filepath"

	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const evictedName = "evicted"

var evictedFormat = diskformat.Format{Magic: "TCevict\n", Version: 1}

// GetEvictedNumber returns the highest number of a backfilled match or amendment that the quota has removed, or 0.
func (store *Store) GetEvictedNumber() uint64 {
	current, _ := store.getState() // ListRecords has the error.
	return current.evictedNumber
}

// readEvictedNumber takes a missing or damaged file for 0.
func (store *Store) readEvictedNumber() uint64 {
	data, _ := diskio.ReadFile(store.files, filepath.Join(store.directory, evictedName))
	body, _ := diskformat.DecodeDocument(evictedFormat, store.network, data)
	return diskformat.DecodeValue[uint64](&diskformat.Decoder{Remaining: body})
}

// recordEviction precedes the removal of chunks, so that a reader that has not had them gets a gap even after a crash.
func (store *Store) recordEviction(next *state, isEvicted map[*chunk]bool) error {
	previous := next.evictedNumber
	for evicted := range isEvicted {
		if evicted.backfillCount > 0 && evicted.collection != Replies && evicted.collection != Searches {
			next.evictedNumber = max(next.evictedNumber, evicted.number+evicted.recordCount-1)
		}
	}
	if next.evictedNumber == previous {
		return nil
	}
	return store.writeFile(filepath.Join(store.directory, evictedName), diskformat.EncodeDocument(evictedFormat, store.network, diskformat.AppendValue(nil, next.evictedNumber)))
}
