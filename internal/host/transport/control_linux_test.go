package transport

import (
	"net/netip"
	"testing"
)

func FuzzParseControl(f *testing.F) {
	f.Add([]byte{0: 20, 8: 17, 12: 104, 16: 200, 23: 0})
	f.Add(appendSourceControl(appendSegmentControl(nil, 1), netip.IPv6Loopback()))
	f.Add(appendSourceControl(nil, netip.IPv4Unspecified()))
	f.Fuzz(func(t *testing.T, control []byte) {
		if size, local := parseControl(control); (size != 0 || local.IsValid()) && len(control) < 16 {
			t.Fatalf("got segment size %d and address %v from %d bytes", size, local, len(control))
		}
	})
}
