package message_test

import (
	"bytes"
	"testing"

	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
)

func TestTokenChangesNothingButTheEncoding(t *testing.T) {
	attached := message.Token{Key: [32]byte{1}, IssuerSignature: [256]byte{255: 2}, IDSignature: [64]byte{63: 3}}
	for _, plain := range messagetest.NewChannel(network, "a").SignMany(7, 2) {
		encoded := plain.WithToken(message.Token{}).WithToken(attached).Bytes()
		parsed, err := message.Parse(network, encoded)
		if err != nil {
			t.Fatal(err)
		}
		if plain.HasToken() || !parsed.HasToken() || parsed.Token() != attached || parsed.ID() != plain.ID() || parsed.Tag() != plain.Tag() ||
			!bytes.Equal(parsed.Payload(), plain.Payload()) || !bytes.Equal(parsed.WithoutToken().Bytes(), plain.Bytes()) {
			t.Errorf("message %d changed with its token", plain.Sequence())
		}
		prefix := encoded[:len(encoded)-len(plain.Bytes())]
		for _, malformed := range [][]byte{prefix[:1], prefix, append(bytes.Clone(prefix), encoded...)} {
			if _, err := message.ParseTrusted(network, malformed); err == nil {
				t.Errorf("%d bytes with a truncated or repeated token were accepted", len(malformed))
			}
		}
	}
}
