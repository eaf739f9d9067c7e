package directorydb

import (
	"errors"
	"slices"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/host/readcache"
)

const (
	// A checkpoint needs up to three lookups per verdict at once, beside those of the proposals.
	lookupQueueLength = 8 * chain.MaxVerdictCount
	// concurrentLookupCount lookups overlap, so that a disk's latency does not bound their rate.
	concurrentLookupCount = 64
	// chunkCacheCapacity covers a request of each directory of two epochs, and the node's own search for the expired chunks.
	chunkQueueLength, chunkCacheCapacity = 2*chain.MaxDirectoryCount + 4, 64
	// cacheLifetime without a pending read empties the caches, which only serve the core's next attempt.
	cacheLifetime = 2 * time.Second
)

// reader has the core's side of a Database.
type reader struct {
	budget     readcache.WaitBudget
	lookups    readcache.Cache[directory.IndexKey, []chain.Position]
	chunks     readcache.Cache[chain.Range, directory.IndexChunk]
	expiryTime time.Time
	// chunkSpans has the keys of chunks.
	chunkSpans []chain.Range
	// uncounted has the writes after countedCount, which is the last result of CountSynced. It has nil for a batch of values.
	uncounted    []*directory.IndexWrite
	countedCount uint64
	// timers has one element for each goroutine.
	timers [concurrentLookupCount + 1]operationTimer
}

func (reader *reader) isOverdue() bool {
	for index := range reader.timers {
		if reader.timers[index].isOverdue() {
			return true
		}
	}
	return false
}

func serveReads[Key comparable, Value any](database *Database, cache *readcache.Cache[Key, Value], timer *operationTimer, read func(Key) (Value, error)) {
	database.goroutines.Go(func() {
		cache.ServeReads(database.stopped, func(key Key) readcache.Result[Value] {
			defer timer.startOperation()()
			value, err := read(key)
			return readcache.Result[Value]{Value: value, Err: addIndexAdvice(err)}
		})
	})
}

func (database *Database) startReads() {
	started := &reader{}
	database.reader = started
	started.lookups.Init(&started.budget, 2*lookupQueueLength, lookupQueueLength)
	for index := range concurrentLookupCount {
		serveReads(database, &started.lookups, &started.timers[index], database.index.findPositions)
	}
	started.chunks.Init(&started.budget, 2*chunkCacheCapacity, chunkQueueLength)
	serveReads(database, &started.chunks, &started.timers[concurrentLookupCount], database.index.readChunk)
}

func (reader *reader) forgetChunks(isForgotten func(chain.Range) bool) {
	reader.chunkSpans = slices.DeleteFunc(reader.chunkSpans, func(span chain.Range) bool {
		if !isForgotten(span) {
			return false
		}
		reader.chunks.Forget(span)
		return true
	})
}

// CountSynced implements directory.Storage. It discards the results that the newly synced writes outdate.
func (database *Database) CountSynced() uint64 {
	reader := database.reader
	for syncedCount := database.getSyncedCount(); reader.countedCount < syncedCount; reader.countedCount++ {
		if write := reader.uncounted[0]; write != nil {
			reader.lookups.Clear()
			reader.forgetChunks(func(span chain.Range) bool { return span.End <= write.ExpiredEnd })
			for _, chunk := range write.Chunks {
				reader.forgetChunks(func(span chain.Range) bool { return !span.Intersect(chunk.GetSpan()).IsEmpty() })
			}
		}
		reader.uncounted[0], reader.uncounted = nil, reader.uncounted[1:]
	}
	return reader.countedCount
}

func getCached[Key comparable, Value any](reader *reader, cache *readcache.Cache[Key, Value], key Key) (Value, error) {
	value, err := cache.Get(key)
	if errors.Is(err, readcache.ErrPending) {
		reader.expiryTime, err = time.Now().Add(cacheLifetime), directory.ErrReadPending
	}
	return value, err
}

func (reader *reader) expireCaches() {
	if now := time.Now(); now.After(reader.expiryTime) {
		reader.lookups.Clear()
		reader.chunks.Clear()
		reader.chunkSpans, reader.expiryTime = nil, now.Add(cacheLifetime)
	}
}

// FindPositions implements directory.Storage.
func (database *Database) FindPositions(key directory.IndexKey) ([]chain.Position, error) {
	database.reader.expireCaches()
	return getCached(database.reader, &database.reader.lookups, key)
}

// ReadIndex implements directory.Storage.
func (database *Database) ReadIndex(span chain.Range) (directory.IndexChunk, error) {
	reader := database.reader
	reader.expireCaches()
	reader.chunkSpans = append(slices.DeleteFunc(reader.chunkSpans, func(other chain.Range) bool { return other == span }), span)
	if oldest := reader.chunkSpans[0]; len(reader.chunkSpans) > chunkCacheCapacity {
		reader.forgetChunks(func(other chain.Range) bool { return other == oldest })
	}
	return getCached(reader, &reader.chunks, span)
}

// ListValues implements directory.Storage.
func (database *Database) ListValues() []directory.Change { return database.values.listValues() }

// GetIndexExtent implements directory.Storage.
func (database *Database) GetIndexExtent() directory.IndexExtent {
	return *database.index.extent.Load()
}
