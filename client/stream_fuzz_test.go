package client

import (
	"bytes"
	"testing"
)

func FuzzReadEvents(f *testing.F) {
	f.Add([]byte(": comment\nid: 1\ndata: {}\n\ndata: incomplete"))
	f.Add([]byte("id: 1\n\nid: 2\n"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		expected := "start"
		cursor, _ := readEvents(bytes.NewReader(stream), expected, eventHandler{handleData: func(data []byte) (string, error) {
			if !bytes.Contains(stream[:bytes.LastIndexByte(stream, '\n')+1], data) {
				t.Errorf("%q is not part of a complete line", data)
			}
			expected = string(data)
			return expected, nil
		}, handleSkip: func(cursor string) error {
			expected = cursor
			return nil
		}})
		if cursor != expected {
			t.Errorf("the cursor is %q; expected that of the last event, %q", cursor, expected)
		}
	})
}
