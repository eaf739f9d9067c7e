package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/testutil/networktest"
)

// P1: each desk delivers every accepted tip that the history still holds.
func TestAcceptedTipReachesEveryDesk(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "TCPPartition", Spec: Spec{Relays: 20}, Run: func(network *Network, nodes Group) {
			nodes[1].Broadcast(single)
			network.Partition(nodes[14:], tcp, "drop")
			healing := time.After(75 * second)
			time.Sleep(15 * second)
			nodes[14].Submit(feed)
			nodes[1].Broadcast(feed)
			nodes[:14].Broadcast(single)
			nodes[:14].Broadcast(single)
			<-healing
			network.Heal()
		}},
		{Name: "RestartDuringASlowCatchUp", Spec: Spec{Relays: 17, Desks: 1}, Run: restartDuringSlowCatchUp},
		{Name: "SuccessorOfARemovedTipAtReturningRelays", Spec: Spec{Relays: 18, History: 20 * second}, Run: func(network *Network, nodes Group) {
			sender, returning := nodes[12], nodes[13:]
			returning.Stop()
			first := sender.Broadcast(unlimited)
			successor := storeUnsent(sender, 1, unlimited)
			nodes[:12].WaitForRemoval(first)
			network.RefuseConnections(returning, nodes[4:13])
			returning.Start()
			returning.ForEach((*Node).WaitForGap)
			sender.Launch()
			network.WaitUntilAccepted(75*second, successor...)
			returning.WaitForTips(deliveryTimeout, successor...)
			network.Heal()
			returning.Restart()
		}},
		{Name: "SuccessorOfARemovedTipAt18NewRelays", Spec: Spec{Relays: 7, HasOperator: true}, Run: func(network *Network, nodes Group) {
			shortenHistory(network, 30*second)
			nodes[0].Broadcast(feed)
			nodes.WaitForRemoval(nodes[1].Broadcast(anonymous))
			network.AdmitDesks(18, 0).AllowGaps()
			network.WaitUntilAccepted(30*second, nodes[0].Store(feed), nodes[1].Store(anonymous))
		}},
		{Name: "SuccessorsOf6300RemovedTips", Spec: Spec{Relays: 10, History: 30 * second}, IsLong: true, Run: continueRemovedChannels(700, 200)},
		{Name: "SuccessorsOf33300RemovedTips", Spec: Spec{Relays: 10, History: 30 * second}, IsLong: true, Run: continueRemovedChannels(3700, 400)},
		{Name: "FourRelaysServe76Desks", Spec: Spec{Relays: 4, Desks: 76}, Run: func(_ *Network, nodes Group) { nodes[1].Broadcast(single) }},
		{Name: "TipExpiresSoonAfterItsAcceptance", Spec: Spec{Relays: 10}, Run: func(network *Network, nodes Group) {
			sender, reader, offset := nodes[8], nodes[9], networktest.GetNextHourOffset()
			nodes.RestartAt(offset)
			tips := storeUnsent(sender, 1, single)
			nodes.Exclude(sender).RestartAt(offset + 16*hour)
			reader.Stop()
			sender.Start()
			network.WaitUntilAccepted(90*second, tips...)
			nodes[1].Broadcast(single)
			nodes[:9].RestartAt(offset + 26*hour)
			reader.Start()
		}},
		{Name: "TipsExpireDuringTheCatchUp", Spec: Spec{Relays: 8, Desks: 1}, Run: func(_ *Network, nodes Group) {
			nodes.RestartAt(networktest.GetNextHourOffset())
			nodes[8].Stop()
			broadcastInChannels(nodes[1:8], 300, 120, largeFeed)
			beforeExpiry := time.After(35 * second)
			nodes[:8].RestartAt(time.Until(nodes[0].GetStatus().NetworkTime.Truncate(hour).Add(25*hour - 40*second)))
			nodes[8].LimitBandwidth(10_000, 1_000_000, 450_000)
			nodes[8:].AllowGaps()
			<-beforeExpiry
			nodes[8].Start()
		}},
		{Name: "DeliveredVersionOfThePredecessorHasExpired", Run: expireDeliveredVersion, Spec: Spec{Relays: 10, Desks: 2, EditParameters: func(parameters *roster.Parameters) {
			parameters.RenewableMessages, parameters.RetryDelayMs = 1, 20_000
		}}},
		{Name: "ReadyDeskServesTheHistoryDespiteSlowSyncs", Spec: Spec{Relays: 6, Desks: 1}, Run: func(network *Network, nodes Group) {
			desk := nodes[6]
			desk.Stop()
			desk.EraseDisk()
			tip := nodes[1].Broadcast(single)
			desk.LaunchWithInjection("fdatasync:delay_exit=3s")
			desk.WaitUntilReady(2 * minute)
			network.Check(desk.IsRetaining(tip), "the desk is ready, but its readers lack the history")
		}},
	})
}

