package inboxlog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	checkpointNameFormat = "%016x.checkpoints"
	// positionsPerFile makes about 1,000 files of a day of 200 messages a second.
	positionsPerFile = 1 << 14
	// A locator is the offset and the size of the checkpoint that lists a position, or zero.
	locatorSize = 4 + 4
	// maxCheckpointFileSize keeps offsets within a locator. Only endless replacements can reach it.
	maxCheckpointFileSize = 256 << 20
)

// syncState says what a file needs to become durable.
type syncState uint8

const (
	fileSynced syncState = iota
	fileUnsynced
	// fileUnlisted: its directory entry is not synced either.
	fileUnlisted
	// fileSyncFailed: it must be written again, because its pages may look clean and yet not be on the disk.
	fileSyncFailed
)

// checkpointFile is the first position of a file. The file has a locator for each of its positions, and then
// the checkpoints in the order of their arrival. A checkpoint that spans two files is in both.
type checkpointFile chain.Position

func findCheckpointFile(position chain.Position) checkpointFile {
	return checkpointFile(position - position%positionsPerFile)
}

func (first checkpointFile) getName() string { return fmt.Sprintf(checkpointNameFormat, uint64(first)) }

func (first checkpointFile) getPositions() chain.Range {
	return chain.Range{First: chain.Position(first), End: chain.Position(first) + positionsPerFile}
}

func (first checkpointFile) getLocatorOffset(position chain.Position) int64 {
	return int64(diskformat.HeaderSize) + int64(position-chain.Position(first))*locatorSize
}

// loadCheckpointRanges finds the stored positions. It reads only the locators that the manifest does not cover.
func (log *diskLog) loadCheckpointRanges() error {
	state := &log.checkpoints
	state.files = map[checkpointFile]syncState{}
	names, err := log.files.ListDirectory(log.directory)
	for _, name := range names {
		var first chain.Position
		if _, err := fmt.Sscanf(name, checkpointNameFormat, &first); err != nil || first >= chain.MaxPosition || findCheckpointFile(first).getName() != name {
			continue
		}
		found := checkpointFile(first)
		span := found.getPositions()
		state.files[found] = fileSynced
		state.written.Add(span)
		for missing := log.root.checkpointRanges.FindMissing(first); missing.First < span.End; missing = log.root.checkpointRanges.FindMissing(missing.End) {
			log.loadLocators(found, missing.Intersect(span))
			if state.written.CountWithin(missing.Intersect(span)) > 0 { // An earlier process may not have synced them.
				state.files[found] = fileUnlisted
			}
		}
	}
	state.known = slices.Clone(state.written)
	return err
}

// readLocators returns zero for what it cannot read, which is fetched again.
func (log *diskLog) readLocators(source checkpointFile, span chain.Range) []uint64 {
	data, locators := make([]byte, span.Count()*locatorSize), make([]uint64, span.Count())
	_ = diskio.ReadRange(log.files.FileSystem, log.getPath(source.getName()), source.getLocatorOffset(span.First), data)
	for index := range locators {
		locators[index] = byteOrder.Uint64(data[index*locatorSize:])
	}
	return locators
}

// loadLocators leaves those positions of span in written that have a locator.
func (log *diskLog) loadLocators(source checkpointFile, span chain.Range) {
	log.checkpoints.written.Remove(span)
	for index, locator := range log.readLocators(source, span) {
		if position := span.First + chain.Position(index); locator != 0 {
			log.checkpoints.written.Add(chain.Range{First: position, End: position + 1})
		}
	}
}

// readStoredCheckpoint is ReadCheckpoint for a goroutine that may wait for the disk.
func (log *diskLog) readStoredCheckpoint(query checkpointQuery) (*chain.Checkpoint, error) {
	source := findCheckpointFile(query.position)
	path := log.getPath(source.getName())
	var locator [locatorSize]byte
	if err := diskio.ReadRange(log.files, path, source.getLocatorOffset(query.position), locator[:]); err != nil && !diskio.IsBadPage(err) {
		return nil, err
	}
	data := make([]byte, min(byteOrder.Uint32(locator[4:]), chain.MaxCheckpointSize+diskformat.ChecksumSize))
	if err := diskio.ReadRange(log.files, path, int64(byteOrder.Uint32(locator[:])), data); err != nil && !diskio.IsBadPage(err) {
		return nil, err
	}
	encoded, _ := diskformat.VerifyChecksum(data, uint32(log.salt))
	if checkpoint, err := chain.ParseCheckpoint(encoded); err == nil && checkpoint.Listed.Contains(query.position) {
		return checkpoint, nil
	}
	return nil, nil
}

