package inboxlog

import (
	"errors"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// The core's reads. They run under the driver's mutex, so they do no I/O themselves:
// what is not in memory comes from a readCache.

// The entries of one read, and the least number of results that each cache holds.
// Together the caches take about 2 MiB, and at most 16 MiB.
const (
	summaryBlockCount       = 256
	summaryCacheCapacity    = 8
	recordBlockCount        = 16
	recordCacheCapacity     = 8
	lookupCacheCapacity     = 1024
	checkpointCacheCapacity = 32
)

// block is consecutive synced positions of one segment.
type block struct {
	first inbox.Position
	count int
}

// lookup is the result of Find.
type lookup struct {
	position inbox.Position
	isLogged bool
}

// latestKeys is a direct-mapped cache of the last appends. Each neighbor offers each message, and a
// lookup in the large table of recent keys misses the processor's cache several times (journal/node-cost.md).
type latestKeys [2048]latestKey

type latestKey struct {
	key message.Key
	// end is the entry's position plus 1, or 0.
	end inbox.Position
}

func (table *latestKeys) getSlot(key message.Key) *latestKey {
	return &table[uint64(key.Short)%uint64(len(table))]
}

func (log *diskLog) startReadCaches() {
	log.lookups.start(log, lookupCacheCapacity, lookupCacheCapacity/2, log.searchKeyFiles)
	log.offerLookups.start(log, lookupCacheCapacity, lookupCacheCapacity/2, log.searchKeyFiles)
	log.summaries.start(log, summaryCacheCapacity, summaryCacheCapacity/2, newBlockReader(log, log.readAvailableIndex))
	log.checkpoints.reads.start(log, checkpointCacheCapacity, checkpointCacheCapacity/2, log.readStoredCheckpoint)
	log.records.start(log, recordCacheCapacity, recordCacheCapacity/2, newBlockReader(log, log.readRecords))
}

func newBlockReader[Item any](log *diskLog, read func(segment, inbox.Position, int) ([]Item, error)) func(block) ([]Item, error) {
	return func(requested block) ([]Item, error) {
		located := log.locateSpan(requested.first, 1)
		if located.isRemoved {
			return nil, errRemoved
		}
		return read(located.segment, requested.first, requested.count)
	}
}

// getFromBlock returns the items from position to the end of its block in listed.
func getFromBlock[Item any](cache *readCache[block, []Item], listed segment, position, blockCount inbox.Position) ([]Item, error) {
	aligned := position - position%blockCount
	first, end := max(aligned, listed.First), min(aligned+blockCount, listed.getEnd())
	items, err := cache.Get(block{first, int(end - first)})
	switch {
	case errors.Is(err, errRemoved):
		return make([]Item, end-position), nil
	case err != nil:
		return nil, err
	}
	return items[position-first:], nil
}

func (log *diskLog) Find(key message.Key) (inbox.Position, bool, error) {
	return log.findKey(&log.lookups, key)
}

func (log *diskLog) FindOffered(key message.Key) (inbox.Position, bool, error) {
	return log.findKey(&log.offerLookups, key)
}

func (log *diskLog) findKey(cache *readCache[message.Key, lookup], key message.Key) (inbox.Position, bool, error) {
	if latest := log.latestKeys.getSlot(key); latest.key == key && latest.end > 0 {
		return latest.end - 1, true, nil
	}
	found, candidates := log.findRecentKey(key)
	needsRead := false
	for _, candidate := range candidates {
		candidate.lookupCount.Add(1)
		needsRead = needsRead || candidate.mayContain(key.Short)
	}
	if !needsRead {
		return found.position, found.isLogged, nil
	}
	found, err := cache.Get(key)
	return found.position, found.isLogged, err
}

func (log *diskLog) ReadMessage(position inbox.Position) (*message.Message, error) {
	entry, err := log.readEntry(position)
	return entry.message, err
}

func (log *diskLog) ReadAppendTime(position inbox.Position) (clock.Network, error) {
	if entry, err := log.readEntry(position); entry.getKind() != kindUnknown || err != nil {
		return entry.appendTime, err
	}
	located := log.locateSpan(position, 1)
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return max(located.segment.LastAppendTime, log.root.RemovedUntil), nil
}

// readEntry returns the zero logEntry if position is removed, damaged or past End.
func (log *diskLog) readEntry(position inbox.Position) (logEntry, error) {
	located := log.locateSpan(position, 1)
	switch {
	case located.count == 0 || located.isRemoved:
		return logEntry{}, nil
	case located.tail != nil:
		return located.tail[0], nil
	}
	entries, err := getFromBlock(&log.records, located.segment, position, recordBlockCount)
	if err != nil {
		return logEntry{}, err
	}
	return entries[0], nil
}

func (log *diskLog) ReadFingerprints(first inbox.Position, fingerprints []message.Fingerprint) (int, error) {
	count := 0
	for count < len(fingerprints) {
		position, remaining := first+inbox.Position(count), fingerprints[count:]
		if tailCount, isInTail := log.copyTailFingerprints(position, remaining); isInTail {
			return count + tailCount, nil
		}
		located := log.locateSpan(position, len(remaining))
		if located.isRemoved {
			clear(remaining[:located.count])
			count += located.count
			continue
		}
		summaries, err := getFromBlock(&log.summaries, located.segment, position, summaryBlockCount)
		if err != nil {
			return count, err
		}
		for i, summary := range summaries[:min(len(summaries), len(remaining))] {
			if remaining[i] = summary.fingerprint; summary.kind == kindGap {
				remaining[i] = message.Fingerprint{}
			}
			count++
		}
	}
	return count, nil
}

// copyTailFingerprints is ReadFingerprints for a position that is in memory or past the end.
func (log *diskLog) copyTailFingerprints(first inbox.Position, fingerprints []message.Fingerprint) (count int, isInTail bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if first < log.tailFirst {
		return 0, false
	}
	entries := log.tail[min(first, log.getEndLocked())-log.tailFirst:]
	count = min(len(entries), len(fingerprints))
	for i, entry := range entries[:count] {
		fingerprints[i] = entry.getFingerprint()
	}
	return count, true
}
