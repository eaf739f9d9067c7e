package message_test

import (
	"strings"
	"testing"

	"treecast/internal/format/message"
)

func FuzzParseID(f *testing.F) {
	f.Add(message.ID{0xab}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := message.ParseID(text); err == nil && id.String() != strings.ToLower(text) {
			t.Errorf("%q encodes as %q", text, id)
		}
	})
}
