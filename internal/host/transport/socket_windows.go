package transport

import (
	"net"

	"golang.org/x/sys/windows"

	"treecast/internal/host/datagram"
)

const errAddressInUse = windows.WSAEADDRINUSE

// setTrafficClass does nothing, because Windows ignores the option.
func setTrafficClass(*net.UDPConn) {}

// userMTUOption is IP_USER_MTU and IPV6_USER_MTU.
const userMTUOption = 76

// limitSegmentSize sets the MTU, because TCP_MAXSEG is read-only. It ignores the error
// of a version of Windows without the option.
func limitSegmentSize(socket uintptr, network string) {
	level := windows.IPPROTO_IP
	if network == "tcp6" {
		level = windows.IPPROTO_IPV6
	}
	_ = windows.SetsockoptInt(windows.Handle(socket), level, userMTUOption, datagram.PathMTU)
}
