package wire

import (
	"encoding/binary"
	"slices"

	"treecast/internal/format/roster"
)

// Proxying completes the route of a probe whose prober lacks UDP: Forwarding.Prober, Proxy, Gateway, Forwarding.Target.
// Adjacent members can be the same. The reply takes the reverse route. Only the hop between the prober and Proxy uses TCP.
type Proxying struct {
	// Gateway is the target itself if that needs none.
	Proxy, Gateway roster.Index
}

const (
	proxyingSize = 4 + 4
	// ProxiedPacketSize is the size of a probe or a reply with Proxying.
	ProxiedPacketSize = probeSize + forwardingSize + proxyingSize
)

// GetProxied returns the Forwarding of a probe or a reply with Proxying, and otherwise nil.
func (packet Packet) GetProxied() *Forwarding {
	var forwarding *Forwarding
	if packet.Probe != nil {
		forwarding = packet.Probe.Forwarding
	} else if packet.ProbeReply != nil {
		forwarding = packet.ProbeReply.Forwarding
	}
	if forwarding == nil || forwarding.Proxying == nil {
		return nil
	}
	return forwarding
}

// UsesProxyConnection reports whether packet travels between the members from and to by TCP.
func (packet Packet) UsesProxyConnection(from, to roster.Index) bool {
	proxied := packet.GetProxied()
	if packet.ProbeReply != nil {
		from, to = to, from
	}
	return proxied != nil && proxied.Prober == from && proxied.Proxying.Proxy == to
}

// FindNextHop returns the member to which self passes on a packet with Proxying. It returns
// false unless from and self are consecutive members of the route, and self is not the last.
func (packet Packet) FindNextHop(from, self roster.Index) (roster.Index, bool) {
	proxied := packet.GetProxied()
	route := slices.Compact([]roster.Index{proxied.Prober, proxied.Proxying.Proxy, proxied.Proxying.Gateway, proxied.Target})
	if packet.ProbeReply != nil {
		slices.Reverse(route)
	}
	if index := slices.Index(route, self); index > 0 && index < len(route)-1 && route[index-1] == from {
		return route[index+1], true
	}
	return 0, false
}

func appendProxying(encoded []byte, proxying *Proxying) []byte {
	if proxying == nil {
		return encoded
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, uint32(proxying.Proxy)), uint32(proxying.Gateway))
}

// parseProxying takes no bytes or proxyingSize.
func parseProxying(encoded []byte) *Proxying {
	if len(encoded) == 0 {
		return nil
	}
	return &Proxying{roster.Index(binary.BigEndian.Uint32(encoded)), roster.Index(binary.BigEndian.Uint32(encoded[4:]))}
}
