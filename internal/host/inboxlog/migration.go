package inboxlog

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
)

// The releases without checkpoints wrote version 1 of the manifest. The first write of the manifest
// replaces it, and precedes any new record. Until then, every start derives the same Progress.

// The files of those releases that are garbage now.
const (
	keyMirrorSuffixV1 = ".mirror"
	removedSuffixV1   = ".removed"
)

type manifestHeaderV1 struct {
	Salt                       message.Salt
	Start                      inbox.Position
	RemovedUntil               clock.Network
	IndexedEnd                 inbox.Position
	FirstIndexedHour           message.Hour
	CompleteUntil, MissedUntil clock.Network
	_                          [2]inbox.Position
	// RefusedFrom, unless it is 0, limits CompleteUntil.
	RefusedFrom clock.Network
}

// decodeManifestV1 returns a manifest whose Progress awaits migrateProgress.
func decodeManifestV1(input *diskformat.Decoder) manifest {
	header := diskformat.DecodeValue[manifestHeaderV1](input)
	if header.RefusedFrom != 0 {
		header.CompleteUntil = min(header.CompleteUntil, header.RefusedFrom)
	}
	root := manifest{
		manifestHeader{header.Salt, header.Start, header.RemovedUntil, header.IndexedEnd, header.FirstIndexedHour, header.FirstIndexedHour},
		diskformat.DecodeList[epoch](input), diskformat.DecodeList[segment](input), diskformat.DecodeList[keyFileInfo](input), nil,
		&inbox.Progress{Migrated: inbox.Migrated{
			CompleteUntil: header.CompleteUntil, MissedUntil: header.MissedUntil, ChannelGaps: diskformat.DecodeList[inbox.Gap](input),
		}},
	}
	for index := range root.segments {
		root.segments[index].AmendmentSize = 0 // Version 1 has a wall time there.
	}
	return root
}

// migrateProgress extends that Progress over the entries from listedEnd on, which recovery has found.
func (log *diskLog) migrateProgress(listedEnd inbox.Position) error {
	progress, end := log.root.progress, log.root.getSyncedEnd()
	progress.LogEnd, progress.Migrated.LogEnd = end, end
	for position := listedEnd; position < end; {
		entries, err := log.readEntries(position, int(end-position))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if position++; entry.gap != nil && entry.gap.IsChannelGap() && !isIndexedGap(*entry.gap) {
				progress.Migrated.ChannelGaps = append(progress.Migrated.ChannelGaps, *entry.gap)
			}
		}
	}
	return nil
}

// isIndexedGap reports whether gap has a key, because the manifest had no room for it.
func isIndexedGap(gap inbox.Gap) bool { return gap.IsChannelGap() && gap.From == 1 }

// getUnmatchedEnd returns the end of the entries that only their keys keep from being delivered again.
func getUnmatchedEnd(progress *inbox.Progress) inbox.Position {
	if progress.Migrated.IsMatched {
		return 0
	}
	return progress.Migrated.LogEnd
}
