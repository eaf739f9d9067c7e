package api

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/segmentio/asm/base64"

	"treecast/client"
	"treecast/internal/format/clock"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/query"
)

// entryEncoder formats a receive time once for all entries of one second.
type entryEncoder struct {
	second     clock.Network
	secondText []byte
	// addsFingerprints gives each message the member fingerprint.
	addsFingerprints bool
	// isBinary makes each message a binary entry of client.BinaryStreamType.
	isBinary bool
}

// eventEncoder reuses a buffer that is small enough to stay in the processor's cache.
type eventEncoder struct {
	entryEncoder
	buffer []byte
}

// writeEvents sends entries as server-sent events, or idleText if there are none. It reports whether the client is still reading.
func (encoder *eventEncoder) writeEvents(writer http.ResponseWriter, entries []inboxlog.Entry, idleText string) bool {
	const largeEventSize = 6 << 10
	buffer := encoder.buffer[:0]
	if len(entries) == 0 {
		buffer = append(buffer, idleText...)
	}
	for _, entry := range mergeSkips(entries) {
		if len(buffer)+largeEventSize > writeChunkSize {
			if !writeBatch(writer, buffer) {
				return false
			}
			buffer = buffer[:0]
		}
		buffer = append(append(buffer, "id: "...), entry.Cursor...)
		if encoder.isBinary && entry.Gap == nil {
			buffer = encoder.appendBinaryField(buffer, entry)
		} else {
			buffer = encoder.appendEntry(append(buffer, "\ndata: "...), entry)
		}
		buffer = append(buffer, "\n\n"...)
	}
	encoder.buffer = buffer
	return writeBatch(writer, buffer) && http.NewResponseController(writer).Flush() == nil
}

// appendBinaryField writes the size with leading zeros, because it is known only afterwards.
func (encoder *eventEncoder) appendBinaryField(buffer []byte, entry inboxlog.Entry) []byte {
	buffer = append(buffer, "\nbinary: 00000\n"...)
	start := len(buffer)
	buffer = encoder.appendEntry(buffer, entry)
	for index, size := start-2, len(buffer)-start; size > 0; index, size = index-1, size/10 {
		buffer[index] += byte(size % 10)
	}
	return buffer
}

// appendListItem appends the entry at index of a JSON array. Package client relies
// on each entry having a line of its own.
func (encoder *entryEncoder) appendListItem(buffer []byte, entry inboxlog.Entry, index int) []byte {
	if index > 0 {
		buffer = append(buffer, ',')
	}
	return encoder.appendEntry(append(buffer, '\n'), entry)
}

// appendEntry appends the JSON of a client.Entry. It runs for every delivery, so
// it encodes a message by hand; cursors are URL-safe base64 and need no escaping.
// The members that differ between nodes come first, so that the lab can compare the
// rest as bytes. The payload is last, which lets package client decode it without a
// JSON scan.
func (encoder *entryEncoder) appendEntry(buffer []byte, entry inboxlog.Entry) []byte {
	if entry.Gap != nil {
		encoded, _ := json.Marshal(convertGap(entry)) // Every clock.Network has a valid year.
		return append(buffer, encoded...)
	}
	id, tag := entry.Message.ID(), entry.Message.Tag()
	buffer = append(append(buffer, `{"cursor":"`...), entry.Cursor...)
	if second := entry.AppendTime / clock.Network(time.Second); second != encoder.second || encoder.secondText == nil {
		encoder.second, encoder.secondText = second, time.Unix(int64(second), 0).UTC().AppendFormat(encoder.secondText[:0], time.RFC3339)
	}
	buffer = append(append(buffer, `","received_at":"`...), encoder.secondText...)
	buffer = appendHex(append(buffer, `","id":"`...), id)
	buffer = appendHex(append(buffer, `","tag":"`...), tag)
	buffer = strconv.AppendUint(append(buffer, `","sequence":`...), uint64(entry.Message.Sequence()), 10)
	if entry.Message.IsLast() {
		buffer = append(buffer, `,"last":true`...)
	}
	if entry.Annotation != nil && (entry.Annotation.AuthorKey != "" || entry.Annotation.DeskName != "") {
		members, _ := json.Marshal(entry.Annotation.Annotation) // No field can fail.
		buffer = append(append(buffer, ','), members[1:len(members)-1]...)
	}
	if entry.KeptCursor != "" {
		buffer = append(append(append(buffer, `,"kept_cursor":"`...), entry.KeptCursor...), '"')
	}
	if entry.IsBackfilled {
		buffer = append(buffer, `,"archived":true`...)
	}
	if encoder.addsFingerprints {
		buffer = append(appendBase64(append(buffer, `,"fingerprint":"`...), query.ComputeFingerprint(entry.GetPayload())), '"')
	}
	if buffer = append(buffer, `,"payload":"`...); encoder.isBinary {
		return append(append(buffer, "\"}\x00"...), entry.GetPayload()...)
	}
	return append(appendBase64(buffer, entry.GetPayload()), `"}`...)
}

// hexDigitPairs maps a byte to its two digits.
var hexDigitPairs = func() (pairs [256][2]byte) {
	for value := range pairs {
		hex.Encode(pairs[value][:], []byte{byte(value)})
	}
	return pairs
}()

// appendHex takes one lookup per byte, where encoding/hex takes two.
func appendHex(buffer []byte, data [32]byte) []byte {
	var digits [2 * len(data)]byte
	for index, value := range data {
		*(*[2]byte)(digits[2*index:]) = hexDigitPairs[value]
	}
	return append(buffer, digits[:]...)
}

// appendBase64 uses vector instructions, which encoding/base64 lacks.
func appendBase64(buffer, data []byte) []byte {
	size := base64.StdEncoding.EncodedLen(len(data))
	buffer = slices.Grow(buffer, size)
	base64.StdEncoding.Encode(buffer[len(buffer):][:size], data)
	return buffer[:len(buffer)+size]
}

func convertGap(stored inboxlog.Entry) client.Entry {
	gap := stored.Gap
	entry := client.Entry{Cursor: stored.Cursor, KeptCursor: stored.KeptCursor, Gap: &client.Gap{EntryCount: gap.EntryCount}}
	switch missed := gap.Missed; {
	case gap.Reason == inboxlog.GapRetention:
		entry.Gap.Kind = client.GapRetention
	case gap.Reason == inboxlog.GapUnreadable:
		entry.Gap.Kind = client.GapUnreadable
	case missed.IsSkip():
		entry.Gap = convertSkips(stored.SkippedIDs)
	case missed.IsChannelGap():
		entry.Gap.IsSkipped = missed.RepeatsSkip()
		entry.Gap.Kind, entry.Tag, entry.Sequence = client.GapChannel, missed.Tag.String(), missed.Sequence
	default:
		entry.Gap.Kind, entry.Gap.From, entry.Gap.Until = client.GapTime, convertTime(missed.From), convertTime(missed.Until)
		if missed.HasTag() {
			entry.Gap.Kind, entry.Tag = client.GapBlocked, missed.Tag.String()
		}
	}
	return entry
}
