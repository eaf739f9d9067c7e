// Package extension encodes the tagged fields with which a later release extends the
// roster and the frames. A build skips an optional field that it does not know, and
// reports a critical one as ErrUpgradeRequired.
//
//	tag(2) size(2) value, for each field, in ascending order of tag
package extension

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// MaxSize bounds the encoding of a list of fields.
const MaxSize = 1024

const headerSize = 2 + 2

// ErrUpgradeRequired is wrapped by the errors for input that only a later release can use.
var ErrUpgradeRequired = errors.New("upgrade required")

// Tag identifies a field within its format. A tag is never reused.
type Tag uint16

// Critical is the bit of a Tag that forbids skipping the field.
const Critical Tag = 1 << 15

// Field is one tagged value. An empty Value is nil.
type Field struct {
	Tag   Tag
	Value []byte
}

// Append appends the encoding of fields, whose tags must ascend, to encoded.
func Append(encoded []byte, fields []Field) []byte {
	for _, field := range fields {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(field.Tag))
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(field.Value)))
		encoded = append(encoded, field.Value...)
	}
	return encoded
}

// Parse is the inverse of Append, and accepts no other encoding. It copies the values.
func Parse(encoded []byte) ([]Field, error) {
	if len(encoded) > MaxSize {
		return nil, fmt.Errorf("extension fields have %d bytes; the limit is %d", len(encoded), MaxSize)
	}
	var fields []Field
	for len(encoded) > 0 {
		if len(encoded) < headerSize {
			return nil, errors.New("extension field is truncated in its header")
		}
		field := Field{Tag: Tag(binary.BigEndian.Uint16(encoded))}
		end := headerSize + int(binary.BigEndian.Uint16(encoded[2:]))
		if len(encoded) < end {
			return nil, fmt.Errorf("extension field %#04x is truncated", field.Tag)
		}
		if len(fields) > 0 && field.Tag <= fields[len(fields)-1].Tag {
			return nil, fmt.Errorf("extension field %#04x is repeated or out of order", field.Tag)
		}
		if end > headerSize {
			field.Value = bytes.Clone(encoded[headerSize:end])
		}
		fields = append(fields, field)
		encoded = encoded[end:]
	}
	return fields, nil
}

// CheckSkippable returns an error that wraps ErrUpgradeRequired if a field of unknown is critical.
func CheckSkippable(unknown []Field) error {
	for _, field := range unknown {
		if field.Tag&Critical != 0 {
			return fmt.Errorf("%w: this build does not know the critical field %#04x", ErrUpgradeRequired, field.Tag)
		}
	}
	return nil
}
