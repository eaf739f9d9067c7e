package store

import (
	"fmt"
	"path/filepath"
	"slices"
	"sort"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Retention renames a segment's index instead of deleting it, so that the node can tell a returning
// neighbor which messages it has removed. The manifest does not list these files. If one is missing or
// damaged, that neighbor records a gap that may be needless.

const (
	removedSuffix     = ".removed"
	removedNameFormat = "%016x-%08x-%08x-%016x" + removedSuffix
	// The files take at most one part in retentionGranularity of RetentionSize, and at most maxRemovedSize.
	maxRemovedSize           = 256 << 20
	maxRemovedFileCount      = 1024
	removedPageCacheCapacity = 8
	// minFileDiskSize is what the smallest file takes on most file systems.
	minFileDiskSize = 4096
)

// removedSegment has only First, Count, Seed and LastAppendTime of its segment.
type removedSegment struct {
	segment
	// previousAppendTime is that of the entry before First, or 0.
	previousAppendTime clock.Network
}

func (removed removedSegment) getRemovedName() string {
	return fmt.Sprintf(removedNameFormat, uint64(removed.First), removed.Count, removed.Seed, int64(removed.previousAppendTime))
}

// removedIndexes are the indexes of the latest removed segments.
type removedIndexes struct {
	// segments are consecutive, and end at the log's Start. diskLog.mutex guards the slice.
	segments []removedSegment
	pages    readCache[removedQuery, *inbox.RemovedPage]
}

// removedQuery has the arguments of ListRemoved, and the log's Start at its call.
type removedQuery struct {
	from       clock.Network
	first, end inbox.Position
	maxCount   int
}

func (log *diskLog) ListRemoved(from clock.Network, first inbox.Position, maxCount int) (*inbox.RemovedPage, error) {
	return log.removed.pages.get(removedQuery{from, first, log.Start(), maxCount})
}

// loadRemovedSegments finds the files that lead up to the log's Start.
func (log *diskLog) loadRemovedSegments() error {
	names, err := log.files.listDirectory(log.directory)
	slices.Sort(names)
	end, lastAppendTime := log.root.Start, log.root.RemovedUntil
	for _, name := range slices.Backward(names) {
		found := removedSegment{segment: segment{LastAppendTime: lastAppendTime}}
		_, parseErr := fmt.Sscanf(name, removedNameFormat, &found.First, &found.Count, &found.Seed, &found.previousAppendTime)
		if parseErr == nil && found.getEnd() == end && found.First < end {
			log.removed.segments = slices.Insert(log.removed.segments, 0, found)
			end, lastAppendTime = found.First, found.previousAppendTime
		}
	}
	return err
}

// keepRemovedIndexes renames the indexes among names that are within the limits, and deletes the
// renamed ones that no longer are.
func (log *diskLog) keepRemovedIndexes(names []string) {
	isKept := map[string]bool{}
	for _, removed := range log.trimRemovedSegments() {
		if isKept[removed.getRemovedName()] = true; slices.Contains(names, removed.getName(indexSuffix)) {
			// After a failure, deleteGarbage deletes the index.
			_ = log.files.rename(log.getPath(removed.getName(indexSuffix)), log.getPath(removed.getRemovedName()))
		}
	}
	for _, name := range names {
		if filepath.Ext(name) == removedSuffix && !isKept[name] {
			_ = log.files.remove(log.getPath(name)) // The next removal repeats it.
		}
	}
}

// trimRemovedSegments applies the limits, and returns the remaining segments. A full disk leaves none.
func (log *diskLog) trimRemovedSegments() []removedSegment {
	freeSize := int64(maxRemovedSize)
	if log.isUsingReserve {
		freeSize = 0
	} else if log.options.RetentionSize > 0 {
		freeSize = min(freeSize, log.options.RetentionSize/retentionGranularity)
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	segments, keptCount := log.removed.segments, 0
	for _, removed := range slices.Backward(segments) {
		freeSize -= max(removed.getIndexOffset(removed.getEnd()), minFileDiskSize)
		if freeSize < 0 || keptCount == maxRemovedFileCount || removed.LastAppendTime < log.root.FirstIndexedHour.Start() {
			break
		}
		keptCount++
	}
	log.removed.segments = segments[len(segments)-keptCount:]
	return log.removed.segments
}

// readRemovedPage returns nil after any failure, because the neighbor can do without the page.
func (log *diskLog) readRemovedPage(query removedQuery) (*inbox.RemovedPage, error) {
	log.mutex.Lock()
	segments := log.removed.segments
	unlistedEnd, unlistedUntil := log.root.Start, log.root.RemovedUntil
	log.mutex.Unlock()
	if len(segments) > 0 {
		unlistedEnd, unlistedUntil = segments[0].First, segments[0].previousAppendTime
	}
	if query.first < unlistedEnd && query.from <= unlistedUntil {
		return nil, nil
	}
	page := &inbox.RemovedPage{First: query.end}
	for _, removed := range segments {
		first, end := max(removed.First, query.first), min(removed.getEnd(), query.end)
		if first >= end || removed.LastAppendTime < query.from || len(page.Fingerprints) == query.maxCount {
			continue
		}
		if page.Fingerprints == nil {
			first += inbox.Position(sort.Search(int(end-first), func(offset int) bool {
				entries := log.readRemovedIndex(removed, first+inbox.Position(offset), 1)
				return entries == nil || entries[0].appendTime >= query.from
			}))
			page.First = first
		}
		entries := log.readRemovedIndex(removed, first, min(int(end-first), query.maxCount-len(page.Fingerprints)))
		if len(entries) == 0 {
			return nil, nil
		}
		for _, entry := range entries {
			if entry.kind == kindGap {
				entry.fingerprint = message.Fingerprint{}
			}
			page.Fingerprints = append(page.Fingerprints, entry.fingerprint)
		}
	}
	return page, nil
}

// readRemovedIndex returns count entries from first on, or nil unless all are intact.
func (log *diskLog) readRemovedIndex(removed removedSegment, first inbox.Position, count int) []indexEntry {
	// In this order, a concurrent rename cannot hide the file.
	for _, name := range [...]string{removed.getName(indexSuffix), removed.getRemovedName()} {
		entries, err := log.readIndexFile(name, removed.segment, first, count)
		if err == nil && !slices.ContainsFunc(entries, isUnknown) && !slices.ContainsFunc(entries, isLost) {
			return entries
		}
	}
	return nil
}
