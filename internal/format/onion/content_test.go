package onion

import (
	"bytes"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

func TestBodyCarriesEveryListThatFits(t *testing.T) {
	for payloadSize, expectedCount := range map[int]int{1: MaxContentCount, 1493: 3, 1494: 2, message.MaxPayloadSize: 1} {
		content, err := message.Sign(keys.NetworkID{}, message.ChannelKey{1}, message.Reference{}, 1, make([]byte, payloadSize))
		if err != nil {
			t.Fatal(err)
		}
		var contents []*message.Message
		for FitsInCell(append(contents, content)) {
			contents = append(contents, content)
		}
		body := encodeContents(contents[0], contents[1:])
		decoded, err := decodeContents(body)
		if err != nil || len(body) != wire.CellBodySize || len(decoded) != expectedCount ||
			!bytes.Equal(decoded[expectedCount-1], content.Bytes()) {
			t.Errorf("payload size %d: decoded %d messages, error %v; expected %d", payloadSize, len(decoded), err, expectedCount)
		}
	}
}

func TestLengthBeyondTheBodyIsRefused(t *testing.T) {
	if _, err := decodeContents([]byte{0, 1, 'a', 0, 2, 'b'}); err == nil {
		t.Error("a second message beyond the body was decoded")
	}
}
