package client

import (
	"bytes"
	"testing"
)

func FuzzReadEvents(f *testing.F) {
	f.Add([]byte(": comment\nid: 1\ndata: {}\n\ndata: incomplete"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		expected := "start"
		cursor, _ := readEvents(bytes.NewReader(stream), expected, func(data []byte) (string, error) {
			if !bytes.Contains(stream[:bytes.LastIndexByte(stream, '\n')+1], data) {
				t.Errorf("%q is not part of a complete line", data)
			}
			expected = string(data)
			return expected, nil
		})
		if cursor != expected {
			t.Errorf("the cursor is %q; expected that of the last event, %q", cursor, expected)
		}
	})
}
