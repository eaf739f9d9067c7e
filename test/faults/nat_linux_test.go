package faults

import (
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/networktest"
)

// useLargeTrees sets the trees of a large network, with slots for a busy host.
func useLargeTrees(parameters *roster.Parameters) {
	large := roster.NewDefaultParameters(50_000)
	parameters.Fanout, parameters.MergeLayer, parameters.ThinningLayer = large.Fanout, large.MergeLayer, large.ThinningLayer
	parameters.MinCopyCount, parameters.MaxCopyCount, parameters.SlotMs = large.MinCopyCount, large.MaxCopyCount, 300
}

func getNATKind(index int) networktest.NATKind {
	return []networktest.NATKind{networktest.PortPreservingNAT, networktest.SymmetricNAT}[index%2]
}

func TestHalfOfTheRelaysAreBehindNAT(t *testing.T) {
	const publicCount, outboundCount = 8, 8
	networktest.RunScenarios(t, []Scenario{
		{Name: "UnderLoad", Spec: Spec{Relays: publicCount, OutboundRelays: outboundCount, EditParameters: useLargeTrees}, Run: func(_ *Network, nodes Group) {
			outbound := nodes[publicCount:]
			setNATs := func(group Group, addressNumber int) {
				for index, node := range group {
					node.SetNAT(getNATKind(index), addressNumber)
				}
			}
			waitForCells := func(group Group) {
				group.ForEach(func(node *Node) {
					firstCount := node.GetStatus().Counters["cells_accepted"]
					node.WaitForStatus("mixes cells", func(status client.Status) bool {
						return status.IsReady && status.IsOutboundRelay && !status.IsLeftOut && status.Counters["cells_accepted"] > firstCount+200
					})
				})
			}
			outbound.Stop()
			setNATs(outbound, 0)
			outbound.Start()
			nodes.WaitUntilReady(setupTimeout)
			waitForCells(outbound)
			nodes.StartLoad(8, client.Submission{Payload: make([]byte, message.MaxPayloadSize-100)})
			time.Sleep(35 * second) // Every mapping then depends on keepalives.
			waitForCells(outbound)

			moved := outbound[:2]
			setNATs(moved, 1)
			moved.ForEach(func(node *Node) {
				node.WaitForStatus("takes a new port", func(status client.Status) bool { return status.Counters["transport_ports_changed"] > 0 })
			})
			waitForCells(moved)
			moved.Broadcast(single)
		}},
		{Name: "PublicRelaysAreNoMajority", Spec: Spec{Relays: 5, OutboundRelays: 5}, Run: func(network *Network, nodes Group) {
			nodes.Broadcast(single)
			nodes[5:].Pause()
			network.CheckPending(10*second, nodes[4].Store(single))
			nodes[5:].Resume()
		}},
	})
}
