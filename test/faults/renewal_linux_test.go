package faults

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/testutil/networktest"
)

// P2, P3: the first and the renewed version of a tip count as one. Restored snapshots give the desks different versions.
func TestRenewedTipCountsOnce(t *testing.T) {
	spec := Spec{Relays: 10, EditParameters: enableRenewal}
	networktest.RunScenarios(t, []Scenario{
		{Name: "HolderOfTheFirstVersionsReturns", Spec: spec, Run: func(network *Network, nodes Group) {
			sender, holder, offset := nodes[8], nodes[9], networktest.GetNextHourOffset()
			nodes.RestartAt(offset)
			tips := storeUnsent(sender, 2, anonymous)
			nodes.Kill()
			restorePending := snapshotMachines(nodes[:9])
			deliverAndStop(nodes, offset, tips)
			restorePending()
			nodes[:9].RestartAt(offset + 8*hour)
			sender.WaitForStatus("no tip is pending", func(status client.Status) bool { return status.PendingCount == 0 })
			holder.Start()
			sender.Broadcast(anonymous)
			time.Sleep(20 * second)
			network.Check(!bytes.Equal(readHeader(holder, tips[0]), readHeader(nodes[2], tips[0])), "the tip was not renewed")
		}},
		{Name: "NeighborsHoldTheExpiredVersion", Spec: spec, IsLong: true, Run: func(_ *Network, nodes Group) {
			offset := networktest.GetNextHourOffset()
			nodes.RestartWithRetention(100 * hour)
			nodes.RestartAt(offset)
			tips := storeUnsent(nodes[8], 1, single)
			nodes.Kill()
			restorePending := snapshotMachines(nodes)
			deliverAndStop(nodes, offset, tips)
			restoreFirstVersion := snapshotMachines(nodes[:8])
			restorePending()
			deliverAndStop(nodes, offset+8*hour, tips)
			restoreFirstVersion()
			nodes.RestartAt(offset + 27*hour)
			time.Sleep(15 * second)
		}},
		{Name: "SenderMissesTheDeliveryAndRestarts", Spec: Spec{Relays: 9, Desks: 1, History: hour, EditParameters: enableRenewal},
			Run: func(network *Network, nodes Group) {
				relays, sender, offset := nodes[:9], nodes[9], networktest.GetNextHourOffset()
				nodes.RestartAt(offset)
				time.Sleep(3 * second)
				network.FilterPackets(relays, Group{sender}, tcp|udp, "drop")
				tip := sender.Store(single)
				tip.AllowFailure()
				relays.WaitForTips(20*second, tip)
				sender.WaitForStatus("it is not ready", func(status client.Status) bool { return !status.IsReady })
				time.Sleep(2 * second)
				sender.Stop()
				network.Heal()
				relays[0].WaitUntilHistoryAges()
				relays.RestartAt(offset + 8*hour)
				relays.WaitForRemoval(tip)
				sender.Start()
				sender.WaitForGap()
				sender.Restart()
				network.WaitUntilSettled(90*second, tip)
			}},
	})
}

func snapshotMachines(nodes Group) (restore func()) {
	restoreByNode := map[*Node]func(){}
	for _, node := range nodes {
		restoreByNode[node] = snapshotMachine(node)
	}
	return func() { nodes.ForEach(func(node *Node) { restoreByNode[node]() }) }
}

func deliverAndStop(nodes Group, offset time.Duration, tips Tips) {
	nodes.RestartAt(offset)
	time.Sleep(second) // Each reader of a restored desk has then begun a new log.
	nodes.WaitForTips(setupTimeout, tips...)
	time.Sleep(5 * second)
	nodes.Stop()
}

// readHeader returns the bytes that precede the tip's payload in the node's log, which include its hour.
func readHeader(node *Node, tip *Tip) []byte {
	const headerSize = 57
	for _, path := range node.FindFiles(segmentFiles) {
		content, err := os.ReadFile(path)
		node.Network.CheckNoError(err)
		if index := bytes.Index(content, tip.GetPayload()); index >= 0 {
			return content[index-headerSize : index]
		}
	}
	panic(fmt.Sprint(node.Name, " has no segment with the tip"))
}
