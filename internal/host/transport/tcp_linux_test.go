package transport

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
)

func TestOnlyTheSubnetOfAJumboInterfaceHasNoSegmentLimit(t *testing.T) {
	device, err := net.InterfaceByName("lo")
	if err != nil {
		t.Fatal(err)
	}
	for _, device.MTU = range []int{1500, 9000} {
		subnets := listJumboSubnets([]net.Interface{*device})
		if (subnets.findMTU(netip.MustParseAddr("127.1.2.3")) == device.MTU) != (device.MTU == 9000) || subnets.findMTU(netip.MustParseAddr("192.0.2.1")) != 0 {
			t.Errorf("MTU %d gave the subnets %v", device.MTU, subnets)
		}
	}
}

func TestListenerAtAPublicAddressKeepsTheSegmentLimitOnAJumboInterface(t *testing.T) {
	original := getJumboSubnets
	defer func() { getJumboSubnets = original }()
	getJumboSubnets = func() jumboSubnets { return jumboSubnets{{netip.MustParsePrefix("0.0.0.0/0"), 9000}} }
	for advertised, isLimited := range map[string]bool{"192.0.2.1:1": true, "10.0.0.1:1": false} {
		listener, err := listenTCPAs(t.Context(), netip.MustParseAddrPort("127.0.0.1:0"), netip.MustParseAddrPort(advertised))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = connection.Close() })
		var size int
		raw, _ := connection.SyscallConn()
		_ = raw.Control(func(socket uintptr) {
			size, err = syscall.GetsockoptInt(int(socket), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
		})
		if err != nil || (size <= MaxSegmentSize) != isLimited {
			t.Errorf("%s has the segment size %d, with error %v; expected a limit: %t", advertised, size, err, isLimited)
		}
	}
}
