//go:build unix

package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

const errAddressInUse = unix.EADDRINUSE

// lowDelayTrafficClass is DSCP AF21, low-latency data, in the IP header's bits.
const lowDelayTrafficClass = 18 << 2

// setTrafficClass ignores errors: each option only helps, and is refused by some
// address families.
func setTrafficClass(connection *net.UDPConn) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TOS, lowDelayTrafficClass)
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, lowDelayTrafficClass)
		})
	}
}

// limitSegmentSize ignores the error of macOS, which refuses the option before the handshake.
func limitSegmentSize(socket uintptr, _ string) {
	_ = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_MAXSEG, MaxSegmentSize)
}
