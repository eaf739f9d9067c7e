package wire_test

import (
	"slices"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

func TestProxiedPacketsFollowTheirRouteOnce(t *testing.T) {
	const prober, proxy, stranger = 0, 1, 9
	for _, test := range []struct {
		gateway, target roster.Index
		route           []roster.Index
	}{
		{2, 3, []roster.Index{0, 1, 2, 3}},
		{2, 2, []roster.Index{0, 1, 2}},
		{1, 3, []roster.Index{0, 1, 3}},
		{1, 1, []roster.Index{0, 1}},
	} {
		forwarding := &wire.Forwarding{Prober: prober, Target: test.target, Proxying: &wire.Proxying{Proxy: proxy, Gateway: test.gateway}}
		for _, packet := range []wire.Packet{{Probe: &wire.Probe{Forwarding: forwarding}}, {ProbeReply: &wire.ProbeReply{Forwarding: forwarding}}} {
			for index := 1; index < len(test.route); index++ {
				from, self := test.route[index-1], test.route[index]
				if next, exists := packet.FindNextHop(from, self); exists != (index < len(test.route)-1) || exists && next != test.route[index+1] {
					t.Errorf("on the route %v, the hop after %d is %d, %t", test.route, self, next, exists)
				}
				if _, exists := packet.FindNextHop(stranger, self); exists {
					t.Errorf("on the route %v, %d passes on a stranger's packet", test.route, self)
				}
				if packet.UsesProxyConnection(from, self) != (from == prober || self == prober) || packet.UsesProxyConnection(self, from) {
					t.Errorf("on the route %v, the hop to %d has the wrong protocol", test.route, self)
				}
			}
			slices.Reverse(test.route)
		}
	}
	circular := wire.Packet{Probe: &wire.Probe{Forwarding: &wire.Forwarding{Prober: 1, Target: 2, Proxying: &wire.Proxying{Proxy: 2, Gateway: 1}}}}
	if next, exists := circular.FindNextHop(2, 1); exists {
		t.Errorf("a circular route continues to %d", next)
	}
}
