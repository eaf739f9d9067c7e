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
