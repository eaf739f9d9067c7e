package faults

import (
	"testing"

	"treecast/client"
	"treecast/internal/testutil/networktest"
)

// A desk that does not relay has a random UDP port, which the harness's firewall must still match.
func TestFirewallAppliesToTheDatagramsOfADesk(t *testing.T) {
	blockDatagrams := func(isOutbound bool) func(*Network, Group) {
		return func(network *Network, nodes Group) {
			sources, targets := nodes[:5], nodes[5:]
			if isOutbound {
				sources, targets = targets, sources
			}
			network.FilterPackets(sources, targets, udp, "drop")
			nodes[5].WaitForWarning(setupTimeout, client.WarningUDPBlocked)
			network.Heal()
		}
	}
	networktest.RunScenarios(t, []Scenario{
		{Name: "Outbound", Spec: Spec{Relays: 5, Desks: 1}, Run: blockDatagrams(true)},
		{Name: "Inbound", Spec: Spec{Relays: 5, Desks: 1}, Run: blockDatagrams(false)},
	})
}
