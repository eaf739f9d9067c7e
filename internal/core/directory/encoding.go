package directory

import (
	"encoding/binary"
	"fmt"

	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

// appendFixed appends the big-endian encoding of values, which have fixed sizes.
func appendFixed(encoded []byte, values ...any) []byte {
	for _, value := range values {
		var err error
		if encoded, err = binary.Append(encoded, binary.BigEndian, value); err != nil {
			panic(fmt.Sprintf("directory: encoding %T: %v", value, err))
		}
	}
	return encoded
}

func appendList[Item any](encoded []byte, items []Item) []byte {
	return appendFixed(encoded, uint32(len(items)), items)
}

// decoder is the inverse of appendFixed and appendList. It reads nothing after its first failure.
type decoder struct {
	remaining []byte
	hasFailed bool
}

func (reader *decoder) hasMore() bool    { return !reader.hasFailed && len(reader.remaining) > 0 }
func (reader *decoder) isComplete() bool { return !reader.hasFailed && len(reader.remaining) == 0 }

func (reader *decoder) readFixed(values ...any) {
	for _, value := range values {
		if !reader.hasFailed {
			size, err := binary.Decode(reader.remaining, binary.BigEndian, value)
			reader.remaining, reader.hasFailed = reader.remaining[size:], err != nil
		}
	}
}

// readCount reads the length of a list, which must fit into the remaining input.
func (reader *decoder) readCount(itemSize int) int {
	var count uint32
	if reader.readFixed(&count); uint64(count)*uint64(itemSize) > uint64(len(reader.remaining)) {
		reader.hasFailed = true
		return 0
	}
	return int(count)
}

// readBytes returns a part of the input.
func (reader *decoder) readBytes() []byte {
	size := reader.readCount(1)
	value := reader.remaining[:size:size]
	reader.remaining = reader.remaining[size:]
	return value
}

func readList[Item any](reader *decoder) []Item {
	items := make([]Item, reader.readCount(binary.Size(new(Item))))
	reader.readFixed(items)
	return items
}

// decodeFixed reports whether encoded consists of exactly values.
func decodeFixed(encoded []byte, values ...any) bool {
	reader := decoder{remaining: encoded}
	reader.readFixed(values...)
	return reader.isComplete()
}

// parseBodies returns the valid messages among the first maxCount of a sequence of byte lists. They refer to encoded.
func parseBodies(network keys.NetworkID, encoded []byte, maxCount int) (bodies []*message.Message) {
	for reader := (decoder{remaining: encoded}); reader.hasMore() && maxCount > 0; maxCount-- {
		if body, err := message.ParseTrusted(network, reader.readBytes()); err == nil {
			bodies = append(bodies, body)
		}
	}
	if message.Verify(bodies...) == nil {
		return bodies
	}
	valid := bodies[:0]
	for _, body := range bodies {
		if message.Verify(body) == nil {
			valid = append(valid, body)
		}
	}
	return valid
}
