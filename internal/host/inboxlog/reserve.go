package inboxlog

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strconv"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// Retention writes a key file, the archive and the manifest before it deletes anything. The reserve
// is a file that holds the disk space for those writes. Invariant: it has grown for an entry before that is committed.
const (
	reserveName = "reserve"
	// reserveStepSize is the least surplus of the reserve, and the unit in which it grows.
	reserveStepSize = 64 << 10
	// keyFileOverhead covers the header, a partial block, the fence pointers and the parity.
	keyFileOverhead = 4 * keyBlockSize
	// spareFileCount empty files hold the inodes for those writes.
	spareFileCount = 7
	// maxArchiveReserveSize holds a whole new archive.
	maxArchiveReserveSize = 20 << 20
)

// maintainWithReserve is maintain, repeated with the reserve's space if a full disk blocks retention.
func (log *diskLog) maintainWithReserve() error {
	err := log.maintain()
	if diskio.IsDiskFull(err) {
		if !log.isRemovalDue() {
			return err
		}
		log.reserveMutex.Lock()
		defer log.reserveMutex.Unlock()
		log.isUsingReserve = true
		err = errors.Join(log.releaseReserve(), log.maintain())
		log.isUsingReserve = false
	}
	log.growReserve() // Also after an error, or checkpoints would take the space that the next attempt needs.
	return err
}

func (log *diskLog) getSparePath(index int) string {
	return log.getPath(reserveName + "." + strconv.Itoa(index))
}

func (log *diskLog) releaseReserve() error {
	log.reserveFileMutex.Lock()
	defer log.reserveFileMutex.Unlock()
	err := diskio.RemoveIfExists(log.files, log.getPath(reserveName))
	for index := range spareFileCount {
		err = cmp.Or(err, diskio.RemoveIfExists(log.files, log.getSparePath(index)))
	}
	log.reserveSize, log.spareCount = 0, 0
	return err
}

func (log *diskLog) isRemovalDue() bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.getRetainedStartLocked(log.progress.getStorable()) > log.saved.Start
}

// getRequiredReserveSize returns the size for the log with the unsynced entries of batch, or 0 without retention.
func (log *diskLog) getRequiredReserveSize(batch []logEntry) int64 {
	archiveSize := log.getArchiveReserveSize(batch)
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.options.RetentionAge == 0 && log.options.RetentionSize == 0 {
		return 0
	}
	// The entries after the storable Progress can become its early keys.
	end, progress := log.root.getSyncedEnd()+inbox.Position(len(batch)), log.progress.getStorable()
	manifestSize := manifestCopyCount * (len(log.root.keyFiles)*binary.Size(keyFileInfo{}) + len(log.root.segments)*binary.Size(segment{}) +
		estimateProgressSize(progress) + int(min(end-min(progress.LogEnd, end), inbox.MaxEarlyKeyCount))*binary.Size(inbox.EarlyKey{}))
	// The manifest first grows to that size, and is then replaced again.
	size := int(end-log.root.IndexedEnd)*keyEntrySize + len(log.recentKeys)*keyFileOverhead + 2*manifestSize
	// A damaged key file is rewritten before the removal, too.
	rewriteSize := 0
	for _, info := range log.root.keyFiles {
		rewriteSize = max(rewriteSize, info.getBlockCount()*(keyBlockSize+8)+keyFileOverhead)
	}
	size += rewriteSize + int(archiveSize)
	return int64(size/reserveStepSize+2) * reserveStepSize
}

