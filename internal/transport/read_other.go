//go:build !linux

package transport

import (
	"io"
	"net"
	"net/netip"
	"syscall"
)

func newStreamReader(connection *net.TCPConn, _ syscall.RawConn) io.Reader { return connection }

// datagramReader reads a UDP socket, on one goroutine at a time.
type datagramReader struct {
	connection *net.UDPConn
	buffer     []byte
}

func newDatagramReader(connection *net.UDPConn) (*datagramReader, error) {
	return &datagramReader{connection, make([]byte, maxReadSize)}, nil
}

// readDatagrams returns one datagram, which is valid until the next call.
func (reader *datagramReader) readDatagrams() (datagrams []byte, datagramSize int, source netip.AddrPort, err error) {
	size, source, err := reader.connection.ReadFromUDPAddrPort(reader.buffer)
	if err != nil {
		return nil, 0, source, err
	}
	return reader.buffer[:size], 0, source, nil
}
