//go:build unix && !linux

package transport

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// writeSocket returns the number of bytes that the kernel took.
func writeSocket(descriptor uintptr, data []byte) int {
	size, _ := unix.Write(int(descriptor), data)
	return max(size, 0)
}

// sendMessage reports whether the kernel took data. to has the socket's address family.
func sendMessage(descriptor uintptr, data, control []byte, to netip.AddrPort) bool {
	var address unix.Sockaddr = &unix.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())}
	if to.Addr().Is4() {
		address = &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}
	}
	return unix.Sendmsg(int(descriptor), data, control, address, 0) == nil
}
