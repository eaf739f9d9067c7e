package inboxlog

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// A note is a record without a position of its own. It makes durable, with a commit's one sync, what another file has
// only in the page cache. It precedes the commit's last record, so it is kept exactly as long as that is.

const (
	maxNoteBodySize = 1<<16 - 1
	maxNoteSize     = recordHeaderSize + maxNoteBodySize + diskformat.ChecksumSize
	// sectorSize is the most that one fault is assumed to destroy.
	sectorSize = 4096
)

// note is a record of kindIndexNote or kindCheckpointNote.
type note struct {
	kind entryKind
	// first is the position of an index note's first entry.
	first inbox.Position
	body  []byte
}

func (stored note) appendTo(output []byte, syncedEnd inbox.Position, seed uint32) []byte {
	return appendRecord(output, recordHeader{kind: stored.kind, position: stored.first, syncedEnd: syncedEnd}, stored.body, seed)
}

// decodeNote returns the note at the start of data and its size, or size 0 if there is no valid one. Its body refers to data.
func decodeNote(data []byte, seed uint32) (decoded note, size int) {
	if len(data) == 0 || !entryKind(data[0]).isNote() {
		return note{}, 0
	}
	if size = verifyRecord(data, seed); size == 0 {
		return note{}, 0
	}
	return note{entryKind(data[0]), getRecordPosition(data), data[recordHeaderSize : size-diskformat.ChecksumSize]}, size
}

// appendIndexNote appends the unsynced index entries of the records that share no sector with offset, and returns their count.
func (writer *segmentWriter) appendIndexNote(output []byte, offset int64) (_ []byte, count int) {
	listed := writer.segment
	stored := note{kind: kindIndexNote, first: listed.getEnd() - inbox.Position(len(writer.unsyncedIndex))}
	for _, entry := range writer.unsyncedIndex[:min(len(writer.unsyncedIndex), maxNoteBodySize/indexEntrySize)] {
		if entry.getEndOffset() > offset-offset%sectorSize {
			break
		}
		stored.body, count = entry.appendTo(stored.body, listed.Seed+uint32(stored.first)+uint32(count)), count+1
	}
	if count == 0 {
		return output, 0
	}
	return stored.appendTo(output, listed.getEnd(), listed.Seed), count
}

// copyIndexEntries fills the unknown and the lost ones of a segment's entries from an index note.
func (stored note) copyIndexEntries(listed segment, entries []indexEntry) {
	for position, body := stored.first, stored.body; stored.kind == kindIndexNote && len(body) >= indexEntrySize; position, body = position+1, body[indexEntrySize:] {
		if index := position - listed.First; index < inbox.Position(len(entries)) && isMissing(entries[index]) {
			entries[index] = decodeIndexEntry((*[indexEntrySize]byte)(body), listed.Seed+uint32(position))
		}
	}
}

// replayCheckpoints stores the checkpoints of the notes again. The Progress covers those before its LogEnd, because it
// was saved after a sync of all checkpoints. What cannot be read is fetched again.
func (log *diskLog) replayCheckpoints() {
	for _, listed := range log.root.segments {
		if listed.getEnd() <= log.root.progress.LogEnd {
			continue
		}
		first, offset := max(log.root.progress.LogEnd, listed.First+1)-1, segmentHeaderSize
		entries, _ := log.readAvailableIndex(listed, first, int(listed.getEnd()-first))
		for index, entry := range entries {
			if first+inbox.Position(index) >= log.root.progress.LogEnd && int64(entry.offset) > offset {
				data := make([]byte, int64(entry.offset)-offset)
				_ = diskio.ReadRange(log.files.FileSystem, log.getPath(listed.getName(segmentSuffix)), offset, data)
				log.replayNotes(data, listed.Seed)
			}
			offset = entry.getEndOffset()
		}
	}
}

func (log *diskLog) replayNotes(data []byte, seed uint32) {
	for len(data) > 0 {
		stored, size := decodeNote(data, seed)
		if data = data[max(size, 1):]; stored.kind != kindCheckpointNote {
			continue
		}
		if checkpoint, err := chain.ParseCheckpoint(stored.body); err == nil && !log.isCheckpointReplaced(checkpoint) {
			log.PutCheckpoint(checkpoint)
		}
	}
}

// isCheckpointReplaced reports whether the files have another checkpoint at one of noted's positions. That is a later one, because no replacement becomes a note.
func (log *diskLog) isCheckpointReplaced(noted *chain.Checkpoint) bool {
	for source := findCheckpointFile(noted.Listed.First); chain.Position(source) < noted.Listed.End; source += positionsPerFile {
		span := noted.Listed.Intersect(source.getPositions())
		locators := log.readLocators(source, span)
		for index, locator := range locators {
			if locator == 0 || index > 0 && locator == locators[index-1] {
				continue
			}
			if stored, _ := log.readStoredCheckpoint(checkpointQuery{position: span.First + chain.Position(index)}); stored != nil && stored.Hash() != noted.Hash() {
				return true
			}
		}
	}
	return false
}
