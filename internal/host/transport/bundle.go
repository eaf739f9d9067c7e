package transport

import (
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/datagram"
)

// bundle holds consecutive cells for one member, which share a datagram within a jumbo subnet.
// A virtual network's cost is per packet, whatever its size (journal/node-cost.md).
type bundle struct {
	to    roster.Index
	route datagram.Route
	cells []wire.Packet
}

// addToBundle returns false if cell needs several datagrams. Otherwise cell leaves with the next sendBundle at the latest.
func (socket *packetSocket) addToBundle(to roster.Index, route datagram.Route, cell wire.Packet) bool {
	ip, open := route.Remote.Addr(), &socket.bundle
	if !socket.fitsOneDatagram(ip, cell.Size()) {
		return false
	}
	if open.to != to || !socket.fitsOneDatagram(ip, wire.GetBundleSize(append(open.cells, cell))) {
		socket.sendBundle()
	}
	*open = bundle{to, route, append(open.cells, cell)}
	return true
}

func (socket *packetSocket) sendBundle() {
	if open := &socket.bundle; len(open.cells) > 0 {
		socket.encoded, open.cells = wire.AppendBundle(socket.encoded[:0], open.cells), open.cells[:0]
		clear(open.cells[:cap(open.cells)])
		socket.sendEncoded(open.to, open.route)
	}
}
