package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strconv"
)

// Retention writes a key file, the archive and the manifest before it deletes anything. The reserve
// is a file that holds the disk space for those writes.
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
	if isDiskFull(err) {
		if !log.isRemovalDue() {
			return err
		}
		log.reserveMutex.Lock()
		defer log.reserveMutex.Unlock()
		log.isUsingReserve = true
		err = errors.Join(log.releaseReserve(), log.maintain())
		log.isUsingReserve = false
	}
	log.growReserve() // Also after an error, or commits would take the space that the next attempt needs.
	return err
}

func (log *diskLog) getSparePath(index int) string {
	return log.getPath(reserveName + "." + strconv.Itoa(index))
}

func (log *diskLog) releaseReserve() error {
	err := removeIfExists(log.files, log.getPath(reserveName))
	for index := range spareFileCount {
		err = cmp.Or(err, removeIfExists(log.files, log.getSparePath(index)))
	}
	log.reserveSize, log.spareCount = 0, 0
	return err
}

func (log *diskLog) isRemovalDue() bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.getRetainedStartLocked(log.progress.getStorable()) > log.saved.Start
}

// getRequiredReserveSize returns 0 without retention. An empty log has a reserve too, because one commit can fill the disk.
func (log *diskLog) getRequiredReserveSize(archiveSize int64) int64 {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.options.RetentionAge == 0 && log.options.RetentionSize == 0 {
		return 0
	}
	size := int(log.root.getSyncedEnd()-log.root.IndexedEnd)*keyEntrySize +
		len(log.recentKeys)*keyFileOverhead + manifestCopyCount*(len(log.root.keyFiles)*binary.Size(keyFileInfo{})+
		estimateProgressSize(log.progress.getStorable())+len(log.root.segments)*binary.Size(segment{}))
	// A damaged key file is rewritten before the removal, too.
	rewriteSize := 0
	for _, info := range log.root.keyFiles {
		rewriteSize = max(rewriteSize, info.getBlockCount()*(keyBlockSize+8)+keyFileOverhead)
	}
	size += rewriteSize + int(archiveSize)
	return int64(size/reserveStepSize+2) * reserveStepSize
}

// getArchiveReserveSize covers a copy of the last chunk and the log's amendments. One part in
// retentionGranularity of the log is added for the amendments that are not counted yet.
func (log *diskLog) getArchiveReserveSize() int64 {
	log.archive.mutex.Lock()
	size := log.archive.chunkSize
	log.archive.mutex.Unlock()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, listed := range log.root.segments {
		size += listed.AmendmentSize + listed.Size/retentionGranularity
	}
	return min(size, maxArchiveReserveSize)
}

// growReserve ignores a failure, since commits report a full disk and the next call tries again.
func (log *diskLog) growReserve() {
	if size := log.getRequiredReserveSize(log.getArchiveReserveSize()); size > log.reserveSize {
		log.reserveSize += log.extendReserve(size - log.reserveSize)
	}
	for ; log.reserveSize > 0 && log.spareCount < spareFileCount; log.spareCount++ {
		opened, err := log.files.openFile(log.getSparePath(log.spareCount), os.O_WRONLY|os.O_CREATE, fileMode)
		if err != nil {
			return
		}
		closeQuietly(opened)
	}
}

func (log *diskLog) extendReserve(addedSize int64) (writtenSize int64) {
	opened, err := log.files.openFile(log.getPath(reserveName), os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return 0
	}
	defer closeQuietly(opened)
	// Random bytes take space on a file system that compresses, too.
	writtenSize, _ = io.CopyN(io.NewOffsetWriter(opened, log.reserveSize), rand.Reader, addedSize)
	return writtenSize
}
