package inboxlog

import (
	"encoding/binary"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
)

// entryKind says what a position of the log holds.
type entryKind uint8

const (
	// kindUnknown marks an entry that failed its checksum. It is never stored.
	kindUnknown entryKind = iota
	kindMessage
	kindGap
	// kindLost marks, in an index, a synced entry of which nothing could be read.
	kindLost
	// kindReplica is a message that readers never get (inbox.Log.AppendReplica).
	kindReplica
	// These two are notes (note.go), and have no index entry.
	kindIndexNote
	kindCheckpointNote
)

func (kind entryKind) isNote() bool { return kind == kindIndexNote || kind == kindCheckpointNote }

const (
	// The header ends with the tag, which a search could otherwise find only by hashing.
	recordHeaderSize = 1 + 2 + 8 + 8 + 8 + 32
	maxRecordSize    = recordHeaderSize + message.MaxEncodedSize + diskformat.ChecksumSize
	indexEntrySize   = 1 + 2 + 4 + 8 + 20 + diskformat.ChecksumSize
)

// logEntry is the content of one position. Its zero value is an unreadable entry.
type logEntry struct {
	message    *message.Message
	gap        *inbox.Gap
	appendTime clock.Network
	isReplica  bool
}

func (entry logEntry) getKind() entryKind {
	switch {
	case entry.isReplica:
		return kindReplica
	case entry.message != nil:
		return kindMessage
	case entry.gap != nil:
		return kindGap
	}
	return kindUnknown
}

func (entry logEntry) getFingerprint() message.Fingerprint {
	if entry.message == nil {
		return message.Fingerprint{}
	}
	return entry.message.Fingerprint()
}

// getIndexedFingerprint is getFingerprint, but includes skips, and the indexed gaps of earlier releases.
func (entry logEntry) getIndexedFingerprint() message.Fingerprint {
	if entry.gap != nil && entry.gap.IsSkip() {
		return entry.gap.GetSkipFingerprint()
	}
	if entry.gap != nil && isIndexedGap(*entry.gap) {
		return message.NewFingerprint(entry.gap.Hour, message.ID(entry.gap.Tag))
	}
	return entry.getFingerprint()
}

// getMemorySize estimates the bytes that the entry keeps alive.
func (entry logEntry) getMemorySize() int {
	const overhead = 200
	if entry.message == nil {
		return overhead
	}
	return overhead + len(entry.message.Bytes())
}

// getAmendmentSize returns the size of the entry's record if that claims to be an amendment, and otherwise 0.
func (entry logEntry) getAmendmentSize() int64 {
	if entry.message == nil || !entry.message.ClaimsAmendment() {
		return 0
	}
	return entry.getRecordSize()
}

func (entry logEntry) getRecordSize() int64 {
	if entry.message == nil {
		return int64(recordHeaderSize + binary.Size(storedGap{}) + diskformat.ChecksumSize)
	}
	return int64(recordHeaderSize + len(entry.message.Bytes()) + diskformat.ChecksumSize)
}

// getTag returns the zero Tag for a gap.
func (entry logEntry) getTag() message.Tag {
	if entry.message == nil {
		return message.Tag{}
	}
	return entry.message.Tag()
}

// record is a logEntry in a segment file.
type record struct {
	logEntry
	position inbox.Position
	// syncedEnd is the log's when the record was written. It proves to recovery
	// that an invalid record before it is corrupt, not torn.
	syncedEnd inbox.Position
}

func (stored record) appendTo(output []byte, seed uint32) []byte {
	var body []byte
	if stored.message != nil {
		body = stored.message.Bytes()
	} else {
		body = diskformat.AppendValue(nil, storedGap(*stored.gap))
	}
	return appendRecord(output, recordHeader{stored.getKind(), stored.position, stored.syncedEnd, stored.appendTime, stored.getTag()}, body, seed)
}

type recordHeader struct {
	kind                entryKind
	position, syncedEnd inbox.Position
	appendTime          clock.Network
	tag                 message.Tag
}

func appendRecord(output []byte, header recordHeader, body []byte, seed uint32) []byte {
	start := len(output)
	output = byteOrder.AppendUint16(append(output, byte(header.kind)), uint16(len(body)))
	output = byteOrder.AppendUint64(output, uint64(header.position))
	output = byteOrder.AppendUint64(output, uint64(header.syncedEnd))
	output = byteOrder.AppendUint64(output, uint64(header.appendTime))
	return diskformat.AppendChecksum(append(append(output, header.tag[:]...), body...), start, seed)
}

