package api

import (
	"encoding/base64"
	"math/rand/v2"
	"testing"

	"treecast/internal/format/message"
)

func TestAppendBase64EqualsTheStandardEncodingAtEverySize(t *testing.T) {
	payload := make([]byte, message.MaxPayloadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	for size := range len(payload) + 1 {
		if string(appendBase64([]byte("prefix"), payload[:size])) != "prefix"+base64.StdEncoding.EncodeToString(payload[:size]) {
			t.Fatalf("the encoding of %d bytes differs", size)
		}
	}
}
