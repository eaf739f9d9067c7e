package node

import (
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const udpBlockedReason = "UDP is blocked between this host and the relays, so this desk reads and sends public tips over TCP, but can neither " +
	"send anonymously nor relay; the firewall must pass outbound UDP to any port and its replies, and at a public relay inbound UDP to its port"

// tickProbers selects node.prober. The operator's node uses no proxies, because one that bridges a partition must not let the service act in a minority.
func (node *Node) tickProbers(now clock.Local) {
	operatorNode, exists := node.roster.Directory()
	node.probers.Tick(now, !exists || operatorNode != node.self)
	node.prober = node.probers.GetSelected()
}

// isUDPBlocked: most relays answer this node, but only through proxies.
func (node *Node) isUDPBlocked() bool { return node.probers.IsProxied() && node.prober.HasMajority() }

// canSendCells reports whether the relay runs, which also sends this node's trees.
func (node *Node) canSendCells() bool {
	return node.clock.IsSynchronized() && !node.probers.IsProxied()
}

// handleProxied takes a probe or a reply with wire.Proxying. It reports false for any other packet, and for a probe of this node.
func (node *Node) handleProxied(now clock.Local, from roster.Index, packet wire.Packet) bool {
	switch proxied := packet.GetProxied(); {
	case proxied == nil, packet.Probe != nil && proxied.Target == node.self:
		return false
	case packet.ProbeReply != nil && proxied.Prober == node.self:
		node.probers.HandleProxiedReply(now, from, packet.ProbeReply)
	case node.roster.IsPublicRelay(node.self) && node.roster.IsActive(proxied.Prober) &&
		node.canRelay(proxied.Proxying.Proxy) && node.canRelay(proxied.Proxying.Gateway) && node.canRelay(proxied.Target):
		if next, exists := packet.FindNextHop(from, node.self); exists {
			node.output.SendPacket(next, packet)
		}
	}
	return true
}

// canRelay includes the standbys, which a prober's outdated roster may have as relays.
func (node *Node) canRelay(member roster.Index) bool {
	return node.roster.IsActive(member) && node.roster.Member(member).CanRelay()
}
