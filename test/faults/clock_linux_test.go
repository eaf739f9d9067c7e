package faults

import (
	"fmt"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/wire"
	"treecast/internal/host/datagram"
	"treecast/internal/testutil/networktest"
)

// A wrong or stepped wall clock loses no tip, gives no false gap, ends no channel and misdates no entry.
func TestPromisesHoldWithWrongClocks(t *testing.T) {
	networktest.RunScenarios(t, append(stepsOfAllClocks, stepsOfSomeClocks...))
}

var stepsOfAllClocks = []Scenario{
	{Name: "StepBackDuringAnAbsence", Spec: Spec{Relays: 10}, Run: func(_ *Network, nodes Group) {
		nodes.RestartAt(3 * hour)
		nodes[2].Broadcast(anonymous)
		nodes[9].Stop()
		nodes[1].Broadcast(single)
		nodes[:9].RestartAt(0)
		nodes[9].Launch()
		nodes[2].Store(anonymous)
		nodes[3].Broadcast(single)
	}},
	{Name: "StepBackAfterARemoval", Spec: Spec{Relays: 6}, Run: func(_ *Network, nodes Group) {
		tip := nodes[1].Broadcast(single)
		nodes.WaitForTips(deliveryTimeout, tip)
		nodes[1].WaitUntilHistoryAges()
		nodes.RestartAt(25 * hour)
		nodes.WaitForRemoval(tip)
		nodes.RestartAt(25*hour - minute)
		time.Sleep(30 * second)
	}},
	{Name: "StepBackToBeforeAGap", Spec: Spec{Relays: 6, History: 20 * second}, Run: func(network *Network, nodes Group) {
		sender := nodes[5]
		nodes.RestartAt(hour)
		nodes[1].Broadcast(single)
		sender.Stop()
		nodes[:5].WaitForRemoval(nodes[1].Broadcast(single))
		sender.Start()
		sender.WaitForGap()
		nodes.RestartAt(50 * minute)
		tip := sender.Store(feed)
		sender.Restart()
		network.WaitUntilAccepted(minute, tip)
		sender.Broadcast(feed)
	}},
	{Name: "StepBackWithAllLogsErased", Spec: Spec{Relays: 9}, IsLong: true, Run: func(_ *Network, nodes Group) {
		nodes.RestartAt(hour)
		nodes[1].Broadcast(single)
		nodes.Stop()
		nodes.ForEach((*Node).EraseLog)
		nodes.AllowGaps()
		nodes.RestartAt(0)
		nodes.StartLoad(9, feed)
		time.Sleep(150 * second)
	}},
	{Name: "DateFourDaysAheadFor200Seconds", Spec: Spec{Relays: 8}, IsLong: true, Run: func(network *Network, nodes Group) {
		nodes[7].Stop()
		nodes[:7].RestartAt(96 * hour)
		time.Sleep(200 * second)
		nodes.RestartAt(0)
		time.Sleep(20 * second)
		network.WaitUntilAccepted(minute, nodes[1].Store(single), nodes[7].Store(feed))
	}},
}

