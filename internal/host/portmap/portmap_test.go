package portmap

import (
	"net/netip"
	"testing"
)

// The tests that send requests are in package test, where each has network namespaces of its own.
func TestOnlyAPrivateIPv4AddressHasAGateway(t *testing.T) {
	for _, local := range []string{"127.0.0.1", "::1", "198.51.100.2", "fd00::2"} {
		if gateway := FindGateway(netip.MustParseAddr(local), netip.MustParseAddr("198.51.100.1")); gateway.IsValid() {
			t.Errorf("the gateway of %s is %s; expected none", local, gateway)
		}
	}
}
