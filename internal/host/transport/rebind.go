package transport

import (
	"net"
	"net/netip"
)

// ChangePort moves the packets of a member without an address to a new ephemeral port, for which a NAT has no
// mappings yet. If that fails, the old port stays, and the core asks again.
func (transport *Transport) ChangePort() {
	socket := transport.packets
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(socket.localIP, 0)))
	if err != nil {
		return
	}
	reader, writer, err := openDatagramSocket(connection)
	if err != nil {
		_ = connection.Close()
		return
	}
	socket.close()
	socket.reader, socket.writer = reader, writer
	socket.counters.add(PortsChanged, 1)
}