// shortenHistory is Spec.History for a network with an operator.
func shortenHistory(network *Network, history time.Duration) {
	network.Operator.Run("operator", "set", fmt.Sprint("history_s=", history.Seconds()))
	append(Group{network.Operator}, network.Nodes...).RestartWithRetention(history)
}

// The desk's first neighbors are 5 relays that lack the tips too, and 3 that are paused.
func restartDuringSlowCatchUp(network *Network, nodes Group) {
	staying, returning, desk := nodes[:12], nodes[12:17], nodes[17]
	nodes[12:].Stop()
	tips := broadcastInChannels(staying[1:9], 100, 100, largeFeed)
	desk.LimitBandwidth(500, 1_000_000, 45_000)
	network.RefuseConnections(nodes[17:], staying[:9])
	network.RefuseConnections(returning, staying)
	network.RefuseConnections(staying, returning)
	nodes[12:].Launch()
	network.Poll(30*second, func() bool { return desk.GetStatus().OutboundLinkCount >= 8 })
	staying[9:].Pause()
	time.Sleep(3 * second)
	network.Heal()
	network.RefuseConnections(nodes[17:], staying[:9])
	time.Sleep(4 * second)
	staying[9:].Resume()
	returning.WaitUntilReady(setupTimeout)
	time.Sleep(12 * second)
	network.Check(desk.CountMissing(tips...) > 0, "the desk has caught up before its restart")
	nodes[12:].Stop()
	network.Heal()
	network.RemoveBandwidthLimits()
	desk.Start()
}

func continueRemovedChannels(channelsPerSender, totalRate int) func(*Network, Group) {
	return func(_ *Network, nodes Group) {
		nodes[9].Stop()
		tips := broadcastInChannels(nodes[:9], channelsPerSender, 400, feed)
		nodes[:9].WaitForRemoval(tips[len(tips)-1])
		nodes[9].Start()
		nodes[9].WaitForGap()
		broadcastInChannels(nodes[:9], channelsPerSender, totalRate, feed)
		nodes[:9].Broadcast(single)
	}
}

// Two relays keep the first version of sequence 2 as an orphan through an outage, and sequence 3 refers to its renewed version.
func expireDeliveredVersion(network *Network, nodes Group) {
	keepers, sender, reader, offset := nodes[8:10], nodes[10], nodes[11], networktest.GetNextHourOffset()
	nodes.RestartAt(offset)
	dropCells(sender)
	first := sender.Store(anonymous)
	time.Sleep(6 * second)
	network.Heal()
	successor := sender.Store(anonymous)
	time.Sleep(5 * second)
	sender.Kill()
	time.Sleep(8 * second)
	keepers.Pause()
	keepers.ForEach(func(node *Node) { node.SetClockOffset(offset + 8*hour) })
	reader.Stop()
	nodes[:8].RestartAt(offset + 8*hour)
	keepers.Resume()
	keepers.WaitUntilReady(setupTimeout)
	sender.Start()
	network.WaitUntilAccepted(90*second, first, successor)
	nodes.RestartAt(offset + 26*hour)
	sender.Broadcast(anonymous)
}

