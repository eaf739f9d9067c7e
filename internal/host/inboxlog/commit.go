package inboxlog

import (
	"errors"
	"fmt"
	"os"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	// largeBatchSize of unsynced entries starts a commit before the commit
	// interval has passed, which bounds memory while the node catches up. It exceeds a round at the peak.
	largeBatchSize = 3 * ioBufferSize / 2
	// indexSyncDelay is the time after a commit at which the index is synced, unless a later commit's notes have taken its place.
	// With the commit interval, it is thus durable within 1 s of an append.
	indexSyncDelay = 750 * time.Millisecond
	// trimDelay after a commit, its preallocated space is freed. It exceeds a round, because each brings the next commit.
	trimDelay = 2 * time.Second
	// retryInterval is the pause after a failed write.
	retryInterval = time.Second
	// commitTimeout is the time after which a commit that has synced nothing counts as failing.
	commitTimeout = 5 * time.Second
)

var errCommitTimeout = fmt.Errorf("write the inbox: the disk has not completed a write for %v", commitTimeout)

// runCommits commits at once after a quiet period, and otherwise once per interval or as ScheduleSync says.
func (log *diskLog) runCommits() {
	trimSignal := make(signal, 1)
	trimTimer := log.options.NewTimer(trimSignal.send)
	defer log.indexTimer.Stop()
	defer trimTimer.Stop()
	for {
		select {
		case <-log.stopped:
			return
		case <-log.indexSignal:
			log.finishCommits((*segmentWriter).syncIndex)
			continue
		case <-trimSignal:
			log.finishCommits((*segmentWriter).trim)
			continue
		case <-log.commitSignal:
		}
		previousEnd := log.SyncedEnd()
		err := log.commit()
		if err == nil && log.SyncedEnd() == previousEnd { // It has only passed on a request to sync checkpoints.
			log.ScheduleSync(0)
			continue
		}
		trimTimer.Reset(trimDelay)
		log.indexTimer.Reset(indexSyncDelay)
		if log.indexSignal.discard(); err != nil {
			select {
			case <-log.stopped:
				return
			case <-time.After(retryInterval):
				log.commitSignal.send()
			}
		}
	}
}

// ScheduleSync implements inbox.Log.
func (log *diskLog) ScheduleSync(delay time.Duration) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.nextCommitTime = time.Now().Add(delay); log.isCommitRequested {
		log.requestCommitLocked()
	}
}

// requestCommitLocked wakes the commit goroutine only at nextCommitTime.
func (log *diskLog) requestCommitLocked() {
	log.isCommitRequested = true
	log.commitTimer.Reset(time.Until(log.nextCommitTime))
}

// finishCommits counts as a commit, because the next one waits for it.
func (log *diskLog) finishCommits(finish func(*segmentWriter)) {
	log.restartCommitTimeout()
	log.writerMutex.Lock()
	defer log.writerMutex.Unlock()
	if log.writer != nil {
		finish(log.writer)
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.commitStartTime = time.Time{}
}

// commit makes every entry durable that was appended before the call.
func (log *diskLog) commit() error {
	log.restartCommitTimeout()
	log.reserveMutex.Lock()
	defer log.reserveMutex.Unlock()
	log.writerMutex.Lock()
	defer log.writerMutex.Unlock()

	log.mutex.Lock()
	batch := log.getUnsyncedLocked()
	log.nextCommitTime, log.isCommitRequested = time.Now().Add(log.options.CommitInterval), false
	log.commitTimer.Stop()
	log.commitSignal.discard()
	log.mutex.Unlock()

	requested, noted := log.checkpoints.takeRequest()
	var err error
	for maxCount := len(batch); len(batch) > 0 && err == nil; maxCount = min(maxCount, len(batch)) {
		var count int
		count, err = log.writeReservedBatch(batch[:maxCount], noted)
		batch, noted = batch[count:], nil
		// Retention can free only what is synced, so a full disk gets as much as fits.
		if diskio.IsDiskFull(err) && (log.writer == nil || log.writer.truncateUnsynced() == nil) && maxCount > 1 {
			maxCount, err = maxCount/2, nil
		}
	}
	if err != nil {
		err = fmt.Errorf("write the inbox: %w", err)
	}
	if log.setFailure(&log.commitErr, err); log.checkpoints.finishRequest(requested) || diskio.IsDiskFull(err) {
		log.urgentMaintenanceSignal.send()
		if log.indexTimer.Stop() { // A checkpoint follows a round's commits, and two syncs at once wake fewer threads.
			log.indexSignal.send()
		}
	}

	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.commitStartTime = time.Time{}
	if log.unsyncedSize > 0 {
		log.requestCommitLocked()
	}
	return err
}

func (log *diskLog) restartCommitTimeout() {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.restartCommitTimeoutLocked()
}

func (log *diskLog) restartCommitTimeoutLocked() {
	if log.getCommitErrorLocked() != nil {
		log.lateEnd = log.getEndLocked()
	}
	log.commitStartTime = time.Now()
}

func (log *diskLog) IsSyncFailing() bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.getCommitErrorLocked() != nil
}

func (log *diskLog) getCommitErrorLocked() error {
	if log.commitErr == nil && !log.commitStartTime.IsZero() && time.Since(log.commitStartTime) > commitTimeout {
		return errCommitTimeout
	}
	return log.commitErr
}

