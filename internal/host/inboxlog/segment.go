package inboxlog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	segmentSuffix = ".segment"
	indexSuffix   = ".index"

	segmentHeaderSize    = int64(diskformat.HeaderSize) + 4
	maxSegmentSize       = 64 << 20
	maxSegmentEntryCount = 1 << 15
	// ioBufferSize bounds one read or write of records.
	ioBufferSize = 1 << 20
)

// segment describes the synced part of a file of records and of its index file.
type segment struct {
	First inbox.Position
	Count uint32
	// Seed is the random seed of both files' checksums. No peer knows it, so a
	// payload cannot pass for a record.
	Seed uint32
	// Size is the offset after the last record.
	Size           int64
	LastAppendTime clock.Network
	// AmendmentSize is the least size of the records that claim to be amendments. Earlier releases stored 0.
	AmendmentSize int64
}

func (listed segment) getEnd() inbox.Position { return listed.First + inbox.Position(listed.Count) }

func (listed segment) getName(suffix string) string {
	return fmt.Sprintf("%016x%s", uint64(listed.First), suffix)
}

func (listed segment) getIndexOffset(position inbox.Position) int64 {
	return int64(diskformat.HeaderSize) + int64(position-listed.First)*indexEntrySize
}

func (listed segment) getDiskSize() int64 {
	return listed.Size + listed.getIndexOffset(listed.getEnd())
}

// writeIndex stores the entries of the positions from first on.
func (listed segment) writeIndex(index diskio.File, first inbox.Position, entries []indexEntry) error {
	output, offset := make([]byte, 0, diskformat.HeaderSize+len(entries)*indexEntrySize), listed.getIndexOffset(first)
	if first == listed.First {
		output, offset = diskformat.AppendHeader(output, indexFormat), 0
	}
	for i, entry := range entries {
		output = entry.appendTo(output, listed.Seed+uint32(first)+uint32(i))
	}
	_, err := index.WriteAt(output, offset)
	return err
}

func (log *diskLog) getPath(name string) string { return filepath.Join(log.directory, name) }

// readRawIndex returns count entries from first on, invalid ones as kindUnknown.
// It also returns them with an diskio.ErrBadPage.
func (log *diskLog) readRawIndex(listed segment, first inbox.Position, count int) ([]indexEntry, error) {
	data := make([]byte, count*indexEntrySize)
	err := diskio.ReadRange(log.files, log.getPath(listed.getName(indexSuffix)), listed.getIndexOffset(first), data)
	if err != nil && !diskio.IsBadPage(err) {
		return nil, err
	}
	entries := make([]indexEntry, count)
	for i := range entries {
		entries[i] = decodeIndexEntry((*[indexEntrySize]byte)(data[i*indexEntrySize:]), listed.Seed+uint32(first)+uint32(i))
	}
	return entries, err
}

func isUnknown(entry indexEntry) bool { return entry.kind == kindUnknown }

// errRemoved: retention removed a segment while it was being read.
var errRemoved = errors.New("the segment was removed")

func isLost(entry indexEntry) bool { return entry.kind == kindLost }

func isMissing(entry indexEntry) bool { return isUnknown(entry) || isLost(entry) }

// readIndex is readRawIndex, but rebuilds a damaged index from the records. With an
// diskio.ErrBadPage, it returns as kindLost the entries that may only be unreadable for now.
func (log *diskLog) readIndex(listed segment, first inbox.Position, count int) ([]indexEntry, error) {
	entries, err := log.readRawIndex(listed, first, count)
	if err != nil && !diskio.IsBadPage(err) {
		return nil, err
	}
	// Earlier releases stored kindLost for intact records too, so it is checked once per start.
	_, isScanned := log.scannedSegments.Load(listed.First)
	if !slices.ContainsFunc(entries, isUnknown) && (isScanned || !slices.ContainsFunc(entries, isLost)) {
		return entries, nil
	}
	if entries, err = log.rebuildIndex(listed); entries == nil {
		return nil, err
	}
	if entries = entries[first-listed.First:][:count]; !slices.ContainsFunc(entries, isLost) {
		return entries, nil
	}
	return entries, err
}

// readAvailableIndex is readIndex for readers, which skip the entries of bad pages.
func (log *diskLog) readAvailableIndex(listed segment, first inbox.Position, count int) ([]indexEntry, error) {
	entries, err := log.readIndex(listed, first, count)
	if diskio.IsBadPage(err) {
		return entries, nil
	}
	return entries, err
}

// rebuildIndex returns all entries of a segment, and stores them unless it returns an diskio.ErrBadPage too.
func (log *diskLog) rebuildIndex(listed segment) ([]indexEntry, error) {
	entries, indexErr := log.readRawIndex(listed, listed.First, int(listed.Count))
	if indexErr != nil && !diskio.IsBadPage(indexErr) {
		return nil, indexErr
	}
	_, scanErr := log.scanRecords(listed, entries)
	if scanErr != nil && !diskio.IsBadPage(scanErr) {
		return nil, scanErr
	}
	if listed.First < log.Start() {
		return nil, errRemoved
	}
	log.markLostEntries(listed, entries)
	if pageErr := cmp.Or(scanErr, indexErr); pageErr != nil && slices.ContainsFunc(entries, isLost) {
		return entries, pageErr
	}
	// The result is right even if it cannot be stored; the next read repeats the scan.
	err := log.rewriteIndex(listed, entries)
	if err == nil {
		log.scannedSegments.Store(listed.First, struct{}{})
	}
	log.options.Logger.Warn("rebuilt a damaged inbox index", "file", listed.getName(indexSuffix), "write_error", err)
	return entries, nil
}

