package operator

import (
	"net/netip"
	"testing"
)

func TestRelayAddressMustBeAsReachableAsTheDirectory(t *testing.T) {
	for _, test := range []struct {
		ip, directory string
		expected      bool
	}{
		{"198.51.100.1", "203.0.113.1", true},
		{"100.64.0.2", "100.64.0.1", true},
		{"100.64.0.2", "203.0.113.1", false},
		{"10.0.0.2", "203.0.113.1", false},
		{"2001:db8::2", "203.0.113.1", false},
		{"fd00::2", "2001:db8::1", false},
		{"fe80::2", "2001:db8::1", false},
	} {
		if actual := isReachableLike(
			netip.MustParseAddr(test.ip),
			netip.MustParseAddr(test.directory),
		); actual != test.expected {
			t.Errorf("%+v: got %t", test, actual)
		}
	}
}