// writeBatch stores as many entries as fit into the last segment, and the checkpoints noted, with one sync. It returns
// the entries' count. After a failure, the next call writes from the same offset
// again: a failed sync may leave pages that look clean but are not on the disk.
func (log *diskLog) writeBatch(batch []logEntry, noted []*chain.Checkpoint) (int, error) {
	if log.writer != nil && (log.isSegmentFull(log.writer.segment) || log.isWriterOld()) {
		log.sealSegment()
		log.restartCommitTimeout()
		log.urgentMaintenanceSignal.send() // Retention must keep up with a catch-up.
	}
	if log.writer == nil {
		if err := log.startSegment(); err != nil {
			return 0, err
		}
	}
	if err := log.saveRosterSerial(); err != nil {
		return 0, err
	}
	updated := log.writer.segment
	for index, entry := range batch {
		if updated.Count, updated.Size = updated.Count+1, updated.Size+entry.getRecordSize(); log.isSegmentFull(updated) {
			batch = batch[:index+1]
			break
		}
	}
	log.writer.preallocate(updated.Size-log.writer.segment.Size, log.options.SegmentSize)
	if err := log.writer.appendBatch(batch, noted, log.writeBuffer); err != nil {
		return 0, err
	}
	log.checkpoints.recordNotes(noted)
	log.publishBatch(log.writer.segment, batch)
	return len(batch), nil
}

func (log *diskLog) isSegmentFull(listed segment) bool {
	return listed.Count >= maxSegmentEntryCount || (listed.Count > 0 && listed.Size >= log.options.SegmentSize)
}

// isWriterOld bounds how long a segment's first entry outlives RetentionAge.
func (log *diskLog) isWriterOld() bool {
	return log.options.RetentionAge > 0 && log.writer.segment.Count > 0 &&
		time.Since(log.writer.creationTime) >= log.options.RetentionAge/retentionGranularity
}

// publishBatch advances the synced end past batch and trims the tail.
func (log *diskLog) publishBatch(updated segment, batch []logEntry) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.restartCommitTimeoutLocked()
	log.root.segments[len(log.root.segments)-1] = updated
	if int(updated.getEnd())-len(batch) < int(log.lateEnd) {
		log.lateSyncTimes[updated.First] = log.retentionTime
	}
	for _, entry := range batch {
		log.unsyncedSize -= entry.getMemorySize()
	}
	log.trimTailLocked()
	log.updateStorableProgressLocked()
	if log.syncNotification != nil {
		close(log.syncNotification)
		log.syncNotification = nil
	}
	log.maintenanceSignal.send()
}

// trimTailLocked releases removed entries, and synced ones beyond the tail's size.
func (log *diskLog) trimTailLocked() {
	syncedEnd := log.root.getSyncedEnd()
	for log.tailFirst < log.root.Start || (log.tailSize > log.options.TailSize && log.tailFirst < syncedEnd) {
		log.tailSize -= log.tail[0].getMemorySize()
		log.tail[0] = logEntry{}
		log.tail, log.tailFirst = log.tail[1:], log.tailFirst+1
	}
}

// startSegment creates a segment and lists it in the durable manifest, along with
// the current epoch, before any record is written to it.
func (log *diskLog) startSegment() error {
	log.mutex.Lock()
	// A failed call leaves its empty segment in the list.
	if count := len(log.root.segments); count == 0 || log.root.segments[count-1].Count > 0 {
		lastAppendTime := log.root.RemovedUntil
		if count > 0 {
			lastAppendTime = log.root.segments[count-1].LastAppendTime
		}
		log.root.segments = append(log.root.segments, segment{
			First: log.root.getSyncedEnd(), Seed: uint32(diskformat.GenerateRandomID()), Size: segmentHeaderSize, LastAppendTime: lastAppendTime,
		})
	}
	writer := &segmentWriter{segment: log.root.segments[len(log.root.segments)-1], creationTime: time.Now()}
	log.mutex.Unlock()

	const flag = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	var err error
	if writer.records, err = log.files.OpenFile(log.getPath(writer.segment.getName(segmentSuffix)), flag, diskio.FileMode); err != nil {
		return err
	}
	if writer.index, err = log.files.OpenFile(log.getPath(writer.segment.getName(indexSuffix)), flag, diskio.FileMode); err != nil {
		return errors.Join(err, writer.records.Close())
	}
	// This also syncs the directory entries of the new files.
	if err := log.writeManifest(); err != nil {
		return errors.Join(err, writer.records.Close(), writer.index.Close())
	}
	log.writer = writer
	return nil
}

// sealSegment closes the last segment for good. writerMutex must be held.
func (log *diskLog) sealSegment() {
	if log.writer == nil {
		return
	}
	log.writer.syncIndex()
	log.writer.trim()
	diskio.CloseQuietly(log.writer.index)
	diskio.CloseQuietly(log.writer.records)
	log.writer = nil
}

// setFailure stores err in failure, which mutex guards, and logs a change of state.
func (log *diskLog) setFailure(failure *error, err error) {
	log.mutex.Lock()
	previous := *failure
	*failure = err
	log.mutex.Unlock()
	switch {
	case err != nil && previous == nil:
		log.options.Logger.Error("storage failed; retrying", "error", err)
	case err == nil && previous != nil:
		log.options.Logger.Info("storage recovered", "previous_error", previous)
	}
}
