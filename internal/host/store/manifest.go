package store

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

const manifestName = "manifest"

// manifest is the root of the log: a file that it does not list is garbage.
type manifest struct {
	manifestHeader
	epochs []epoch
	// segments cover the positions from Start to the synced end without holes.
	// On disk, the last one's Count is a lower bound.
	segments []segment
	// keyFiles are in order of creation.
	keyFiles []keyFileInfo
	// channelGaps are those of the synced entries, including removed ones.
	channelGaps []inbox.Gap
}

type manifestHeader struct {
	Salt         message.Salt
	Start        inbox.Position
	RemovedUntil clock.Network
	// IndexedEnd: keyFiles hold the keys of all earlier positions.
	IndexedEnd       inbox.Position
	FirstIndexedHour message.Hour
	// Progress was set when the log had only entries that are now synced.
	Progress storedProgress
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
		slices.Clone(root.keyFiles), slices.Clone(root.channelGaps),
	}
}

func (root *manifest) encode(network keys.NetworkID) []byte {
	body := appendValue(nil, root.manifestHeader)
	body = appendList(appendList(body, root.epochs), root.segments)
	body = appendGapList(appendList(body, root.keyFiles), root.channelGaps)
	return encodeDocument(manifestMagic, network, body)
}

func decodeManifest(network keys.NetworkID, data []byte) (manifest, error) {
	body, err := decodeDocument(manifestMagic, network, data)
	if err != nil {
		return manifest{}, err
	}
	input := &decoder{remaining: body}
	root := manifest{
		decodeValue[manifestHeader](input), decodeList[epoch](input), decodeList[segment](input),
		decodeList[keyFileInfo](input), decodeGapList(input),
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
	if len(root.epochs) == 0 || root.IndexedEnd < root.Start || root.IndexedEnd > end {
		return manifest{}, fmt.Errorf("%w: %d epochs and indexed end %d for positions %d to %d", ErrCorrupt, len(root.epochs), root.IndexedEnd, root.Start, end)
	}
	return root, nil
}

// writeManifest makes the current manifest durable.
func (log *diskLog) writeManifest() error {
	log.manifestMutex.Lock()
	defer log.manifestMutex.Unlock()

	log.mutex.Lock()
	if log.progressEnd <= log.root.getSyncedEnd() {
		log.root.Progress = log.progress
	}
	root := log.root.clone()
	log.mutex.Unlock()

	if err := replaceFile(log.files, filepath.Join(log.directory, manifestName), root.encode(log.options.Network), fileMode); err != nil {
		return fmt.Errorf("write the manifest: %w", err)
	}

	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.saved, log.saveTime = root.manifestHeader, time.Now()
	return nil
}
