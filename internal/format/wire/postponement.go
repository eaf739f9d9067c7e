package wire

import (
	"encoding/binary"
	"fmt"

	"treecast/internal/format/message"
)

// MaxToggledTagCount bounds Postponement.ToggledTags, so that all extension fields fit into one frame.
const MaxToggledTagCount = 112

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

func (postponement *Postponement) encode() []byte {
	value := encodeIntegers(postponement.SkippedEnd)
	for _, tag := range postponement.ToggledTags {
		value = binary.BigEndian.AppendUint64(value, uint64(tag))
	}
	return value
}

// readPostponement reads all remaining bytes.
func (reader *frameReader) readPostponement() *Postponement {
	if size := len(reader.remaining); size == 0 || size%8 != 0 || size/8-1 > MaxToggledTagCount {
		reader.fail(fmt.Errorf("postponement has %d bytes; expected 8, and 8 for each of at most %d tags", size, MaxToggledTagCount))
	}
	postponement := &Postponement{SkippedEnd: reader.checkLimit("position", reader.readFixed(), maxPosition)}
	for len(reader.remaining) > 0 {
		postponement.ToggledTags = append(postponement.ToggledTags, TagPrefix(reader.readFixed()))
	}
	return postponement
}
