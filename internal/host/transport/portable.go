//go:build !linux

package transport

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"treecast/internal/host/datagram"
)

// The portable socket uses no control messages.
const (
	controlBufferSize = 0
	canSelectSource   = false
)

func parseControl([]byte) (datagramSize int, local netip.Addr) { return 0, netip.Addr{} }

// datagramWriteTimeout bounds the wait for a full send buffer, because Go's
// sockets have no non-blocking write.
const datagramWriteTimeout = 5 * time.Millisecond

func newStreamSocket(connection *net.TCPConn) (streamSocket, error) {
	return newQueuedStream(connection), nil
}

// poller marks every link, because a read of an empty queuedStream is cheap.
type poller struct{}

func newPoller() (*poller, error) { return &poller{}, nil }

func (*poller) add(*link) error { return nil }

func (*poller) close() {}

func (*poller) markInput(links []*link) {
	for _, link := range links {
		link.hasInput = true
	}
}

func splitDatagramSocket(connection *net.UDPConn) (datagramReader, *datagramWriter, error) {
	setTrafficClass(connection)
	return newQueuedDatagramReader(connection), &datagramWriter{connection}, nil
}

// datagramWriter writes to a UDP socket, which the datagramReader owns.
type datagramWriter struct{ connection *net.UDPConn }

// writeDatagrams sends concatenated datagrams of datagramSize bytes each, and
// returns how many the kernel took.
func (writer *datagramWriter) writeDatagrams(datagrams []byte, datagramSize int, route datagram.Route) (sentCount int) {
	_ = writer.connection.SetWriteDeadline(time.Now().Add(datagramWriteTimeout))
	for single := range slices.Chunk(datagrams, datagramSize) {
		if _, err := writer.connection.WriteToUDPAddrPort(single, route.Remote); err == nil {
			sentCount++
		}
	}
	return sentCount
}

func (*datagramWriter) close() {}
