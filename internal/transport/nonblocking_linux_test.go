package transport

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestDatagramReaderReportsTheSourceInEachAddressFamily(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			var connections [2]*net.UDPConn
			for index := range connections {
				connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
				if err != nil {
					t.Skipf("cannot bind %s: %v", address, err)
				}
				defer connection.Close()
				_ = connection.SetReadDeadline(time.Now().Add(time.Minute))
				connections[index] = connection
			}
			writer, writerErr := newDatagramWriter(connections[0])
			reader, readerErr := newDatagramReader(connections[1])
			if writerErr != nil || readerErr != nil {
				t.Fatal(writerErr, readerErr)
			}
			writer.writeDatagrams([]byte("cell"), len("cell"), connections[1].LocalAddr().(*net.UDPAddr).AddrPort())
			received, _, source, err := reader.readDatagrams()
			if expected := connections[0].LocalAddr().String(); string(received) != "cell" || source.String() != expected || err != nil {
				t.Errorf("read %q from %s with error %v; expected \"cell\" from %s", received, source, err, expected)
			}
		})
	}
}
