package api

import (
	"slices"
	"sync"

	"treecast/internal/core/recent"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/query"
)

// entryBatch is up to batchEntryCount consecutive entries. It is immutable.
type entryBatch struct {
	entries    []inboxlog.Entry
	nextCursor string
	// getDocuments returns a document for each entry, or nil for a gap.
	getDocuments func() []*query.Document
}

func readBatch(log LogReader, after string) (entryBatch, error) {
	entries, nextCursor, err := log.ReadEntries(after, batchEntryCount)
	return entryBatch{entries, nextCursor, sync.OnceValue(func() []*query.Document {
		documents := make([]*query.Document, len(entries))
		for index, entry := range entries {
			if entry.Gap == nil {
				documents[index] = query.NewDocument(entry.GetPayload())
				documents[index].DeskName = entry.GetDeskName()
			}
		}
		return documents
	})}, err
}

// batchCacheCapacity covers a commit of several batches, and streams that are a little late.
const batchCacheCapacity = 4

// batchCache lets the streams at the end of the log, which all have the same cursor, read and fold each delivery once.
type batchCache struct {
	mutex         sync.Mutex
	batchByCursor recent.Map[string, entryBatch]
}

func (cache *batchCache) readBatch(log LogReader, after string) (entryBatch, error) {
	cache.mutex.Lock()
	batch, isCached := cache.batchByCursor.Get(after)
	cache.mutex.Unlock()
	if isCached {
		return batch, nil
	}
	batch, err := readBatch(log, after)
	// An annotation changes with later entries or rosters, and a gap can end.
	if len(batch.entries) > 0 && !slices.ContainsFunc(batch.entries, func(entry inboxlog.Entry) bool { return entry.Annotation != nil || entry.Gap != nil }) {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.batchByCursor.Capacity = batchCacheCapacity
		cache.batchByCursor.Set(after, batch)
	}
	return batch, err
}