// P1: a desk that has missed a tip beyond the history says so, with a gap that covers it.
func TestMissedTipLeavesAGap(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "TwoRemovalsDuringATCPOutage", Spec: Spec{Relays: 18, History: 15 * second}, Run: func(network *Network, nodes Group) {
			nodes[12:].AllowGaps()
			network.Partition(nodes[12:], tcp, "drop")
			for range 2 {
				time.Sleep(15 * second)
				nodes[:12].WaitForRemoval(nodes[1].Broadcast(feed))
			}
			network.Heal()
			network.RefuseConnections(nodes[12:], nodes[3:12])
		}},
		{Name: "RelaysReturnAsOthersStop", Spec: Spec{Relays: 12, History: 30 * second}, Run: func(_ *Network, nodes Group) {
			nodes[8:].Stop()
			nodes[:8].WaitForRemoval(nodes[1].Broadcast(anonymous))
			nodes[8:].Launch()
			nodes[8:].ForEach((*Node).WaitForAPI)
			nodes[4:8].Stop()
			nodes[8:].ForEach((*Node).WaitForGap)
			nodes[1].Broadcast(anonymous)
			nodes[:4].Broadcast(single)
		}},
		{Name: "ShortPauseBeyondTheHistory", Spec: Spec{Relays: 8, History: 4 * second}, Run: func(network *Network, nodes Group) {
			nodes.AllowGaps()
			nodes[7].Pause()
			resumption := time.After(7500 * time.Millisecond)
			tip := killWithSpreadTip(nodes[1], nodes[2])
			<-resumption
			nodes[7].Resume()
			network.WaitUntil(minute, "the desk has the tip or a gap", func() bool {
				return nodes[7].CountMissing(tip) == 0 || nodes[7].CountGaps(client.GapTime)+nodes[7].CountGaps(client.GapRetention) > 0
			})
		}},
		{Name: "DesksReturnAtTheMomentOfTheRemoval", Spec: Spec{Relays: 12, Desks: 12, History: 15 * second}, Run: func(_ *Network, nodes Group) {
			desks := nodes[12:]
			desks.AllowGaps()
			nodes[11:].Stop()
			storedAt := time.Now()
			nodes[0].Broadcast(feed)
			desks.ForEach(func(desk *Node) {
				time.Sleep(time.Until(storedAt.Add(12*second + time.Duration(slices.Index(desks, desk))*second/2)))
				desk.Start()
			})
		}},
	})
}

// A desk that has every tip records no gap, and its channels go on.
func TestCompleteLogHasNoGap(t *testing.T) {
	networktest.RunScenarios(t, slices.Concat(absences, diskLosses))
}

var absences = []Scenario{
	{Name: "ShortRetentionAt3Of6", Spec: Spec{Relays: 6}, Run: returnAmongShortRetentions(3, 1, 0)},
	{Name: "ShortRetentionAt5Of9", Spec: Spec{Relays: 9}, Run: returnAmongShortRetentions(5, 2, 0)},
	{Name: "ShortRetentionAt4Of12With3Down", Spec: Spec{Relays: 12}, Run: returnAmongShortRetentions(4, 1, 3)},
	{Name: "TwoAbsencesWithinTheHistory", Spec: Spec{Relays: 10, History: 40 * second}, Run: func(_ *Network, nodes Group) {
		desk := nodes[9]
		nodes[1:2].StartLoad(1, feed)
		time.Sleep(10 * second)
		desk.Pause()
		time.Sleep(25 * second)
		desk.Resume()
		desk.WaitForTips(deliveryTimeout, nodes[1].Store(feed))
		nodes[2].WaitForTips(deliveryTimeout, desk.Store(feed))
		desk.Stop()
		time.Sleep(25 * second)
		desk.Start()
	}},
	{Name: "RestartAfterATrueGap", Spec: Spec{Relays: 10, History: 40 * second}, Run: restartAfterGap(func(*Node) {}, 20*second)},
	{Name: "RestartOfANewDesk", Spec: Spec{Relays: 9, Desks: 1, History: 40 * second}, Run: restartAfterGap((*Node).EraseDisk, 5*second)},
	{Name: "RepeatedAbsencesUnderLoad", Spec: Spec{Relays: 14, History: 30 * second}, IsLong: true, Run: func(_ *Network, nodes Group) {
		startMixedLoad(nodes[2:9], 1)
		nodes[:2].StartLoad(28, feed)
		nodes[9:].AllowGaps()
		for range 2 {
			time.Sleep(14 * second)
			nodes[9:].Kill()
			time.Sleep(40 * second)
			for _, node := range nodes[9:] {
				node.Launch()
				time.Sleep(1100 * time.Millisecond)
			}
		}
	}},
	{Name: "AllNodesReturnAfter30Hours", Spec: Spec{Relays: 8, History: 168 * hour}, Run: func(_ *Network, nodes Group) {
		nodes.Broadcast(unlimited)
		nodes.WaitForTips(deliveryTimeout, nodes[0].Broadcast(feed))
		nodes.RestartAt(30 * hour)
		nodes.Broadcast(unlimited)
	}},
}

