package transport

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"
)

// A small socket buffer selects the queuedDatagramReader.
func TestDatagramReadersReportTheSourceInEachAddressFamily(t *testing.T) {
	for _, test := range []struct {
		address    string
		bufferSize int
	}{{"127.0.0.1:0", packetBufferSize}, {"[::1]:0", packetBufferSize}, {"127.0.0.1:0", maxReadSize}, {"[::1]:0", maxReadSize}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(test.address)))
			if err != nil {
				t.Skipf("cannot bind %s: %v", test.address, err)
			}
			address := connection.LocalAddr().(*net.UDPAddr).AddrPort()
			_ = connection.SetReadBuffer(test.bufferSize)
			reader, writer, err := splitDatagramSocket(connection)
			if err != nil {
				t.Fatal(err)
			}
			defer writer.close()
			defer reader.close()
			if _, isQueued := reader.(*queuedDatagramReader); test.bufferSize == maxReadSize && !isQueued {
				t.Error("a small buffer is read directly")
			}
			writer.writeDatagrams([]byte("cell"), len("cell"), address)
			var read datagramRead
			for deadline := time.Now().Add(testTimeout); read.datagrams == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
				read, _ = reader.readDatagrams()
			}
			if string(read.datagrams) != "cell" || read.source != address {
				t.Errorf("read %q from %s; expected \"cell\" from %s", read.datagrams, read.source, address)
			}
		})
	}
}
