package wire

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"treecast/internal/format/extension"
	"treecast/internal/format/message"
)

// MaxToggledTagCount bounds Postponement.ToggledTags.
const MaxToggledTagCount = 120

// postponementTag is that of the optional extension field that holds a Postponement.
const postponementTag extension.Tag = 0x0100

// TagPrefix is the first 8 bytes of a channel's tag.
type TagPrefix uint64

// GetTagPrefix returns the prefix of tag.
func GetTagPrefix(tag message.Tag) TagPrefix { return TagPrefix(binary.BigEndian.Uint64(tag[:])) }

// Postponement moves channels from StreamLive to StreamHistory during a catch-up.
type Postponement struct {
	// SkippedEnd, unless it is 0, extends the sender's StreamHistory to this position, because
	// its StreamLive skips messages of postponed channels before it.
	SkippedEnd uint64
	// ToggledTags enter or leave the set of channels that the sender takes from StreamHistory alone.
	ToggledTags []TagPrefix
}

// listFields returns all extension fields of the frame, in ascending order of tag.
func (frame *Frame) listFields() []extension.Field {
	if frame.Postponement == nil {
		return frame.UnknownFields
	}
	value := binary.BigEndian.AppendUint64(nil, frame.Postponement.SkippedEnd)
	for _, tag := range frame.Postponement.ToggledTags {
		value = binary.BigEndian.AppendUint64(value, uint64(tag))
	}
	fields := append(slices.Clone(frame.UnknownFields), extension.Field{Tag: postponementTag, Value: value})
	slices.SortFunc(fields, func(a, b extension.Field) int { return cmp.Compare(a.Tag, b.Tag) })
	return fields
}

// setFields is the inverse of listFields.
func (frame *Frame) setFields(fields []extension.Field) error {
	for _, field := range fields {
		if field.Tag != postponementTag {
			frame.UnknownFields = append(frame.UnknownFields, field)
			continue
		}
		if size := len(field.Value); size == 0 || size%8 != 0 || size/8-1 > MaxToggledTagCount {
			return fmt.Errorf("postponement has %d bytes; expected 8, and 8 for each of at most %d tags", size, MaxToggledTagCount)
		}
		reader := frameReader{remaining: field.Value}
		frame.Postponement = &Postponement{SkippedEnd: reader.checkLimit("position", reader.readFixed(), maxPosition)}
		for len(reader.remaining) > 0 {
			frame.Postponement.ToggledTags = append(frame.Postponement.ToggledTags, TagPrefix(reader.readFixed()))
		}
		if reader.err != nil {
			return reader.err
		}
	}
	return nil
}
