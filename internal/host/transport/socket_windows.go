package transport

import (
	"net"

	"golang.org/x/sys/windows"
)

const errAddressInUse = windows.WSAEADDRINUSE

// setTrafficClass does nothing, because Windows ignores the option.
func setTrafficClass(*net.UDPConn) {}
