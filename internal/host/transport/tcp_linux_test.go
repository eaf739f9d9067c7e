package transport

import (
	"net"
	"net/netip"
	"testing"
)

func TestOnlyTheSubnetOfAJumboInterfaceHasNoSegmentLimit(t *testing.T) {
	device, err := net.InterfaceByName("lo")
	if err != nil {
		t.Fatal(err)
	}
	for _, device.MTU = range []int{1500, 9000} {
		subnets := listJumboSubnets([]net.Interface{*device})
		if subnets.contains(netip.MustParseAddr("127.1.2.3")) != (device.MTU == 9000) || subnets.contains(netip.MustParseAddr("192.0.2.1")) {
			t.Errorf("MTU %d gave the subnets %v", device.MTU, subnets)
		}
	}
}