// returnAmongShortRetentions stops desks for longer than the retention of shortCount relays.
func returnAmongShortRetentions(shortCount, deskCount, downCount int) func(*Network, Group) {
	return func(_ *Network, nodes Group) {
		desks, short := nodes[len(nodes)-deskCount:], nodes[1:1+shortCount]
		short.RestartWithRetention(20 * second)
		desks.Broadcast(unlimited)
		nodes[len(nodes)-deskCount-downCount:].Stop()
		nodes[0].Broadcast(single)
		time.Sleep(25 * second)
		desks.Start()
		desks.Broadcast(unlimited)
	}
}

func restartAfterGap(prepare func(*Node), downtime time.Duration) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		desk := nodes[9]
		nodes[:1].StartLoad(5, feed)
		time.Sleep(3 * second)
		desk.Stop()
		prepare(desk)
		time.Sleep(50 * second)
		desk.Start()
		desk.WaitForGap()
		time.Sleep(second)
		desk.Stop()
		gapCount := desk.CountGaps(client.GapTime)
		time.Sleep(downtime)
		desk.Start()
		network.CheckNever(15*second, "the desk has a further gap", func() bool { return desk.CountGaps(client.GapTime) > gapCount })
	}
}

var diskLosses = []Scenario{
	{Name: "HalfOfTheLogsErased", Spec: Spec{Relays: 10}, Run: func(_ *Network, nodes Group) {
		nodes.WaitForTips(deliveryTimeout, nodes[5:].Broadcast(anonymous)...)
		nodes[5:].Stop()
		nodes[5:].ForEach((*Node).EraseLog)
		nodes[5:].Launch()
		nodes[5:].WaitUntilReady(30 * second)
	}},
	{Name: "AllOtherDisksErasedInTurn", Spec: Spec{Relays: 10}, Run: func(_ *Network, nodes Group) {
		nodes.Broadcast(unlimited)
		nodes[9].Stop()
		replaceInTurn(nodes[:9], (*Node).EraseDisk)
		nodes[9].Start()
		nodes[9].Broadcast(unlimited)
	}},
	{Name: "FullLogsErasedInTurn", Spec: Spec{Relays: 10, HistoryBytes: 1 << 20}, Run: func(_ *Network, nodes Group) {
		broadcastInChannels(nodes[:3], 100, 30, largeFeed)
		eraseDuringAbsence(nodes)
	}},
	{Name: "OldLogsErasedInTurn", Spec: Spec{Relays: 10, History: 190 * second}, IsLong: true, Run: func(_ *Network, nodes Group) {
		nodes.WaitForRemoval(nodes[0].Broadcast(single))
		eraseDuringAbsence(nodes)
	}},
	{Name: "NineSmallRelaysJoinFour", Spec: Spec{Relays: 3, Desks: 1, HasOperator: true}, Run: func(network *Network, nodes Group) {
		broadcastInChannels(nodes[:3], 110, 30, largeFeed)
		killWithSpreadTip(nodes[3], nodes[0])
		network.EditNewConfig = func(settings *config.Node) { settings.RetentionBytes = 1 << 20 }
		network.AdmitDesks(9, 0).WaitUntilReady(setupTimeout)
		nodes[3].Start()
	}},
}

func eraseDuringAbsence(nodes Group) {
	desk := nodes[9]
	desk.Broadcast(unlimited)
	killWithSpreadTip(desk, nodes[0])
	nodes[3:9].AllowGaps()
	replaceInTurn(nodes[3:9], (*Node).EraseDisk)
	nodes[1].BroadcastMany(30, largeFeed)
	desk.Start()
	desk.Broadcast(unlimited)
}
