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
// both TCP and UDP.
func FindFreeAddresses(t testing.TB, count int) (addresses []netip.AddrPort) {
	t.Helper()
	for _, offset := range rand.Perm(portCount) {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(firstPort+offset))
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
