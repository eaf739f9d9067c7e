package inboxlog

import (
	"cmp"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/host/diskio"
)

// A copy of a running node's directory can lack files that its manifest lists. A message of which it has no key, and that
// the Progress does not cover, is delivered again. So a cursor that has passed it belongs to another history.

// splitEpochsAtLostKeys rejects such cursors only once, because every start derives the same epochs.
func (log *diskLog) splitEpochsAtLostKeys() {
	epochs := log.listEpochsOfLostKeys()
	slices.SortFunc(epochs, func(a, b epoch) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.ID, b.ID)) })
	for _, added := range slices.CompactFunc(epochs, func(a, b epoch) bool { return a.First == b.First }) {
		log.root.epochs = replaceEpochsFrom(log.root.epochs, added)
	}
}

// listEpochsOfLostKeys returns an epoch for each missing key file of removed and unmatched records, and for each short
// segment with such a message. It skips a segment that it cannot read, which the next start examines again.
func (log *diskLog) listEpochsOfLostKeys() (epochs []epoch) {
	firstUnindexed, unmatchedEnd := log.root.IndexedEnd, getUnmatchedEnd(log.root.progress)
	for _, files := range log.keyFiles {
		for _, opened := range files {
			if !opened.isIntact() {
				firstUnindexed = min(firstUnindexed, opened.First)
			}
			if opened.isDeleted.Load() && opened.isDamaged.Load() && opened.First < min(log.root.Start, unmatchedEnd) {
				epochs = append(epochs, epoch{opened.ID, opened.First})
			}
		}
	}
	for _, listed := range log.root.segments {
		if listed.getEnd() <= firstUnindexed || !log.isSegmentShort(listed) {
			continue
		}
		entries, err := log.readIndex(listed, listed.First, int(listed.Count))
		for index := range entries {
			if position := listed.First + inbox.Position(index); unmatchedEnd <= position && position < log.root.progress.LogEnd {
				entries[index] = indexEntry{}
			}
		}
		if err == nil && slices.ContainsFunc(entries[max(listed.First, firstUnindexed)-listed.First:], isLost) {
			// The position must not depend on firstUnindexed, which changes between starts.
			position := listed.First + inbox.Position(slices.IndexFunc(entries, isLost))
			epochs = append(epochs, epoch{uint64(listed.Seed)<<32 ^ uint64(position), position})
		}
	}
	return epochs
}

func (log *diskLog) isSegmentShort(listed segment) bool {
	size, err := diskio.GetFileSize(log.files, log.getPath(listed.getName(segmentSuffix)))
	return size < listed.Size && (err == nil || diskio.IsDamage(err))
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
