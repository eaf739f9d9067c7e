package transport

import "testing"

func FuzzParseSegmentSize(f *testing.F) {
	f.Add([]byte{0: 20, 8: 17, 12: 104, 16: 200, 23: 0})
	f.Fuzz(func(t *testing.T, control []byte) {
		if size := parseSegmentSize(control); size != 0 && len(control) < 16 {
			t.Fatalf("got segment size %d from %d bytes", size, len(control))
		}
	})
}
