package kept

import (
	"path/filepath"

	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const evictedName = "evicted"

var evictedFormat = diskformat.Format{Magic: "TCevict\n", Version: 1}

// evictedNumbers has the results of GetEvictedNumber and GetEvictedReplyNumber.
type evictedNumbers struct{ Backfill, Reply uint64 }

// GetEvictedReplyNumber returns the highest number in Replies that the quota has removed, or 0.
func (store *Store) GetEvictedReplyNumber() uint64 {
	current, _ := store.getState() // ListRecords has the error.
	return current.evicted.Reply
}

// GetEvictedNumber returns the highest number of a backfilled match or amendment that the quota has removed, or 0.
func (store *Store) GetEvictedNumber() uint64 {
	current, _ := store.getState() // ListRecords has the error.
	return current.evicted.Backfill
}

// readEvictedNumbers takes a missing or damaged file for zeros.
func (store *Store) readEvictedNumbers() evictedNumbers {
	data, _ := diskio.ReadFile(store.files, filepath.Join(store.directory, evictedName))
	body, _ := diskformat.DecodeDocument(evictedFormat, store.network, data)
	input := &diskformat.Decoder{Remaining: body}
	return evictedNumbers{diskformat.DecodeValue[uint64](input), diskformat.DecodeValue[uint64](input)}
}

// recordEviction precedes the removal of chunks, so that a reader that has not had them gets a gap even after a crash.
func (store *Store) recordEviction(next *state, isEvicted map[*chunk]bool) error {
	previous := next.evicted
	for evicted := range isEvicted {
		if last := evicted.number + evicted.recordCount - 1; evicted.collection == Replies {
			next.evicted.Reply = max(next.evicted.Reply, last)
		} else if evicted.backfillCount > 0 && evicted.collection != Searches {
			next.evicted.Backfill = max(next.evicted.Backfill, last)
		}
	}
	if next.evicted == previous {
		return nil
	}
	return store.writeFile(filepath.Join(store.directory, evictedName), diskformat.EncodeDocument(evictedFormat, store.network, diskformat.AppendValue(nil, next.evicted)))
}
