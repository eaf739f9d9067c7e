package chain

import (
	"crypto/sha256"
	"encoding/binary"

	"treecast/internal/format/message"
)

// The directories' index forgets a listing only after the hour of every version that its sender can have signed is closed, so no
// ID is listed twice. A successor follows its predecessor in the index, and so is never forgotten first. MayExpireIndex is the
// directories' side of that rule, and GetLastRenewalHour the senders'.
const (
	// IndexChunkLength is the distance between the positions whose running hash is stored. The index is transferred and expires in such chunks.
	IndexChunkLength = 4096
	// MinIndexLength listings follow a listing before its RenewalHours start.
	MinIndexLength = 1 << 24
	// RenewalHours is the least time for which a message can be renewed, and a channel can pause.
	RenewalHours message.Hour = 90 * 24
	// expiryMarginHours covers a version that is signed for the hour after its listing, and a step of network time.
	expiryMarginHours message.Hour = 24
)

// IndexRecord is what the index has of one listing.
type IndexRecord struct {
	ID                  message.ID
	PredecessorDistance Position
	// CheckpointHour is that of the checkpoint's Time. It is 0 in a rebuilt index, and in the records of a release without expiry.
	CheckpointHour message.Hour
}

// ExtendHash returns Header.IndexHash after record.
func (record *IndexRecord) ExtendHash(previous Hash) Hash {
	input := append(append(make([]byte, 0, 76), previous[:]...), record.ID[:]...)
	input = binary.BigEndian.AppendUint64(input, uint64(record.PredecessorDistance))
	if record.CheckpointHour != 0 {
		input = binary.BigEndian.AppendUint32(input, uint32(record.CheckpointHour))
	}
	return sha256.Sum256(input)
}

// MayExpireIndex reports whether the index may forget the listings that lie at least MinIndexLength positions before one of checkpointHour.
func (header *Header) MayExpireIndex(checkpointHour message.Hour) bool {
	return checkpointHour+RenewalHours+expiryMarginHours < header.FirstOpenHour
}

// GetLastRenewalHour returns the latest hour for which a message may be renewed. firstHour is that of
// the first version that can have been listed, and no position before firstPosition lists it.
func (header *Header) GetLastRenewalHour(firstHour message.Hour, firstPosition Position) message.Hour {
	if header.Listed.End <= firstPosition+MinIndexLength {
		firstHour = max(firstHour, message.GetHour(header.Time))
	}
	return firstHour + RenewalHours
}

// GetIndexSpan returns the positions that the index has after this checkpoint.
func (header *Header) GetIndexSpan() Range { return Range{header.IndexStart, header.Listed.End} }

// CoversIndex reports whether a directory that stores the index of stored can serve that of span.
// An index that starts within a chunk was rebuilt there, and so differs from all that start earlier.
func CoversIndex(stored, span Range) bool {
	return span.IsEmpty() || span.End <= stored.End && (span.First == stored.First || span.First > stored.First && span.First%IndexChunkLength == 0)
}
