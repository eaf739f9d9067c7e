package inboxlog

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

// retentionGranularity is the least number of segments into which RetentionSize and RetentionAge are divided.
const retentionGranularity = 16

// maintenanceInterval is the time between two passes that nothing awaits. Each commit and checkpoint would cause one.
const maintenanceInterval = time.Second

// runMaintenance does all the writing that commits must not wait for.
func (log *diskLog) runMaintenance() {
	defer log.saveHistory()
	for {
		err := errors.Join(log.maintainWithReserve(), log.flushArchive())
		log.setFailure(&log.maintenanceErr, err)
		if !diskio.IsDiskFull(err) {
			log.saveHistory()
		}
		if log.hasDeferredRemoval {
			log.hasDeferredRemoval = false
			log.urgentMaintenanceSignal.send()
		}
		if !log.waitForMaintenance(err) {
			return
		}
	}
}

// waitForMaintenance follows a pass that has returned err. It returns false once the log is closed.
func (log *diskLog) waitForMaintenance(err error) (isOpen bool) {
	delay, interruption := retryInterval, signal(nil)
	if err == nil {
		delay, interruption = min(wait.AlignDelay(maintenanceInterval), log.getProgressDelay()), log.urgentMaintenanceSignal
	}
	select {
	case <-log.stopped:
		return false
	case <-interruption:
		return true
	case <-time.After(delay):
	}
	if err != nil {
		return true
	}
	select {
	case <-log.stopped:
		return false
	case <-interruption:
	case <-log.maintenanceSignal:
	case <-time.After(log.getProgressDelay()):
	}
	return true
}

func (log *diskLog) SetRetention(now clock.Network, keptFrom inbox.Position) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.retentionTime, log.keptFrom = now, keptFrom
	if log.getRetainedStartLocked(log.progress.getStorable()) > log.root.Start {
		log.urgentMaintenanceSignal.send()
	}
}

func (log *diskLog) isExpiredLocked(listed segment) bool {
	return log.options.RetentionAge > 0 && listed.Count > 0 &&
		log.retentionTime.Sub(max(listed.LastAppendTime, log.lateSyncTimes[listed.First])) >= log.options.RetentionAge
}

// maintain carries on after an error, since a later step may free the space that
// an earlier one lacked.
func (log *diskLog) maintain() error {
	log.dropForgottenHours()
	chainErr := errors.Join(log.deleteDroppedCheckpoints(), log.extendProgress(), cmp.Or(log.flushCheckpoints(), log.saveProgressIfDue()))

	log.mutex.Lock()
	retainedStart := log.getRetainedStartLocked(log.progress.stored)
	unindexedCount := log.root.getSyncedEnd() - log.root.IndexedEnd
	isFlushDue := retainedStart > log.root.IndexedEnd || unindexedCount >= inbox.Position(log.options.keyFlushCount)
	log.mutex.Unlock()
	keyErr := log.verifyKeyFiles(retainedStart)
	if keyErr == nil {
		keyErr = log.repairKeyFiles()
	}
	if keyErr != nil {
		retainedStart = log.Start()
	} else if isFlushDue {
		keyErr = log.flushKeys()
	}
	log.closeRetiredKeyFiles()
	log.updateKeyFilters()
	if retainedStart = log.limitRemoval(retainedStart); retainedStart > log.Start() {
		if err := log.writeArchiveFiles(isChunkWrite); err != nil {
			retainedStart, keyErr = log.Start(), errors.Join(keyErr, err)
		}
	}
	log.removeSegmentsBefore(retainedStart)

	log.mutex.Lock()
	isSaveDue := log.hasGarbage || log.root.manifestHeader != log.saved
	log.mutex.Unlock()
	if !isSaveDue {
		return errors.Join(chainErr, keyErr)
	}
	if err := log.writeManifest(); err != nil {
		return errors.Join(chainErr, keyErr, err)
	}
	return errors.Join(chainErr, keyErr, log.deleteGarbage())
}

// getRetainedStartLocked returns the first position that retention keeps once progress is
// durable. Only age can remove the last segment.
func (log *diskLog) getRetainedStartLocked(progress *inbox.Progress) inbox.Position {
	var totalSize int64
	for _, listed := range log.root.segments {
		totalSize += listed.getDiskSize()
	}
	for i, listed := range log.root.segments {
		isTooLarge := log.options.RetentionSize > 0 && totalSize > log.options.RetentionSize && i < len(log.root.segments)-1
		if !isTooLarge && !log.isExpiredLocked(listed) || listed.getEnd() > min(log.keptFrom, progress.LogEnd) {
			return listed.First
		}
		totalSize -= listed.getDiskSize()
	}
	return log.root.getSyncedEnd()
}

// removeSegmentsBefore unlists the segments before start whose keys are in key files.
func (log *diskLog) removeSegmentsBefore(start inbox.Position) {
	if start == log.Start() {
		return
	}
	log.recordHiddenPositions(start)
	log.writerMutex.Lock()
	defer log.writerMutex.Unlock()

	log.mutex.Lock()
	segments := log.root.segments
	for len(segments) > 0 && segments[0].Count > 0 && segments[0].getEnd() <= min(start, log.root.IndexedEnd, log.keptFrom) {
		log.root.Start, log.root.RemovedUntil = segments[0].getEnd(), segments[0].LastAppendTime
		delete(log.lateSyncTimes, segments[0].First)
		segments, log.hasGarbage = segments[1:], true
	}
	log.root.segments = segments
	log.trimTailLocked()
	log.mutex.Unlock()
	if len(segments) == 0 {
		log.sealSegment()
	}
}

// deleteGarbage deletes the log's files that are not listed. Nothing may have
// been unlisted since the manifest was read or saved.
func (log *diskLog) deleteGarbage() error {
	// A segment is listed before its files are created, so this order misses none.
	names, err := log.files.ListDirectory(log.directory)
	if err != nil {
		return err
	}
	log.mutex.Lock()
	segments, keyFiles := slices.Clone(log.root.segments), slices.Clone(log.root.keyFiles)
	log.mutex.Unlock()

	isListed := map[string]bool{}
	for _, listed := range segments {
		isListed[listed.getName(segmentSuffix)], isListed[listed.getName(indexSuffix)] = true, true
		isListed[listed.getName(termsSuffix)] = true
	}
	for _, info := range keyFiles {
		isListed[info.getName()] = true
	}
	for _, name := range names {
		if isLogFile(name) && !isListed[name] {
			err = cmp.Or(err, diskio.RemoveIfExists(log.files, log.getPath(name))) // One file must not keep the others.
		}
	}
	if log.hasGarbage = err != nil; err != nil {
		return fmt.Errorf("delete an obsolete inbox file: %w", err)
	}
	return nil
}

func isLogFile(name string) bool {
	return slices.Contains([]string{segmentSuffix, indexSuffix, termsSuffix, keyFileSuffix, keyMirrorSuffixV1, removedSuffixV1}, filepath.Ext(name))
}
