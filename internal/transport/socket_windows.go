package transport

import (
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/windows"
)

const errAddressInUse = windows.WSAEADDRINUSE

// datagramWriteTimeout bounds the wait for a full send buffer, because Go's
// sockets have no non-blocking write on Windows.
const datagramWriteTimeout = 5 * time.Millisecond

// datagramWriter writes to a UDP socket.
type datagramWriter struct{ connection *net.UDPConn }

func newDatagramWriter(connection *net.UDPConn) (*datagramWriter, error) {
	return &datagramWriter{connection}, nil
}

// writeDatagrams sends concatenated datagrams of datagramSize bytes each, and
// returns how many the kernel took.
func (writer *datagramWriter) writeDatagrams(datagrams []byte, datagramSize int, to netip.AddrPort) (sentCount int) {
	_ = writer.connection.SetWriteDeadline(time.Now().Add(datagramWriteTimeout))
	for single := range slices.Chunk(datagrams, datagramSize) {
		if _, err := writer.connection.WriteToUDPAddrPort(single, to); err == nil {
			sentCount++
		}
	}
	return sentCount
}

// writeAvailable takes nothing, so every write goes through the backlog.
func writeAvailable(syscall.RawConn, []byte) int { return 0 }