// getArchiveReserveSize covers a copy of the last chunk and the amendments of the log and of batch. One part in
// retentionGranularity of the segments before uncountedEnd is added.
func (log *diskLog) getArchiveReserveSize(batch []logEntry) int64 {
	log.archive.mutex.Lock()
	size := log.archive.chunkSize
	log.archive.mutex.Unlock()
	for _, entry := range batch {
		size += entry.getAmendmentSize()
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, listed := range log.root.segments {
		if size += listed.AmendmentSize; listed.First < log.uncountedEnd {
			size += listed.Size / retentionGranularity
		}
	}
	return min(size, maxArchiveReserveSize)
}

// findUncountedEnd returns the end of the segments of version 1, whose AmendmentSize an earlier release may have left at 0.
func (log *diskLog) findUncountedEnd() inbox.Position {
	expected := diskformat.AppendHeader(nil, segmentFormat)
	for _, listed := range log.root.segments {
		header := make([]byte, len(expected))
		if diskio.ReadRange(log.files.FileSystem, log.getPath(listed.getName(segmentSuffix)), 0, header) == nil && bytes.Equal(header, expected) {
			return listed.First
		}
	}
	return log.root.getSyncedEnd()
}

// measureAmendments returns the part of segment.AmendmentSize for entries, which recovery has found after the manifest's
// count. It includes the records that it cannot read, since they may become readable again.
func (log *diskLog) measureAmendments(listed segment, entries []indexEntry) (amendmentSize int64) {
	buffer := make([]byte, ioBufferSize)
	var windowStart, windowEnd int64
	for _, entry := range entries {
		if offset := int64(entry.offset); offset < windowStart || entry.getEndOffset() > windowEnd {
			windowStart, windowEnd = offset, offset+ioBufferSize
			_ = diskio.ReadRange(log.files, log.getPath(listed.getName(segmentSuffix)), offset, buffer) // An unread record fails its checksum.
		}
		if stored, size := decodeRecord(log.options.Network, buffer[int64(entry.offset)-windowStart:][:entry.size], listed.Seed); size == 0 {
			amendmentSize += int64(entry.size)
		} else {
			amendmentSize += stored.getAmendmentSize()
		}
	}
	return amendmentSize
}

// isReserveShort holds after an upgrade on a full disk, for example.
func (log *diskLog) isReserveShort() bool {
	size := log.getRequiredReserveSize(nil)
	log.reserveFileMutex.Lock()
	defer log.reserveFileMutex.Unlock()
	return log.reserveSize < size
}

// growReserve ignores a failure, since commits report a full disk and the next call tries again.
func (log *diskLog) growReserve() {
	size := log.getRequiredReserveSize(nil)
	log.reserveFileMutex.Lock()
	defer log.reserveFileMutex.Unlock()
	_ = log.extendReserve(size)
	for ; log.reserveSize > 0 && log.spareCount < spareFileCount; log.spareCount++ {
		opened, err := log.files.OpenFile(log.getSparePath(log.spareCount), os.O_WRONLY|os.O_CREATE, diskio.FileMode)
		if err != nil {
			return
		}
		diskio.CloseQuietly(opened)
	}
}

// writeReservedBatch is writeBatch after the reserve has grown for batch. On a full disk it returns that growth, so that a smaller batch can fit.
func (log *diskLog) writeReservedBatch(batch []logEntry, noted []*chain.Checkpoint) (count int, err error) {
	presentSize, size := log.getRequiredReserveSize(nil), log.getRequiredReserveSize(batch)
	log.reserveFileMutex.Lock()
	keptSize := max(log.reserveSize, presentSize)
	err = log.extendReserve(size)
	log.reserveFileMutex.Unlock()
	if !diskio.IsDiskFull(err) { // Any other failure of the reserve stops no commit.
		count, err = log.writeBatch(batch, noted)
	}
	if diskio.IsDiskFull(err) {
		log.shrinkReserve(keptSize)
	}
	return count, err
}

// extendReserve grows the reserve as far toward size as it can. reserveFileMutex must be held.
func (log *diskLog) extendReserve(size int64) error {
	if size <= log.reserveSize {
		return nil
	}
	opened, err := log.files.OpenFile(log.getPath(reserveName), os.O_WRONLY|os.O_CREATE, diskio.FileMode)
	if err != nil {
		return err
	}
	defer diskio.CloseQuietly(opened)
	// Random bytes take space on a file system that compresses, too.
	writtenSize, err := io.CopyN(io.NewOffsetWriter(opened, log.reserveSize), rand.Reader, size-log.reserveSize)
	log.reserveSize += writtenSize
	return err
}

// shrinkReserve ignores a failure, which only leaves less room for the log.
func (log *diskLog) shrinkReserve(size int64) {
	log.reserveFileMutex.Lock()
	defer log.reserveFileMutex.Unlock()
	if size >= log.reserveSize {
		return
	}
	if opened, err := log.files.OpenFile(log.getPath(reserveName), os.O_WRONLY, 0); err == nil {
		defer diskio.CloseQuietly(opened)
		if opened.Truncate(size) == nil {
			log.reserveSize = size
		}
	}
}
