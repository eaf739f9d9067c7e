package scenario

import (
	"bytes"
	"encoding/binary"

	"treecast/internal/format/message"
)

// BuildColluderPayload returns a payload of the largest size for a colluder's own
// channel. It begins with that channel's tag. A first message determines its tag,
// and so passes the zero Tag.
func BuildColluderPayload(tag message.Tag, nonce uint64) []byte {
	payload := make([]byte, message.MaxPayloadSize)
	binary.BigEndian.PutUint64(payload[copy(payload, tag[:]):], nonce)
	return payload
}

// IsColluderPayload reports whether a message is a colluder's own broadcast. Only
// P2 and P3 cover those. The same
// payload under any other tag is a forgery, and is recorded as corrupt.
func IsColluderPayload(tag message.Tag, payload []byte) bool {
	return bytes.HasPrefix(payload, tag[:]) || bytes.HasPrefix(payload, new(message.Tag)[:])
}
