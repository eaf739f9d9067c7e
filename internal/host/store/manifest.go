package store

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

const manifestName = "manifest"

// The file holds the manifest manifestCopyCount times, each padded to a multiple of manifestPageSize, so no bad sector destroys it.
const manifestCopyCount, manifestPageSize = 2, 4096

// manifest is the root of the log: a file that it does not list is garbage.
type manifest struct {
	manifestHeader
	epochs []epoch
	// segments cover the positions from Start to the synced end without holes.
	// On disk, the last one's Count is a lower bound.
	segments []segment
	// keyFiles are in order of creation.
	keyFiles []keyFileInfo
	// checkpointRanges has positions whose checkpoints were synced.
	checkpointRanges chain.RangeSet
	progress         *inbox.Progress
}

type manifestHeader struct {
	Salt         message.Salt
	Start        inbox.Position
	RemovedUntil clock.Network
	// IndexedEnd: keyFiles hold the keys of all earlier positions.
	IndexedEnd inbox.Position
	// FirstKeptHour is the highest value passed to ForgetHoursBefore. FirstIndexedHour is higher after a loss of keys.
	FirstKeptHour, FirstIndexedHour message.Hour
}

func (root *manifest) getSyncedEnd() inbox.Position {
	if len(root.segments) == 0 {
		return root.Start
	}
	return root.segments[len(root.segments)-1].getEnd()
}

func (root *manifest) clone() manifest {
	return manifest{
		root.manifestHeader, slices.Clone(root.epochs), slices.Clone(root.segments),
		slices.Clone(root.keyFiles), root.checkpointRanges, root.progress,
	}
}

func (root *manifest) encode(network keys.NetworkID) []byte {
	body := appendValue(nil, root.manifestHeader)
	body = appendList(appendList(body, root.epochs), root.segments)
	body = appendList(appendList(body, root.keyFiles), root.checkpointRanges)
	body = appendProgress(body, root.progress)
	size := fileHeaderSize + len(network) + len(body) + listCountSize + checksumSize
	return encodeDocument(manifestMagic, network, appendList(body, make([]byte, -size&(manifestPageSize-1))))
}

func decodeManifest(network keys.NetworkID, data []byte) (manifest, error) {
	body, err := decodeDocument(manifestMagic, network, data)
	if err != nil {
		return manifest{}, err
	}
	input := &decoder{remaining: body}
	var root manifest
	if readFileVersion(data) == 1 {
		root = decodeManifestV1(input)
	} else {
		root = manifest{
			decodeValue[manifestHeader](input), decodeList[epoch](input), decodeList[segment](input),
			decodeList[keyFileInfo](input), decodeList[chain.Range](input), decodeProgress(input, readFileVersion(data)),
		}
	}
	if readFileVersion(data) >= 4 {
		decodeList[byte](input)
	}
	if err := input.finish(); err != nil {
		return manifest{}, err
	}
	end := root.Start
	for _, listed := range root.segments {
		if listed.First != end || listed.Count > maxSegmentEntryCount {
			return manifest{}, fmt.Errorf("%w: segment %d with %d entries follows position %d", ErrCorrupt, listed.First, listed.Count, end)
		}
		end = listed.getEnd()
	}
	if len(root.epochs) == 0 || root.IndexedEnd < root.Start || max(root.IndexedEnd, root.progress.LogEnd) > end {
		return manifest{}, fmt.Errorf("%w: %d epochs, indexed end %d and progress up to %d for positions %d to %d",
			ErrCorrupt, len(root.epochs), root.IndexedEnd, root.progress.LogEnd, root.Start, end)
	}
	return root, nil
}

// readManifest returns the first intact copy and its version. A file of an earlier version has only one.
func (log *diskLog) readManifest() (root manifest, version uint32, err error) {
	path := log.getPath(manifestName)
	fileSize, err := getFileSize(log.files, path)
	if err != nil {
		return manifest{}, 0, err
	}
	copySize := fileSize / manifestCopyCount
	for _, part := range [...]struct{ offset, size int64 }{{0, copySize}, {copySize, copySize}, {0, fileSize}} {
		data := make([]byte, part.size)
		if err = readRange(log.files, path, part.offset, data); err != nil {
			continue
		}
		if root, err = decodeManifest(log.options.Network, data); err == nil {
			return root, readFileVersion(data), nil
		}
		if errors.Is(err, ErrWrongNetwork) {
			break
		}
		if first, firstErr := decodeManifest(log.options.Network, cutSecondCopy(data)); firstErr == nil {
			return first, readFileVersion(data), nil
		}
	}
	return manifest{}, 0, err
}

// cutSecondCopy returns data up to the page at which its start repeats, or nil. A truncated file has only a part of that copy.
func cutSecondCopy(data []byte) []byte {
	for offset := manifestPageSize; offset < len(data); offset += manifestPageSize {
		if bytes.HasPrefix(data, data[offset:]) {
			return data[:offset]
		}
	}
	return nil
}

// writeManifest makes the current manifest durable.
func (log *diskLog) writeManifest() error {
	log.manifestMutex.Lock()
	defer log.manifestMutex.Unlock()

	log.mutex.Lock()
	root, staged := log.root.clone(), log.root.progress
	root.progress = new(*staged)
	root.progress.RosterSerial = max(staged.RosterSerial, log.progress.rosterSerial, log.progress.savedRosterSerial)
	log.mutex.Unlock()

	if err := replaceFile(log.files, filepath.Join(log.directory, manifestName), slices.Repeat(root.encode(log.options.Network), manifestCopyCount), fileMode); err != nil {
		return fmt.Errorf("write the manifest: %w", err)
	}

	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.saved, log.progress.stored, log.progress.savedRosterSerial = root.manifestHeader, staged, root.progress.RosterSerial
	return nil
}
