// Package codec is the encoding of checkpoints, epochs and the directories' messages: big-endian
// values of fixed size, and lists of them with a 4-byte count.
package codec

import (
	"encoding/binary"
	"fmt"
)

// Append appends the encoding of values, which have fixed sizes.
func Append(encoded []byte, values ...any) []byte {
	for _, value := range values {
		var err error
		if encoded, err = binary.Append(encoded, binary.BigEndian, value); err != nil {
			panic(fmt.Sprintf("codec: encoding %T: %v", value, err))
		}
	}
	return encoded
}

// AppendList appends the count of items, and then them.
func AppendList[Item any](encoded []byte, items []Item) []byte {
	return Append(encoded, uint32(len(items)), items)
}

// Reader is the inverse of Append and AppendList.
type Reader struct {
	Remaining []byte
	// Err is the first failure. Nothing is read after it.
	Err error
}

// HasMore reports whether input remains to be read.
func (reader *Reader) HasMore() bool { return reader.Err == nil && len(reader.Remaining) > 0 }

// Finish returns Err, or an error for unread bytes.
func (reader *Reader) Finish() error {
	if reader.HasMore() {
		return fmt.Errorf("%d trailing bytes", len(reader.Remaining))
	}
	return reader.Err
}

// ReadValues fills values, which are pointers or slices.
func (reader *Reader) ReadValues(values ...any) {
	for _, value := range values {
		if reader.Err == nil {
			size, err := binary.Decode(reader.Remaining, binary.BigEndian, value)
			reader.Remaining, reader.Err = reader.Remaining[size:], err
		}
	}
}

// readCount reads the length of a list, which must fit into the remaining input.
func (reader *Reader) readCount(itemSize int) int {
	var count uint32
	if reader.ReadValues(&count); uint64(count)*uint64(itemSize) > uint64(len(reader.Remaining)) {
		reader.Err = fmt.Errorf("a list of %d items exceeds the remaining %d bytes", count, len(reader.Remaining))
		return 0
	}
	return int(count)
}

// ReadBytes returns a list of bytes as a part of the input.
func (reader *Reader) ReadBytes() []byte { return reader.ReadItems(1) }

// ReadItems returns a list of encoded items of itemSize bytes as a part of the input.
func (reader *Reader) ReadItems(itemSize int) []byte {
	size := itemSize * reader.readCount(itemSize)
	value := reader.Remaining[:size:size]
	reader.Remaining = reader.Remaining[size:]
	return value
}

// ReadList returns nil for an empty list.
func ReadList[Item any](reader *Reader) (items []Item) {
	if count := reader.readCount(binary.Size(new(Item))); count > 0 {
		items = make([]Item, count)
		reader.ReadValues(items)
	}
	return items
}

// NewReader returns a Reader that has read values from the start of encoded.
func NewReader(encoded []byte, values ...any) *Reader {
	reader := &Reader{Remaining: encoded}
	reader.ReadValues(values...)
	return reader
}

// Decode reports whether encoded consists of exactly values.
func Decode(encoded []byte, values ...any) bool { return NewReader(encoded, values...).Finish() == nil }