func (log *diskLog) rewriteIndex(listed segment, entries []indexEntry) error {
	index, err := log.files.OpenFile(log.getPath(listed.getName(indexSuffix)), os.O_WRONLY|os.O_CREATE, diskio.FileMode)
	if err != nil {
		return err
	}
	return errors.Join(listed.writeIndex(index, listed.First, entries), index.SyncData(), index.Close())
}

// scanRecords fills the unknown and the lost ones of a segment's entries from its records and notes,
// searching past invalid bytes. It returns the highest syncedEnd of any record, and an
// diskio.ErrBadPage if it has searched past one.
func (log *diskLog) scanRecords(listed segment, entries []indexEntry) (inbox.Position, error) {
	path := log.getPath(listed.getName(segmentSuffix))
	fileSize, err := diskio.GetFileSize(log.files, path)
	var pageErr error
	if diskio.IsBadPage(err) {
		pageErr = err
	} else if err != nil && !diskio.IsDamage(err) {
		return 0, err
	}
	offset := segmentHeaderSize
	for _, entry := range entries {
		if isMissing(entry) {
			break
		}
		offset = entry.getEndOffset()
	}
	syncedEnd := listed.First
	buffer := make([]byte, min(ioBufferSize, max(fileSize-offset, 0)))
	var window []byte
	for offset < fileSize {
		if len(window) < int(min(int64(maxNoteSize), fileSize-offset)) {
			window = buffer[:min(int64(len(buffer)), fileSize-offset)]
			if err := diskio.ReadRange(log.files, path, offset, window); diskio.IsBadPage(err) {
				pageErr = err
			} else if err != nil {
				return 0, err
			}
		}
		stored, size := decodeRecord(log.options.Network, window, listed.Seed)
		if i := stored.position - listed.First; size > 0 && i < inbox.Position(len(entries)) {
			if isMissing(entries[i]) { // A failed commit may have left a second copy.
				entries[i] = newIndexEntry(stored.logEntry, offset, size)
			}
			syncedEnd = max(syncedEnd, stored.syncedEnd)
		} else if found, noteSize := decodeNote(window, listed.Seed); noteSize > 0 {
			found.copyIndexEntries(listed, entries)
			size, syncedEnd = noteSize, max(syncedEnd, getRecordSyncedEnd(window))
		}
		size = max(size, 1)
		window, offset = window[size:], offset+int64(size)
	}
	return syncedEnd, pageErr
}

// markLostEntries turns a segment's unknown entries into kindLost, keeping
// offsets and append times in order.
func (log *diskLog) markLostEntries(listed segment, entries []indexEntry) {
	previous, lostCount := indexEntry{offset: uint32(segmentHeaderSize)}, 0
	for i := range entries {
		if isUnknown(entries[i]) {
			entries[i] = indexEntry{kind: kindLost, offset: uint32(previous.getEndOffset()), appendTime: previous.appendTime}
			lostCount++
		}
		previous = entries[i]
	}
	if lostCount > 0 {
		log.options.Logger.Error("inbox entries are damaged or unreadable in both the segment and its index",
			"file", listed.getName(segmentSuffix), "entry_count", lostCount)
	}
}

// readRecords returns count entries from first on, with one read of the index
// and one of the segment. An unreadable entry is the zero logEntry.
func (log *diskLog) readRecords(listed segment, first inbox.Position, count int) ([]logEntry, error) {
	index, err := log.readAvailableIndex(listed, first, count)
	if err != nil {
		return nil, err
	}
	start, end := int64(index[0].offset), int64(0)
	for _, entry := range index {
		start, end = min(start, int64(entry.offset)), max(end, entry.getEndOffset())
	}
	data := make([]byte, end-start)
	if err := diskio.ReadRange(log.files, log.getPath(listed.getName(segmentSuffix)), start, data); err != nil && !diskio.IsBadPage(err) {
		return nil, err
	}
	entries, unreadableCount := make([]logEntry, count), 0
	for i, entry := range index {
		stored, size := decodeRecord(log.options.Network, data[int64(entry.offset)-start:][:entry.size], listed.Seed)
		if size > 0 && stored.position == first+inbox.Position(i) {
			entries[i] = stored.logEntry
		} else {
			unreadableCount++
		}
	}
	if unreadableCount > 0 {
		if listed.First < log.Start() {
			return nil, errRemoved
		}
		if log.lastReportedSegment.Swap(uint64(listed.First)+1) != uint64(listed.First)+1 {
			log.options.Logger.Error("inbox entries are unreadable; readers get a gap for each", "file", listed.getName(segmentSuffix))
		}
	}
	return entries, nil
}
