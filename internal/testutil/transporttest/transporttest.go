// Package transporttest finds loopback addresses for tests that use real sockets.
package transporttest

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
)

// The ports are below every platform's ephemeral range, so an outbound connection
// cannot take one between FindFreeAddresses and the test's own bind.
const (
	firstPort = 10_000
	portCount = 10_000
)

// FindFreeAddresses returns count distinct loopback addresses that are free for
// both TCP and UDP. Each port is even, and the test holds the next UDP port until it
// ends. That keeps away other tests and devnets, which mark their ports the same way.
func FindFreeAddresses(t testing.TB, count int) (addresses []netip.AddrPort) {
	t.Helper()
	for _, offset := range rand.Perm(portCount / 2) {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(firstPort+2*offset))
		marker, err := net.ListenPacket("udp", netip.AddrPortFrom(address.Addr(), address.Port()+1).String())
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = marker.Close() })
		if isFree(address) {
			addresses = append(addresses, address)
		}
		if len(addresses) == count {
			return addresses
		}
	}
	t.Fatalf("found %d free ports; expected %d", len(addresses), count)
	return nil
}

func isFree(address netip.AddrPort) bool {
	listener, err := net.Listen("tcp", address.String())
	if err != nil || listener.Close() != nil {
		return false
	}
	socket, err := net.ListenPacket("udp", address.String())
	return err == nil && socket.Close() == nil
}
