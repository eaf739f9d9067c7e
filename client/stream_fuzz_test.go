package client

import (
	"bytes"
	"fmt"
	"testing"
)

func FuzzReadEvents(f *testing.F) {
	f.Add([]byte(": comment\nid: 1\ndata: {}\n\ndata: incomplete"))
	f.Add([]byte("id: 1\n\nid: 2\n"))
	f.Add([]byte("id: 1\nbinary: 00004\n{}\x00\n\n\nid: 2\nbinary: 9\n{}"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		expected := "start"
		cursor, _ := readEvents(bytes.NewReader(stream), expected, eventHandler{isBinary: true, handleData: func(data []byte) (string, error) {
			isSized := bytes.Contains(stream, fmt.Appendf(nil, "%d\n%s", len(data), data))
			if !isSized && !bytes.Contains(stream[:bytes.LastIndexByte(stream, '\n')+1], data) {
				t.Errorf("%q is neither part of a complete line nor a complete binary entry", data)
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