// verifyRecord returns the size of the record or note at the start of data, or 0 if its header or checksum is invalid.
func verifyRecord(data []byte, seed uint32) (size int) {
	if len(data) < recordHeaderSize {
		return 0
	}
	kind := entryKind(data[0])
	size = recordHeaderSize + int(byteOrder.Uint16(data[1:])) + diskformat.ChecksumSize
	isEntry := (kind == kindMessage || kind == kindGap || kind == kindReplica) && size <= maxRecordSize
	if !isEntry && !kind.isNote() || size > len(data) {
		return 0
	}
	if _, isValid := diskformat.VerifyChecksum(data[:size], seed); !isValid {
		return 0
	}
	return size
}

func getRecordPosition(encoded []byte) inbox.Position {
	return inbox.Position(byteOrder.Uint64(encoded[3:]))
}

func getRecordSyncedEnd(encoded []byte) inbox.Position {
	return inbox.Position(byteOrder.Uint64(encoded[11:]))
}

func getRecordTag(encoded []byte) message.Tag {
	return message.Tag(encoded[recordHeaderSize-len(message.Tag{}):])
}

// getRecordPayload takes one whole record of kindMessage.
func getRecordPayload(encoded []byte) []byte {
	return message.FindPayload(encoded[recordHeaderSize : len(encoded)-diskformat.ChecksumSize])
}

// decodeRecord returns the record at the start of data and its size, or size 0 if
// there is no valid one. A decoded message refers to data.
func decodeRecord(network keys.NetworkID, data []byte, seed uint32) (decoded record, size int) {
	if size = verifyRecord(data, seed); size == 0 || entryKind(data[0]).isNote() {
		return record{}, 0
	}
	kind, content := entryKind(data[0]), data[:size-diskformat.ChecksumSize]
	decoded.position = getRecordPosition(content)
	decoded.syncedEnd = getRecordSyncedEnd(content)
	decoded.appendTime = clock.Network(byteOrder.Uint64(content[19:]))
	body := content[recordHeaderSize:]
	var err error
	if decoded.isReplica = kind == kindReplica; kind != kindGap {
		decoded.message, err = message.ParseTrusted(network, body)
	} else if len(body) == binary.Size(storedGap{}) {
		var gap storedGap
		_, err = binary.Decode(body, byteOrder, &gap)
		decoded.gap = (*inbox.Gap)(&gap)
	}
	if err != nil || decoded.getKind() != kind || decoded.getTag() != getRecordTag(content) {
		return record{}, 0
	}
	return decoded, size
}

// indexEntry locates and summarizes a record. It is written only after the
// record is synced.
type indexEntry struct {
	kind        entryKind
	size        uint16
	offset      uint32
	appendTime  clock.Network
	fingerprint message.Fingerprint
}

func newIndexEntry(entry logEntry, offset int64, size int) indexEntry {
	return indexEntry{entry.getKind(), uint16(size), uint32(offset), entry.appendTime, entry.getIndexedFingerprint()}
}

func (entry indexEntry) hasKey() bool { return entry.fingerprint != message.Fingerprint{} }

func (entry indexEntry) getEndOffset() int64 { return int64(entry.offset) + int64(entry.size) }

func (entry indexEntry) appendTo(output []byte, seed uint32) []byte {
	start := len(output)
	output = byteOrder.AppendUint16(append(output, byte(entry.kind)), entry.size)
	output = byteOrder.AppendUint32(output, entry.offset)
	output = byteOrder.AppendUint64(output, uint64(entry.appendTime))
	output = byteOrder.AppendUint32(output, uint32(entry.fingerprint.Hour))
	output = byteOrder.AppendUint64(output, entry.fingerprint.High)
	output = byteOrder.AppendUint64(output, entry.fingerprint.Low)
	return diskformat.AppendChecksum(output, start, seed)
}

// decodeIndexEntry returns an entry of kindUnknown if data is not valid.
func decodeIndexEntry(data *[indexEntrySize]byte, seed uint32) indexEntry {
	kind := entryKind(data[0])
	if _, isValid := diskformat.VerifyChecksum(data[:], seed); !isValid || kind == kindUnknown || kind > kindReplica {
		return indexEntry{}
	}
	return indexEntry{
		kind:       kind,
		size:       byteOrder.Uint16(data[1:]),
		offset:     byteOrder.Uint32(data[3:]),
		appendTime: clock.Network(byteOrder.Uint64(data[7:])),
		fingerprint: message.Fingerprint{
			Hour: message.Hour(byteOrder.Uint32(data[15:])),
			High: byteOrder.Uint64(data[19:]),
			Low:  byteOrder.Uint64(data[27:]),
		},
	}
}
