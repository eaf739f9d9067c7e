package store

import (
	"cmp"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
)

// A copy of a running node's directory can have a manifest that is later than its other files. The messages
// that it lacks are delivered again, so a cursor that has passed them belongs to another history.

// splitEpochsAtLostKeys rejects such cursors only once, because every start derives the same epochs.
func (log *diskLog) splitEpochsAtLostKeys() (hasLostKeys bool) {
	epochs := log.listEpochsOfLostKeys()
	slices.SortFunc(epochs, func(a, b epoch) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.ID, b.ID)) })
	for _, added := range slices.CompactFunc(epochs, func(a, b epoch) bool { return a.First == b.First }) {
		log.root.epochs = replaceEpochsFrom(log.root.epochs, added)
	}
	return len(epochs) > 0
}

// excludeForgottenPredecessors adds a channel gap, without an entry, before each retained message whose
// predecessor has no key. A neighbor could otherwise supply that predecessor out of order.
func (log *diskLog) excludeForgottenPredecessors() error {
	lastSequences := map[message.Tag]uint32{}
	for position := log.root.Start; position < log.root.getSyncedEnd(); {
		entries, err := log.readEntries(position, maxSegmentEntryCount)
		if err != nil {
			return err
		}
		position += inbox.Position(len(entries))
		for _, entry := range entries {
			if successor := entry.message; successor != nil && successor.HasPredecessor() {
				if lastSequences[successor.Tag()] != successor.Sequence()-1 {
					log.excludeIfForgotten(successor)
				}
				lastSequences[successor.Tag()] = successor.Sequence()
			}
		}
	}
	return nil
}

func (log *diskLog) excludeIfForgotten(successor *message.Message) {
	gap := inbox.Gap{Tag: successor.Tag(), Sequence: successor.Sequence() - 1, Hour: successor.Hour()}
	found, _ := log.searchKeyFiles(successor.PredecessorFingerprint().Key(log.salt)) // a needless gap only takes room
	if !found.isLogged && len(log.root.channelGaps) < inbox.MaxChannelGapCount && !slices.Contains(log.root.channelGaps, gap) {
		log.root.channelGaps = append(log.root.channelGaps, gap)
	}
}

// listEpochsOfLostKeys returns an epoch for each missing key file of removed records, and for each short
// segment with a lost key. It skips a segment that it cannot read, which the next start examines again.
func (log *diskLog) listEpochsOfLostKeys() (epochs []epoch) {
	firstUnindexed := log.root.IndexedEnd
	for _, files := range log.keyFiles {
		for _, opened := range files {
			if !opened.isIntact() {
				firstUnindexed = min(firstUnindexed, opened.First)
			}
			if opened.isDeleted.Load() && opened.isDamaged.Load() && opened.First < log.root.Start {
				epochs = append(epochs, epoch{opened.ID, opened.First})
			}
		}
	}
	for _, listed := range log.root.segments {
		if listed.getEnd() <= firstUnindexed || !log.isSegmentShort(listed) {
			continue
		}
		entries, err := log.readIndex(listed, listed.First, int(listed.Count))
		if err == nil && slices.ContainsFunc(entries[max(listed.First, firstUnindexed)-listed.First:], isLost) {
			// The position must not depend on firstUnindexed, which changes between starts.
			position := listed.First + inbox.Position(slices.IndexFunc(entries, isLost))
			epochs = append(epochs, epoch{uint64(listed.Seed)<<32 ^ uint64(position), position})
		}
	}
	return epochs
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