// writeCheckpoints moves the unwritten checkpoints to their files, without a sync. It leaves the reserve's space to retention.
func (log *diskLog) writeCheckpoints() error {
	state := &log.checkpoints
	state.mutex.Lock()
	batch := slices.Clone(state.unwritten)
	state.mutex.Unlock()
	if log.isUsingReserve {
		return nil
	}
	for _, checkpoint := range batch {
		for target := findCheckpointFile(checkpoint.Listed.First); chain.Position(target) < checkpoint.Listed.End; target += positionsPerFile {
			err := log.appendCheckpoint(target, checkpoint)
			if err != nil && !diskio.IsDiskFull(err) && log.rewriteCheckpointFile(target, false) == nil {
				err = log.appendCheckpoint(target, checkpoint)
			}
			if err != nil {
				return fmt.Errorf("write a checkpoint: %w", err)
			}
		}
		state.written.Add(checkpoint.Listed)
		state.mutex.Lock()
		state.unwritten[0], state.unwritten = nil, state.unwritten[1:]
		state.unwrittenSize -= len(checkpoint.Bytes())
		state.mutex.Unlock()
	}
	return nil
}

func (log *diskLog) appendCheckpoint(target checkpointFile, checkpoint *chain.Checkpoint) error {
	opened, err := log.files.OpenFile(log.getPath(target.getName()), os.O_RDWR|os.O_CREATE, diskio.FileMode)
	if err != nil {
		return err
	}
	defer diskio.CloseQuietly(opened) // A lost checkpoint is fetched again.
	log.checkpoints.files[target] = max(log.checkpoints.files[target], fileUnsynced)
	offset, err := opened.GetSize()
	if firstOffset := target.getLocatorOffset(target.getPositions().End); err == nil && (offset < firstOffset || offset > maxCheckpointFileSize) {
		log.checkpoints.files[target] = max(log.checkpoints.files[target], fileUnlisted) // It may be new.
		if offset, err = firstOffset, opened.Truncate(0); err == nil {
			_, err = opened.WriteAt(diskformat.AppendHeader(nil, checkpointFormat), 0)
		}
	}
	if err != nil {
		return err
	}
	data := diskformat.AppendChecksum(slices.Clip(checkpoint.Bytes()), 0, uint32(log.salt))
	if _, err := opened.WriteAt(data, offset); err != nil {
		return err
	}
	locator, span := diskformat.AppendValue(nil, []uint32{uint32(offset), uint32(len(data))}), checkpoint.Listed.Intersect(target.getPositions())
	_, err = opened.WriteAt(bytes.Repeat(locator, int(span.Count())), target.getLocatorOffset(span.First))
	return err
}

// syncCheckpoints makes the checkpoints durable, and returns their positions.
func (log *diskLog) syncCheckpoints() (chain.RangeSet, error) {
	if err := log.writeCheckpoints(); err != nil {
		return nil, err
	}
	state := &log.checkpoints
	for target, previous := range state.files {
		if previous == fileSynced {
			continue
		}
		if err := log.syncCheckpointFile(target, previous); err != nil && !diskio.IsDamage(err) {
			state.files[target] = fileSyncFailed
			return nil, fmt.Errorf("sync the checkpoints: %w", err)
		}
		state.files[target] = fileSynced
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	synced := slices.Clone(state.written)
	for _, replacement := range state.unwritten {
		synced.Remove(replacement.Listed)
	}
	for _, span := range synced {
		state.synced.Add(span)
	}
	return slices.Clone(state.written), nil
}

func (log *diskLog) syncCheckpointFile(target checkpointFile, state syncState) error {
	opened, err := log.files.OpenFile(log.getPath(target.getName()), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if state == fileSyncFailed {
		err = log.rewriteCheckpointFile(target, true)
	}
	if err = errors.Join(err, opened.SyncData(), opened.Close()); err != nil || state == fileUnsynced {
		return err
	}
	return log.files.SyncDirectory(log.directory)
}

// rewriteCheckpointFile overwrites the bad pages with zeros, because the system must read a page before it can write a
// part of it. Their checkpoints are fetched again. With includesIntact, it writes all other pages again too.
func (log *diskLog) rewriteCheckpointFile(target checkpointFile, includesIntact bool) error {
	const maxPageSize = 64 << 10
	path := log.getPath(target.getName())
	opened, err := log.files.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer diskio.CloseQuietly(opened) // The caller syncs the file.
	size, err := opened.GetSize()
	for offset, buffer := int64(0), make([]byte, maxPageSize); err == nil && offset < size; offset += maxPageSize {
		if err = diskio.ReadRange(log.files, path, offset, buffer); diskio.IsBadPage(err) {
			_, err = opened.WriteAt(buffer, offset)
		} else if err == nil && includesIntact {
			_, err = opened.WriteAt(buffer[:min(maxPageSize, size-offset)], offset)
		}
	}
	return err
}

// deleteDroppedCheckpoints deletes the files below the floor. After a failure, the next floor deletes the rest.
func (log *diskLog) deleteDroppedCheckpoints() error {
	state := &log.checkpoints
	state.mutex.Lock()
	floor := state.floor
	state.floor = 0
	state.mutex.Unlock()
	for target := range state.files {
		if target.getPositions().End <= floor {
			if err := diskio.RemoveIfExists(log.files, log.getPath(target.getName())); err != nil {
				return fmt.Errorf("delete old checkpoints: %w", err)
			}
			delete(state.files, target)
			state.written.Remove(target.getPositions())
		}
	}
	return nil
}
