package store

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

const (
	// retentionGranularity is the least number of segments into which
	// RetentionSize and RetentionAge are divided.
	retentionGranularity = 16
	// progressInterval is the longest time for which a changed Progress is not saved.
	progressInterval = 30 * time.Second
)

// runMaintenance does all the writing that commits must not wait for.
func (log *diskLog) runMaintenance() {
	defer log.saveHistory()
	for {
		err := log.maintainWithReserve()
		log.setFailure(&log.maintenanceErr, err)
		delay, interruption := retryInterval, signal(nil)
		if err == nil {
			log.saveHistory()
			delay, interruption = log.getMaintenanceDelay(), log.maintenanceSignal
		}
		select {
		case <-log.stopped:
			return
		case <-interruption:
		case <-time.After(delay):
		}
	}
}

// getMaintenanceDelay returns the time until progress is due.
func (log *diskLog) getMaintenanceDelay() time.Duration {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.getProgressDelayLocked()
}

func (log *diskLog) getProgressDelayLocked() time.Duration {
	if log.progress == log.saved.Progress {
		return math.MaxInt64
	}
	if log.progress.isFarFrom(log.saved.Progress) {
		return log.options.CommitInterval - time.Since(log.saveTime)
	}
	return progressInterval - time.Since(log.saveTime)
}

// isFarFrom reports whether a restart from saved would test for a gap over an absence that has been settled.
func (progress storedProgress) isFarFrom(saved storedProgress) bool {
	return progress.MissedUntil != saved.MissedUntil || progress.CompleteUntil.Sub(saved.CompleteUntil).Abs() > progressInterval
}

func (log *diskLog) SetRetentionTime(now clock.Network) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.retentionTime = now
	if len(log.root.segments) > 0 && log.isExpiredLocked(log.root.segments[0]) {
		log.maintenanceSignal.send()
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
	log.limitChannelGaps()

	log.mutex.Lock()
	retainedStart := log.getRetainedStartLocked()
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
	log.mirrorKeyFiles(retainedStart)
	log.removeSegmentsBefore(retainedStart)

	log.mutex.Lock()
	header := log.root.manifestHeader
	header.Progress = log.saved.Progress
	isSaveDue := log.hasGarbage || header != log.saved || log.getProgressDelayLocked() <= 0
	log.mutex.Unlock()
	if !isSaveDue {
		return keyErr
	}
	if err := log.writeManifest(); err != nil {
		return errors.Join(keyErr, err)
	}
	return errors.Join(keyErr, log.deleteGarbage())
}

// getRetainedStartLocked returns the first position that retention keeps. Only
// age can remove the last segment.
func (log *diskLog) getRetainedStartLocked() inbox.Position {
	var totalSize int64
	for _, listed := range log.root.segments {
		totalSize += listed.getDiskSize()
	}
	for i, listed := range log.root.segments {
		isTooLarge := log.options.RetentionSize > 0 && totalSize > log.options.RetentionSize && i < len(log.root.segments)-1
		if !isTooLarge && !log.isExpiredLocked(listed) {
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
	for len(segments) > 0 && segments[0].Count > 0 && segments[0].getEnd() <= min(start, log.root.IndexedEnd) {
		log.removed.segments = append(log.removed.segments, removedSegment{segments[0], log.root.RemovedUntil})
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
	names, err := log.files.listDirectory(log.directory)
	if err != nil {
		return err
	}
	log.mutex.Lock()
	segments, keyFiles := slices.Clone(log.root.segments), slices.Clone(log.root.keyFiles)
	log.mutex.Unlock()

	log.keepRemovedIndexes(names)
	isListed := map[string]bool{}
	for _, listed := range segments {
		isListed[listed.getName(segmentSuffix)], isListed[listed.getName(indexSuffix)] = true, true
	}
	for _, info := range keyFiles {
		isListed[info.getName()], isListed[info.getName()+keyMirrorSuffix] = true, true
	}
	for _, name := range names {
		if isLogFile(name) && !isListed[name] {
			if err := removeIfExists(log.files, log.getPath(name)); err != nil {
				return fmt.Errorf("delete an obsolete inbox file: %w", err)
			}
		}
	}
	log.hasGarbage = false
	return nil
}

func isLogFile(name string) bool {
	return slices.Contains([]string{segmentSuffix, indexSuffix, keyFileSuffix, keyMirrorSuffix}, filepath.Ext(name))
}
