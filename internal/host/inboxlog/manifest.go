package inboxlog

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
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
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
	body := diskformat.AppendValue(nil, root.manifestHeader)
	body = diskformat.AppendList(diskformat.AppendList(body, root.epochs), root.segments)
	body = diskformat.AppendList(diskformat.AppendList(body, root.keyFiles), root.checkpointRanges)
	body = appendProgress(body, root.progress)
	size := diskformat.HeaderSize + len(network) + len(body) + diskformat.ListCountSize + diskformat.ChecksumSize
	return diskformat.EncodeDocument(manifestFormat, network, diskformat.AppendList(body, make([]byte, -size&(manifestPageSize-1))))
}

func decodeManifest(network keys.NetworkID, data []byte) (manifest, error) {
	body, err := diskformat.DecodeDocument(manifestFormat, network, data)
	if err != nil {
		return manifest{}, err
	}
	input := &diskformat.Decoder{Remaining: body}
	var root manifest
	if diskformat.ReadVersion(data) == 1 {
		root = decodeManifestV1(input)
	} else {
		root = manifest{
			diskformat.DecodeValue[manifestHeader](input), diskformat.DecodeList[epoch](input), diskformat.DecodeList[segment](input),
			diskformat.DecodeList[keyFileInfo](input), diskformat.DecodeList[chain.Range](input), decodeProgress(input, diskformat.ReadVersion(data)),
		}
	}
	if diskformat.ReadVersion(data) >= 4 {
		diskformat.DecodeList[byte](input)
	}
	if err := input.Finish(); err != nil {
		return manifest{}, err
	}
	end := root.Start
	for _, listed := range root.segments {
		if listed.First != end || listed.Count > maxSegmentEntryCount {
			return manifest{}, fmt.Errorf("%w: segment %d with %d entries follows position %d", diskformat.ErrCorrupt, listed.First, listed.Count, end)
		}
		end = listed.getEnd()
	}
	if len(root.epochs) == 0 || root.IndexedEnd < root.Start || max(root.IndexedEnd, root.progress.LogEnd) > end {
		return manifest{}, fmt.Errorf("%w: %d epochs, indexed end %d and progress up to %d for positions %d to %d",
			diskformat.ErrCorrupt, len(root.epochs), root.IndexedEnd, root.progress.LogEnd, root.Start, end)
	}
	return root, nil
}

// readManifest returns the first intact copy and its version. A file of an earlier version has only one.
func (log *diskLog) readManifest() (root manifest, version uint32, err error) {
	path := log.getPath(manifestName)
	fileSize, err := diskio.GetFileSize(log.files, path)
	if err != nil {
		return manifest{}, 0, err
	}
	copySize := fileSize / manifestCopyCount
	for _, part := range [...]struct{ offset, size int64 }{{0, copySize}, {copySize, copySize}, {0, fileSize}} {
		data := make([]byte, part.size)
		if err = diskio.ReadRange(log.files, path, part.offset, data); err != nil {
			continue
		}
		if root, err = decodeManifest(log.options.Network, data); err == nil {
			return root, diskformat.ReadVersion(data), nil
		}
		if errors.Is(err, diskformat.ErrWrongNetwork) {
			break
		}
		if first, firstErr := decodeManifest(log.options.Network, cutSecondCopy(data)); firstErr == nil {
			return first, diskformat.ReadVersion(data), nil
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

	if err := diskio.ReplaceFile(log.files, filepath.Join(log.directory, manifestName), slices.Repeat(root.encode(log.options.Network), manifestCopyCount), diskio.FileMode); err != nil {
		return fmt.Errorf("write the manifest: %w", err)
	}

	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.saved, log.progress.stored, log.progress.savedRosterSerial = root.manifestHeader, staged, root.progress.RosterSerial
	return nil
}
