package node

import (
	"time"

	"treecast/internal/core/keepalive"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// minMappingLossSilence without a probe's reply may be a restart of the router.
const minMappingLossSilence = 2 * time.Second

// listKeepalivePeers returns the members that send to this node without a request, if it has no address.
func (node *Node) listKeepalivePeers() (peers []roster.Index) {
	newest := node.rosters.GetNewest()
	isRelay := node.roster.IsOutboundRelay(node.self) || newest.IsOutboundRelay(node.self)
	if self := node.roster.Member(node.self); !isRelay && (!self.IsStandby || self.IsListening()) {
		return nil
	}
	if operatorNode, exists := node.roster.Directory(); exists {
		peers = append(peers, operatorNode)
	}
	if !isRelay {
		return peers
	}
	epoch := node.inbox.Chain.Epoch()
	for _, directory := range epoch.FindTerm(epoch.ID()).Directories {
		peers = append(peers, directory.Member)
	}
	if peers = append(peers, schedule.ListGateways(node.roster, node.self)...); !node.clock.IsSynchronized() {
		return peers
	}
	return node.relay.AppendParents(peers, node.now.Network, node.now.Network.Add(keepalive.LeadTime))
}

// isServing reports whether the monitor may list this node as online. A relay that has just started lacks the addresses of its outbound children.
func (node *Node) isServing() bool {
	return node.relay.IsMixing() && !node.probers.IsProxied() && (node.roster.OutboundRelayCount() == 0 || node.now.Local.Sub(node.startedAt) > keepalive.MaxInterval)
}

func (node *Node) recordReply(now clock.Local) {
	if now.Sub(node.lastReplyAt) > minMappingLossSilence {
		node.keepalives.Reset()
	}
	node.lastReplyAt = now
}

// takePortChange reports whether this node should leave the stale mappings of its NAT behind.
func (node *Node) takePortChange() bool {
	if !node.probers.Direct.TakePortChange(node.now.Local) || node.roster.GetListenAddress(node.self).IsValid() {
		return false
	}
	node.keepalives.Reset()
	return true
}

// forwardProbe passes on a probe or a reply between a member and an outbound relay. It reports whether packet was for another node.
func (node *Node) forwardProbe(from roster.Index, packet wire.Packet) bool {
	source, destination, isForwarded := packet.GetEnds()
	if !isForwarded || destination == node.self {
		return false
	}
	if from == source && node.roster.IsPublicRelay(node.self) && node.roster.IsActive(destination) &&
		(packet.Probe != nil && node.roster.IsOutboundRelay(destination) || packet.ProbeReply != nil && node.roster.IsOutboundRelay(source)) {
		node.output.SendPacket(destination, packet)
	}
	return true
}
