package inboxlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// openLog recovers or creates the log in directory and starts its goroutines.
func openLog(files diskio.FileSystem, directory string, options Options) (*diskLog, error) {
	log := &diskLog{
		files:     &diskio.RetryingFileSystem{FileSystem: files, ProbePath: filepath.Join(directory, manifestName)},
		directory: directory, options: options,
		commitSignal: make(signal, 1), indexSignal: make(signal, 1),
		maintenanceSignal: make(signal, 1), urgentMaintenanceSignal: make(signal, 1),
		writeBuffer:   new([writeBufferSize]byte),
		stopped:       make(chan struct{}),
		recentKeys:    keyTable{},
		lateSyncTimes: map[inbox.Position]clock.Network{},
		keyFiles:      map[message.Hour][]*keyFile{},
	}
	log.commitTimer, log.indexTimer = options.NewTimer(log.commitSignal.send), options.NewTimer(log.indexSignal.send)
	if err := log.load(); err != nil {
		log.closeKeyFiles()
		return nil, err
	}
	log.loadHistory()
	log.loadRenewed()
	log.startReadCaches()
	log.goroutines.Go(log.runCommits)
	log.goroutines.Go(log.runMaintenance)
	return log, nil
}

func (log *diskLog) load() error {
	isVersion1, err := log.loadManifest()
	if err != nil {
		return err
	}
	log.salt, log.lastAppendTime, log.saved = log.root.Salt, log.root.RemovedUntil, log.root.manifestHeader
	listedEnd := log.root.getSyncedEnd()
	if count := len(log.root.segments); count > 0 {
		last := &log.root.segments[count-1]
		if err := log.recoverSegment(last); err != nil {
			return fmt.Errorf("recover %s: %w", last.getName(segmentSuffix), err)
		}
		log.lastAppendTime = last.LastAppendTime
		if last.Count == 0 {
			log.root.segments = log.root.segments[:count-1]
		}
	}
	end := log.root.getSyncedEnd()
	log.tailFirst, log.uncountedEnd = end, log.findUncountedEnd()

	for _, info := range log.root.keyFiles {
		opened, err := log.openKeyFile(info)
		if err != nil {
			return err
		}
		log.keyFiles[info.Hour] = append(log.keyFiles[info.Hour], opened)
	}
	if isVersion1 {
		if err := log.migrateProgress(listedEnd); err != nil {
			return err
		}
	}
	log.progress.stored, log.progress.saveTime = log.root.progress, time.Now()
	log.progress.savedRosterSerial = log.root.progress.RosterSerial
	log.splitEpochsAtLostKeys()
	log.root.epochs = appendEpoch(log.root.epochs, end)
	if err := log.loadRecentKeys(); err != nil {
		return err
	}
	if err := log.loadCheckpointRanges(); err != nil {
		return err
	}
	log.replayCheckpoints()
	_ = log.deleteGarbage() // Maintenance repeats a failed deletion, and reports it.
	return nil
}