var stepsOfSomeClocks = []Scenario{
	{Name: "HalfOfTheClocksStepBy30Seconds", Spec: Spec{Relays: 20}, Run: func(_ *Network, nodes Group) {
		nodes[16:].Stop()
		time.Sleep(10 * second)
		nodes[8:16].ForEach(func(node *Node) { node.SetClockOffset(30 * second) })
		time.Sleep(8 * second)
		nodes[:8].Broadcast(single)
		nodes[:16].WaitUntilReady(31 * second)
	}},
	{Name: "RepeatedStepsOf55Seconds", Spec: Spec{Relays: 10}, IsLong: true, Run: func(_ *Network, nodes Group) {
		nodes[1:4].StartLoad(15, feed)
		for step := range 60 {
			time.Sleep(2170 * time.Millisecond)
			nodes[7+step%3].SetClockOffset(time.Duration(1+step/3) * 55 * second)
		}
		nodes[7:].ForEach(func(node *Node) { checkReceiptTimes(node, nodes[4]) })
	}},
	{Name: "FastClockGainsItsMajorityUnderLoad", Spec: Spec{Relays: 10, HistoryBytes: 1 << 20}, IsLong: true, Run: func(_ *Network, nodes Group) {
		desk := nodes[9]
		nodes[:4].StartLoad(60, feed)
		for range 6 {
			desk.Stop()
			startWithoutMajority(desk, 5*hour)
			checkReceiptTimes(desk, nodes[4])
		}
		desk.SetClockOffset(0)
		desk.Restart()
		nodes[9:].WaitForRemoval(desk.Broadcast(unlimited))
		desk.Restart()
		desk.Broadcast(unlimited)
	}},
	{Name: "SlowClockFetchesNewTips", Spec: Spec{Relays: 10}, IsLong: true, Run: func(network *Network, nodes Group) {
		nodes[9].Stop()
		nodes[:9].RestartAt(30 * hour)
		tips := nodes[:5].Broadcast(single)
		startWithoutMajority(nodes[9], 0)
		network.CheckNever(3*minute, "retention has removed a new tip", func() bool { return len(nodes[9].ReadMessages()) < len(tips) })
	}},
	{Name: "OnlyNeighborIsFiveHoursAhead", Spec: Spec{Relays: 10, HistoryBytes: 1 << 20}, Run: func(network *Network, nodes Group) {
		desk, neighbor := nodes[8], nodes[9]
		desk.Stop()
		tip := nodes[1].Broadcast(single)
		neighbor.Stop()
		network.CutOff(desk, neighbor)
		neighbor.SetClockOffset(5 * hour)
		nodes[8:].Launch()
		desk.WaitForStatus("it has a link", func(status client.Status) bool { return status.OutboundLinkCount+status.InboundLinkCount > 0 })
		network.Poll(20*second, func() bool { return desk.CountMissing(tip) == 0 })
		network.Heal()
		nodes.WaitUntilReady(setupTimeout)
		broadcastInChannels(nodes[1:5], 100, 40, largeFeed)
		nodes[8:9].WaitForRemoval(tip)
		desk.Broadcast(anonymous)
		desk.Restart()
		desk.Broadcast(anonymous)
	}},
	{Name: "OnlyNeighborOffersASkippedTipWithYesterdaysTime", Spec: Spec{Relays: 10}, IsLong: true, Run: func(network *Network, nodes Group) {
		desk, neighbor, offset := nodes[8], nodes[9], networktest.GetNextHourOffset()
		nodes.RestartAt(offset)
		desk.Stop()
		first := nodes[1].Broadcast(anonymous)
		neighbor.WaitForTips(deliveryTimeout, first)
		neighbor.Stop()
		nodes[1].WaitUntilHistoryAges()
		nodes[:8].RestartAt(offset + 26*hour)
		nodes[:8].WaitForRemoval(first)
		desk.Start()
		desk.WaitForGap()
		desk.WaitForTips(deliveryTimeout, nodes[1].Broadcast(anonymous))
		network.CutOff(desk, neighbor)
		neighbor.SetClockOffset(offset)
		neighbor.Launch()
		time.Sleep(2 * minute)
		network.Heal()
	}},
}

// startWithoutMajority lets the datagrams of desk reach only 3 relays for its first 10 s, and no proxy reach any.
func startWithoutMajority(desk *Node, clockOffset time.Duration) {
	network := desk.Network
	network.FilterPackets(Group{desk}, network.Nodes[3:], udp, "drop")
	network.FilterPackets(network.Nodes[3:], Group{desk}, udp, "drop")
	const udpHeaderSize = 8
	network.AddRules(fmt.Sprintf("udp length %d drop", udpHeaderSize+datagram.Overhead+wire.ProxiedPacketSize))
	desk.SetClockOffset(clockOffset)
	desk.Launch()
	time.Sleep(10 * second)
	network.Check(!desk.GetStatus().IsReady, "%s is ready without a majority", desk.Name)
	network.Heal()
	desk.WaitUntilReady(setupTimeout)
}

// checkReceiptTimes checks that node dates no entry over 20 s after reference does.
func checkReceiptTimes(node, reference *Node) {
	limits := map[string]time.Time{}
	messages := node.ReadMessages()
	for _, entry := range reference.ReadMessages() {
		limits[entry.ID] = entry.ReceivedAt.Add(20 * second)
	}
	for _, entry := range messages {
		limit, exists := limits[entry.ID]
		node.Network.Check(!exists || !entry.ReceivedAt.After(limit), "%s dates an entry %v; expected at most %v", node.Name, entry.ReceivedAt, limit)
	}
}
