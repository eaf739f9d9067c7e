package store

import (
	"slices"

	"treecast/internal/core/inbox"
)

// A copy of a running node's directory can have a manifest that is later than its other files. The messages
// that it lacks are delivered again, so a cursor that has passed them belongs to another history.

// splitEpochsAtMissingRecords starts an epoch at the first entry of each short segment whose key is lost.
// It skips a segment that it cannot read, which the next start examines again.
func (log *diskLog) splitEpochsAtMissingRecords() {
	firstUnindexed := log.root.IndexedEnd
	for _, files := range log.keyFiles {
		for _, opened := range files {
			if !opened.isIntact() {
				firstUnindexed = min(firstUnindexed, opened.First)
			}
		}
	}
	for _, listed := range log.root.segments {
		if listed.getEnd() <= firstUnindexed || !log.isSegmentShort(listed) {
			continue
		}
		first := max(listed.First, firstUnindexed)
		entries, err := log.readIndex(listed, first, int(listed.getEnd()-first))
		if index := slices.IndexFunc(entries, isLost); index >= 0 && err == nil {
			position := first + inbox.Position(index)
			// Every start derives the same ID, so that cursors are rejected only once.
			log.root.epochs = replaceEpochsFrom(log.root.epochs, epoch{uint64(listed.Seed)<<32 ^ uint64(position), position})
		}
	}
}

func (log *diskLog) isSegmentShort(listed segment) bool {
	size, err := getFileSize(log.files, log.getPath(listed.getName(segmentSuffix)))
	return size < listed.Size && (err == nil || isDamage(err))
}

// replaceEpochsFrom gives the positions from added.First on to added, unless epochs already has it or has dropped it.
func replaceEpochsFrom(epochs []epoch, added epoch) []epoch {
	if slices.Contains(epochs, added) || epochs[0].First > added.First {
		return epochs
	}
	for len(epochs) > 1 && epochs[len(epochs)-1].First >= added.First {
		epochs = epochs[:len(epochs)-1]
	}
	return append(epochs, added)
}
