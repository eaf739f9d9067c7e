package client

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"strconv"
	"strings"

	"github.com/segmentio/asm/ascii"
	"github.com/segmentio/asm/base64"
)

// entryPrefix starts the JSON of every entry.
const entryPrefix = `{"cursor":"`

// DecodeEntry equals json.Unmarshal for valid JSON. It is many times faster for a
// message in the layout that a node writes. It also reads the binary entries of FollowBinary.
func DecodeEntry(data []byte) (Entry, error) {
	data, payload, isBinary := bytes.Cut(data, []byte{0})
	entry, err := decodeJSONEntry(data)
	if isBinary {
		entry.Payload = bytes.Clone(payload)
	}
	return entry, err
}

func decodeJSONEntry(data []byte) (Entry, error) {
	if entry, isDecoded := decodeMessage(data); isDecoded {
		return entry, nil
	}
	var entry Entry
	err := json.Unmarshal(data, &entry)
	return entry, err
}

// decodeMessage fails for any other order of members, and for escape sequences.
func decodeMessage(data []byte) (entry Entry, isDecoded bool) {
	head, tail, _ := bytes.Cut(data, []byte(`,"payload":"`))
	encodedPayload, isLast := bytes.CutSuffix(tail, []byte(`"}`))
	if !isLast || !ascii.ValidPrint(head) || bytes.IndexByte(head, '\\') >= 0 {
		return Entry{}, false
	}
	rest, isValid := string(head), true
	cutValue := func(prefix string) (value string) {
		isValid = isValid && strings.HasPrefix(rest, prefix)
		value, rest, _ = strings.Cut(strings.TrimPrefix(rest, prefix), `"`)
		return value
	}
	entry.Cursor = cutValue(entryPrefix)
	timeErr := entry.ReceivedAt.UnmarshalText([]byte(cutValue(`,"received_at":"`)))
	entry.ID, entry.Tag = cutValue(`,"id":"`), cutValue(`,"tag":"`)
	rest, entry.IsLast = strings.CutSuffix(rest, `,"last":true`)
	sequenceText, hasSequence := strings.CutPrefix(rest, `,"sequence":`)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 32)
	entry.Payload = make([]byte, base64.StdEncoding.DecodedLen(len(encodedPayload)))
	payloadSize, payloadErr := base64.StdEncoding.Decode(entry.Payload, encodedPayload)
	if !isValid || !hasSequence || cmp.Or(timeErr, sequenceErr, payloadErr) != nil {
		return Entry{}, false
	}
	entry.Sequence, entry.Payload = uint32(sequence), entry.Payload[:payloadSize]
	return entry, true
}

// decodePage decodes entries while the node still writes later ones. Each has a line
// of its own, and the other lines form a page without entries.
func decodePage(body io.Reader) (page Page, err error) {
	var envelope []byte
	var entries []Entry
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, streamBufferSize), streamBufferSize)
	for lines.Scan() {
		if !bytes.HasPrefix(lines.Bytes(), []byte(entryPrefix)) {
			envelope = append(envelope, lines.Bytes()...)
			continue
		}
		entry, err := DecodeEntry(bytes.TrimSuffix(lines.Bytes(), []byte(",")))
		if err != nil {
			return Page{}, cmp.Or(lines.Err(), err)
		}
		entries = append(entries, entry)
	}
	err = cmp.Or(lines.Err(), json.Unmarshal(envelope, &page))
	page.Entries = append(entries, page.Entries...)
	return page, err
}