// loadRecentKeys reads the keys that no key file has, and raises FirstIndexedHour over those that are lost.
func (log *diskLog) loadRecentKeys() error {
	for _, listed := range log.root.segments {
		err := log.visitSummaries(max(listed.First, log.root.IndexedEnd), listed.getEnd(), func(position inbox.Position, entry indexEntry) {
			if entry.hasKey() {
				log.recentKeys.add(entry.fingerprint.Key(log.salt), position)
			} else if isLost(entry) {
				// A message's hour is at most one ahead of its append time.
				log.markKeysLost(message.GetHour(listed.LastAppendTime) + 1)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// loadManifest reads the manifest, or creates one in a directory without a log.
func (log *diskLog) loadManifest() (isVersion1 bool, err error) {
	path := log.getPath(manifestName)
	root, version, err := log.readManifest()
	if errors.Is(err, fs.ErrNotExist) {
		return false, log.createManifest()
	}
	if errors.Is(err, diskformat.ErrCorrupt) {
		return false, fmt.Errorf("%s: %w; delete %s to start with an empty inbox", path, err, log.directory)
	}
	if err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	log.root = root
	// A killed process may have renamed the manifest without syncing the rename.
	return version == 1, log.files.SyncDirectory(log.directory)
}

func (log *diskLog) createManifest() error {
	if err := log.files.MakeDirectory(log.directory); err != nil {
		return err
	}
	names, err := log.files.ListDirectory(log.directory)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, isLogFile) {
		return fmt.Errorf("%w: %s has log files but no %s; delete it to start with an empty inbox", diskformat.ErrCorrupt, log.directory, manifestName)
	}
	dataDirectory := filepath.Dir(log.directory)
	if err := log.files.SyncDirectory(dataDirectory); err != nil {
		return err
	}
	// The data directory may be new too. Its parent need not be readable.
	if err := log.files.SyncDirectory(filepath.Dir(dataDirectory)); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	log.root.Salt, log.root.epochs, log.root.progress = message.Salt(diskformat.GenerateRandomID()), appendEpoch(nil, 0), &inbox.Progress{}
	return log.writeManifest()
}

// recoverSegment finds the end of the last segment and truncates a torn tail.
//
// The manifest, an index entry or a later commit each prove that an entry was synced; such an entry keeps its position
// even if it is unreadable. Of the other entries, those before the first invalid record are kept. Only the last commit
// can lack that proof, and only if the power has failed within indexSyncDelay. It fails, and changes nothing, if
// an entry that readers may have had can be read from neither file.
func (log *diskLog) recoverSegment(last *segment) error {
	maxCount, fileSizes := int64(last.Count), map[string]int64{}
	for suffix, minEntrySize := range map[string]int64{segmentSuffix: recordHeaderSize, indexSuffix: indexEntrySize} {
		size, err := diskio.GetFileSize(log.files, log.getPath(last.getName(suffix)))
		if err != nil && !diskio.IsDamage(err) {
			return err
		}
		maxCount, fileSizes[suffix] = max(maxCount, size/minEntrySize), size
	}
	entries, indexErr := log.readRawIndex(*last, last.First, int(min(maxCount, maxSegmentEntryCount)))
	if indexErr != nil && !diskio.IsBadPage(indexErr) {
		return indexErr
	}
	indexedPrefixCount, provenCount := 0, int(last.Count)
	for i, entry := range entries {
		if !isUnknown(entry) {
			provenCount = max(provenCount, i+1)
			if indexedPrefixCount == i {
				indexedPrefixCount++
			}
		}
	}
	syncedEnd, scanErr := log.scanRecords(*last, entries)
	if scanErr != nil && !diskio.IsBadPage(scanErr) {
		return scanErr
	}
	provenCount = max(provenCount, int(syncedEnd-last.First))
	count := provenCount
	for count < len(entries) && !isUnknown(entries[count]) {
		count++
	}
	entries = entries[:count]
	isIndexLonger := fileSizes[indexSuffix] >= last.getIndexOffset(last.First+inbox.Position(count)+1)
	isIndexCut := last.Count > 0 && fileSizes[indexSuffix] < last.getIndexOffset(last.getEnd())
	hasTail := scanErr != nil || count == 0 || entries[count-1].getEndOffset() < fileSizes[segmentSuffix]
	if pageErr := cmp.Or(scanErr, indexErr); pageErr != nil && (slices.ContainsFunc(entries, isUnknown) || hasTail && (isIndexLonger || isIndexCut)) {
		return pageErr
	}
	log.markLostEntries(*last, entries)
	if count > int(last.Count) {
		last.AmendmentSize += log.measureAmendments(*last, entries[last.Count:])
		last.Count = uint32(count)
		for _, entry := range entries {
			last.Size = max(last.Size, entry.getEndOffset())
		}
		last.LastAppendTime = max(last.LastAppendTime, entries[count-1].appendTime)
	}
	unprovenOffset := last.Size
	for _, entry := range entries[provenCount:] {
		unprovenOffset = min(unprovenOffset, int64(entry.offset))
	}
	if err := log.resyncSegment(*last, unprovenOffset, scanErr != nil); err != nil {
		return err
	}
	if indexedPrefixCount < count {
		// A full disk must not prevent a start: readIndex can rebuild the index.
		if err := log.rewriteIndex(*last, entries); err != nil {
			log.options.Logger.Warn("cannot complete an inbox index", "error", err)
		}
	}
	return nil
}

// resyncSegment truncates a segment to its Size, and writes the records from
// offset on again: after a failed sync they may exist in the page cache alone.
// It leaves a tail with a bad page, which a truncation would have to read.
func (log *diskLog) resyncSegment(last segment, offset int64, hasBadPage bool) error {
	records, err := log.files.OpenFile(log.getPath(last.getName(segmentSuffix)), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer diskio.CloseQuietly(records)
	fileSize, err := records.GetSize()
	if err != nil {
		return err
	}
	if fileSize > last.Size && !hasBadPage {
		log.options.Logger.Info("truncating an incomplete inbox write", "file", last.getName(segmentSuffix), "byte_count", fileSize-last.Size)
		if err := records.Truncate(last.Size); err != nil {
			return err
		}
	}
	if fileSize == last.Size {
		_ = records.Truncate(fileSize) // It only frees the preallocated space.
	}
	buffer := make([]byte, min(ioBufferSize, last.Size-offset))
	for ; offset < last.Size; offset += ioBufferSize {
		chunk := buffer[:min(ioBufferSize, last.Size-offset)]
		if _, err := records.ReadAt(chunk, offset); err != nil {
			return err
		}
		if _, err := records.WriteAt(chunk, offset); err != nil {
			return err
		}
	}
	return records.SyncData()
}

// close stops the goroutines and makes everything durable.
func (log *diskLog) close() error {
	close(log.stopped)
	log.goroutines.Wait()
	err := log.commit()
	log.writerMutex.Lock()
	log.sealSegment()
	log.writerMutex.Unlock()
	err = errors.Join(err, log.stageProgress(), log.writeManifest(), log.flushArchive())
	log.closeKeyFiles()
	return err
}

func (log *diskLog) closeKeyFiles() {
	for _, files := range log.keyFiles {
		log.retiredKeyFiles = append(log.retiredKeyFiles, files...)
	}
	log.closeRetiredKeyFiles()
}
