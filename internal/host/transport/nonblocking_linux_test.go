package transport

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"treecast/internal/host/datagram"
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
			writer.writeDatagrams([]byte("cell"), len("cell"), datagram.Route{Remote: address})
			read := waitForDatagram(reader)
			if string(read.datagrams) != "cell" || read.route.Remote != address {
				t.Errorf("read %q from %s; expected \"cell\" from %s", read.datagrams, read.route.Remote, address)
			}
		})
	}
}

// The kernel would answer 127.0.0.1 from 127.0.0.1, which a connected socket drops as a firewall does.
func TestWildcardSocketAnswersFromTheAddressThatWasCalled(t *testing.T) {
	for _, network := range []string{"udp", "udp4"} {
		for _, bufferSize := range []int{packetBufferSize, maxReadSize} {
			connection, err := net.ListenUDP(network, nil)
			if err != nil {
				t.Fatal(err)
			}
			port := connection.LocalAddr().(*net.UDPAddr).AddrPort().Port()
			_ = connection.SetReadBuffer(bufferSize)
			reader, writer, err := splitDatagramSocket(connection)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(writer.close)
			t.Cleanup(reader.close)
			caller := dialRaw(t, "udp", netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), port))
			_, _ = caller.Write([]byte("probe"))
			writer.writeDatagrams([]byte("one two "), len("one "), waitForDatagram(reader).route)
			_ = caller.SetReadDeadline(time.Now().Add(testTimeout))
			if size, err := caller.Read(make([]byte, 100)); size != len("one ") {
				t.Errorf(
					"%s with a buffer of %d bytes: read %d bytes (error: %v); expected 4",
					network,
					bufferSize,
					size,
					err,
				)
			}
		}
	}
}

func waitForDatagram(reader datagramReader) (read datagramRead) {
	for deadline := time.Now().Add(testTimeout); read.datagrams == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		read, _ = reader.readDatagrams()
	}
	return read
}
