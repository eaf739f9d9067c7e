package kept

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"strings"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/inboxlog"
)

// Collection names the reason for which messages are kept. A message can be in several.
type Collection string

// The collections that belong to no watch.
const (
	// Replies has questions, answers and the tips that accept them.
	Replies Collection = "replies"
	// Amendments has backfilled corrections and retractions, whether or not they match.
	Amendments Collection = "amendments"
	// Searches has the results of searches in the network's archive.
	Searches Collection = "searches"
)

const watchPrefix = "watch "

// GetWatchCollection returns the collection of the watch with name.
func GetWatchCollection(name string) Collection { return Collection(watchPrefix + name) }

// GetWatchName is the inverse of GetWatchCollection.
func (collection Collection) GetWatchName() (name string, isWatch bool) {
	return strings.CutPrefix(string(collection), watchPrefix)
}

// Key orders the kept messages by their age. All copies of one entry of the log have the same.
type Key struct {
	AppendTime clock.Network
	// Position is that of the entry's cursor, or 0 for a backfilled message.
	Position inbox.Position
	IDPrefix [16]byte
}

// CompareTo is negative if key is older than other.
func (key Key) CompareTo(other Key) int {
	if order := cmp.Or(cmp.Compare(key.AppendTime, other.AppendTime), cmp.Compare(key.Position, other.Position)); order != 0 {
		return order
	}
	return bytes.Compare(key.IDPrefix[:], other.IDPrefix[:])
}

// cursorPrefix has a character that no cursor of the log has.
const cursorPrefix = "kept."

// FormatCursor returns the cursor with which a search starts at key.
func (key Key) FormatCursor() string {
	return cursorPrefix + base64.RawURLEncoding.EncodeToString(diskformat.AppendValue(nil, key))
}

// ParseCursor is the inverse of FormatCursor.
func ParseCursor(text string) (key Key, isValid bool) {
	encoded, hasPrefix := strings.CutPrefix(text, cursorPrefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(data) != binary.Size(key) {
		return Key{}, false
	}
	return diskformat.DecodeValue[Key](&diskformat.Decoder{Remaining: data}), true
}

// storedRecord is what a chunk's header has for one message.
type storedRecord struct {
	Key
	EpochID uint64
	// AuthorPrefix starts the author key of a tip with a secret, and is otherwise zero.
	AuthorPrefix [8]byte
	// Offset follows the header. Size includes the message's checksum.
	Offset uint32
	Size   uint16
}

// Record locates one kept message.
type Record struct {
	storedRecord
	// index is the record's in the header of chunk.
	index uint16
	chunk *chunk
}

// GetNumber is unique and durable, and ascends in the order of AddEntries.
func (record Record) GetNumber() uint64 { return record.chunk.number + uint64(record.index) }

// GetCollection returns the collection that has the record.
func (record Record) GetCollection() Collection { return record.chunk.collection }

// IsTipWithSecret reports whether the message accepts replies.
func (record Record) IsTipWithSecret() bool { return record.AuthorPrefix != [8]byte{} }

// IsBackfilled reports whether the message was never in the log.
func (record Record) IsBackfilled() bool { return record.Position == 0 }

// GetLogCursor returns the cursor that the message had in the log, or "". The log may have been lost since.
func (record Record) GetLogCursor() string {
	return inboxlog.JoinCursor(record.EpochID, record.Position)
}
