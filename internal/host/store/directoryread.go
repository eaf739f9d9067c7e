package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"treecast/internal/core/directory"
	"treecast/internal/core/recent"
	"treecast/internal/format/chain"
	"treecast/internal/host/boltpage"
)

const (
	// A checkpoint needs up to five values per verdict at once, beside those of the proposals.
	valueQueueLength   = 8 * chain.MaxVerdictCount
	valueCacheCapacity = 2 * valueQueueLength
	// valueCacheLifetime without a pending read empties the cache, which only serves the core's next attempt.
	valueCacheLifetime = 2 * time.Second
	// rangeCacheCapacity covers a request of each directory of two epochs, and the node's own reads.
	rangeCacheCapacity = 2*chain.MaxDirectoryCount + 4
	// Each listing reads several random pages. concurrentReadCount reads overlap, so that a disk's latency does not bound their rate.
	concurrentReadCount = 64
	// minCheckedChangeCount changes share the reads of the upper pages.
	minCheckedChangeCount = 8
)

type keyRange struct{ first, end string }

func (span keyRange) containsKey(key []byte) bool {
	return span.first <= string(key) && string(key) < span.end
}

// directoryReader has the core's side of a directoryDatabase. bbolt's read transactions wait for the write
// of a meta page, so they run on other goroutines. Only the core uses it.
type directoryReader struct {
	budget waitBudget
	values readCache[string, []byte]
	// valuesExpiryTime is when values is emptied.
	valuesExpiryTime time.Time
	ranges           readCache[keyRange, []directory.Change]
	// pendingRanges are the keys of ranges, oldest first.
	pendingRanges []keyRange
	// uncounted has the batches after countedCount, which is the last result of CountSynced.
	uncounted    [][]directory.Change
	countedCount uint64
}

func prepareDatabaseReads[Key comparable, Value any](database *directoryDatabase, cache *readCache[Key, Value], capacity, queueLength int) {
	cache.budget, cache.reads.Capacity, cache.queue = &database.reader.budget, capacity, make(chan *cachedRead[Key, Value], queueLength)
}

func startDatabaseReader[Key comparable, Value any](database *directoryDatabase, cache *readCache[Key, Value], read func(Key) (Value, error)) {
	database.goroutines.Go(func() {
		for {
			select {
			case <-database.stopped:
				return
			case next := <-cache.queue:
				next.value, next.err = read(next.key)
				cache.unfinishedCount.Add(-1)
				close(next.done)
			}
		}
	})
}

func (database *directoryDatabase) startReads() {
	reader := &database.reader
	prepareDatabaseReads(database, &reader.values, valueCacheCapacity, valueQueueLength)
	for index := range database.valueReads {
		startDatabaseReader(database, &reader.values, func(key string) ([]byte, error) {
			defer database.valueReads[index].startOperation()()
			return database.readValue(dataBucket, []byte(key))
		})
	}
	prepareDatabaseReads(database, &reader.ranges, 4*rangeCacheCapacity, rangeCacheCapacity)
	startDatabaseReader(database, &reader.ranges, database.readStoredRange)
}

// CountSynced discards the results that the newly synced batches outdate.
func (database *directoryDatabase) CountSynced() uint64 {
	reader := &database.reader
	for syncedCount := database.getSyncedCount(); reader.countedCount < syncedCount; reader.countedCount++ {
		for _, change := range reader.uncounted[0] {
			reader.values.forget(string(change.Key))
			reader.forgetRanges(func(span keyRange) bool { return span.containsKey(change.Key) })
		}
		reader.uncounted[0], reader.uncounted = nil, reader.uncounted[1:]
	}
	return reader.countedCount
}

func (reader *directoryReader) forgetRanges(isForgotten func(keyRange) bool) {
	reader.pendingRanges = slices.DeleteFunc(reader.pendingRanges, func(span keyRange) bool {
		if !isForgotten(span) {
			return false
		}
		reader.ranges.forget(span)
		return true
	})
}

func (database *directoryDatabase) Get(key []byte) ([]byte, error) {
	reader, now := &database.reader, time.Now()
	if now.After(reader.valuesExpiryTime) {
		reader.values.reads = recent.Map[string, *cachedRead[string, []byte]]{Capacity: valueCacheCapacity}
		reader.valuesExpiryTime = now.Add(valueCacheLifetime)
	}
	value, err := reader.values.get(string(key))
	if errors.Is(err, errReadPending) {
		reader.valuesExpiryTime = now.Add(valueCacheLifetime)
		return nil, directory.ErrReadPending
	}
	return value, err
}

// ReadRange returns each result once, because it can be the whole raft log.
func (database *directoryDatabase) ReadRange(first, end []byte) ([]directory.Change, error) {
	reader, requested := &database.reader, keyRange{string(first), string(end)}
	reader.pendingRanges = append(slices.DeleteFunc(reader.pendingRanges, func(span keyRange) bool { return span == requested }), requested)
	stored, err := reader.ranges.get(requested)
	isPending, oldest, isFull := errors.Is(err, errReadPending), reader.pendingRanges[0], len(reader.pendingRanges) > rangeCacheCapacity
	reader.forgetRanges(func(span keyRange) bool { return span == requested && !isPending || span == oldest && isFull })
	if isPending {
		return nil, directory.ErrReadPending
	}
	return stored, err
}

// viewRange checks the pages of span before view reads them. That also loads them, so that no page fault holds up the garbage collector.
func (database *directoryDatabase) viewRange(bucketName []byte, span keyRange, view func(*bbolt.Bucket) error) error {
	return catchDamage(func() error {
		return database.file.View(func(transaction *bbolt.Tx) error {
			err := database.checkPages(transaction, 0, func(first, end []byte) bool {
				return string(first) < span.end && (end == nil || span.first < string(end))
			})
			if err != nil {
				return err
			}
			return view(transaction.Bucket(bucketName))
		})
	})
}

func (database *directoryDatabase) checkPages(transaction *bbolt.Tx, siblingCount int, isSelected boltpage.Selector) error {
	return describeDamage(boltpage.CheckSelected(transaction, database.pages, siblingCount, isSelected))
}

func (database *directoryDatabase) readValue(bucketName, key []byte) (value []byte, err error) {
	err = database.viewRange(bucketName, keyRange{string(key), string(key) + "\x00"}, func(bucket *bbolt.Bucket) (err error) {
		value, err = openValue(key, bytes.Clone(bucket.Get(key)))
		return err
	})
	return value, err
}

func (database *directoryDatabase) readStoredRange(span keyRange) (stored []directory.Change, err error) {
	err = database.viewRange(dataBucket, span, func(bucket *bbolt.Bucket) error {
		iterator := bucket.Cursor()
		for key, sealed := iterator.Seek([]byte(span.first)); key != nil && span.containsKey(key); key, sealed = iterator.Next() {
			value, err := openValue(key, bytes.Clone(sealed))
			if err != nil {
				return err
			}
			stored = append(stored, directory.Change{Key: bytes.Clone(key), Value: value})
		}
		return nil
	})
	return stored, err
}
