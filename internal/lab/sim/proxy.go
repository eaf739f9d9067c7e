package sim

import (
	"slices"
	"time"

	"treecast/internal/core/proxy"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
)

// A proxy connection is a link of its own, which node.Core never sees. The simulator has no limit on guests or on its rate.

// proxyLinkBit is set in the wire.LinkID of a proxy connection, beside the dialer's count of dials.
const proxyLinkBit = 1 << 30

func isProxyLink(id wire.LinkID) bool { return id&(archiveLinkBit|proxyLinkBit) == proxyLinkBit }

// proxyConnection is one end of such a link.
type proxyConnection struct {
	link     wire.LinkID
	remote   roster.Index
	isDialed bool
	heardAt  time.Duration
	// unsent has the packets that await the handshake.
	unsent []wire.Packet
}

func (peer *peer) findProxyConnection(id wire.LinkID) *proxyConnection {
	if index := slices.IndexFunc(peer.proxyConnections, func(other *proxyConnection) bool { return other.link == id }); index >= 0 {
		return peer.proxyConnections[index]
	}
	return nil
}

// addProxyConnection puts the newest first, so that replies take it.
func (peer *peer) addProxyConnection(added *proxyConnection) {
	added.heardAt, peer.proxyConnections = peer.now, slices.Insert(peer.proxyConnections, 0, added)
	peer.setTimer(peer.now+proxy.ConnectionTimeout, event{kind: eventProxyTimeout, link: added.link})
}

// sendProxied takes a packet that uses a proxy connection.
func (peer *peer) sendProxied(to roster.Index, packet wire.Packet) {
	isDialed := packet.Probe != nil
	index := slices.IndexFunc(peer.proxyConnections, func(other *proxyConnection) bool { return other.remote == to && other.isDialed == isDialed })
	if index < 0 && !isDialed {
		return
	} else if index < 0 {
		peer.dialCount++
		id := wire.LinkID(peer.index)<<32 | proxyLinkBit | wire.LinkID(peer.dialCount)
		peer.openLink(id, to, true)
		peer.sendHandshake(id, stepSYN)
		peer.addProxyConnection(&proxyConnection{link: id, remote: to, isDialed: true})
	}
	connection := peer.proxyConnections[max(index, 0)]
	connection.unsent = append(connection.unsent, packet.AddTag(peer.index, computeTag))
	peer.flushProxied(connection)
}

func (peer *peer) flushProxied(connection *proxyConnection) {
	if sender := peer.links.find(connection.link); sender != nil && sender.isEstablished {
		for _, packet := range connection.unsent {
			peer.write(sender, event{kind: eventProxyWrite, link: connection.link, packet: packet}, wire.ProxiedPacketSize+tlsRecordOverhead)
		}
		connection.unsent = connection.unsent[:0]
	}
}

func (peer *peer) handleProxyLinkUp(id wire.LinkID, established *link) {
	if established.isOutbound {
		peer.flushProxied(peer.findProxyConnection(id))
	} else {
		peer.addProxyConnection(&proxyConnection{link: id, remote: established.remote})
	}
}

func (peer *peer) receiveProxied(arrival *event) {
	if peer.findProxyConnection(arrival.link).heardAt = peer.now; !arrival.packet.HasFalseTag(peer.index, computeTag) {
		peer.core.HandlePacket(peer.getLocalTime(), arrival.from, arrival.packet)
		peer.applyActions()
	}
}

// expireProxyConnection also removes a connection whose link has failed, so that it is not dialed again at once.
func (peer *peer) expireProxyConnection(id wire.LinkID) {
	connection := peer.findProxyConnection(id)
	if expiresAt := connection.heardAt + proxy.ConnectionTimeout; peer.now < expiresAt {
		peer.setTimer(expiresAt, event{kind: eventProxyTimeout, link: id})
		return
	}
	peer.proxyConnections = slices.DeleteFunc(peer.proxyConnections, func(other *proxyConnection) bool { return other == connection })
	peer.closeLink(id)
}

func (peer *peer) addUDPBlocks(direction scenario.Direction, count int) {
	if direction != scenario.DirectionOutbound {
		peer.inboundBlockCount += count
	}
	if direction != scenario.DirectionInbound {
		peer.outboundBlockCount += count
	}
}
