package faults

import (
	"slices"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/networktest"
)

// P1: a tip is accepted only once most relays have synced it.
func TestMinorityAcceptsNothing(t *testing.T) {
	const reset = "tcp flags & rst == 0 reject with tcp reset"
	networktest.RunScenarios(t, []Scenario{
		{Name: "TCPResetAt8Of24", Spec: Spec{Relays: 24, History: 30 * second, EditParameters: disableStripes}, Run: cutTCPBeyondHistory(8, reset)},
		{Name: "TCPResetAt12Of25", Spec: Spec{Relays: 25, History: 30 * second, EditParameters: disableStripes}, IsLong: true, Run: cutTCPBeyondHistory(12, reset)},
		{Name: "TCPDroppedAt20Of60", Spec: Spec{Relays: 60, History: 30 * second, EditParameters: disableStripes}, IsLong: true, Run: cutTCPBeyondHistory(20, "drop")},
		// Entry relays get the minority's public tips as datagrams. The majority must deliver them, and the floor may pass their listings.
		{Name: "TCPResetAt8Of24WithStripes", Spec: Spec{Relays: 24, History: 30 * second}, Run: func(network *Network, nodes Group) {
			majority, minority := nodes[:16], nodes[16:]
			nodes.WaitForTips(deliveryTimeout, nodes[1].Broadcast(single))
			network.Partition(minority, tcp, reset)
			tips := submitAtIntervals(minority, 5, 200*time.Millisecond)
			network.CheckPending(50*second, tips...)
			for _, tip := range tips {
				tip.AllowFailure() // The check below permits only the state listed.
			}
			network.Heal()
			nodes.WaitUntilReady(setupTimeout)
			minority[0].Broadcast(single)
			network.WaitUntilSettled(setupTimeout, tips...)
			network.Check(len(tips.Select(client.StateAccepted, client.StateListed)) == len(tips), "a tip is neither accepted nor listed")
			majority.WaitForTips(deliveryTimeout, tips...)
		}},
		{Name: "TCPDroppedAroundMostNeighbors", Spec: Spec{Relays: 20}, Run: func(network *Network, nodes Group) {
			sender := nodes[19]
			sender.Broadcast(single)
			neighbors := sender.ListOutboundNeighbors()
			network.Partition(append(neighbors[len(neighbors)-5:], sender), tcp, "drop")
			network.CheckPending(20*second, submitAtIntervals(Group{sender}, 8, 400*time.Millisecond)...)
			network.Heal()
		}},
		{Name: "SyncsHangAt8Of14", Spec: Spec{Relays: 14}, IsLong: true, Run: func(network *Network, nodes Group) {
			nodes[1].Broadcast(feed)
			nodes[6:].ForEach(func(node *Node) { node.Inject(hangingSyncs) })
			first := nodes[1].Store(feed)
			time.Sleep(2 * second)
			network.CheckPending(130*second, append(submitAtIntervals(nodes[:6], 1, 0), first)...)
			nodes.Kill()
			nodes.Start()
		}},
		{Name: "SyncsHangOutsideTheNeighbors", Spec: Spec{Relays: 40}, IsLong: true, Run: func(network *Network, nodes Group) {
			sender := nodes[39]
			sender.Broadcast(feed)
			hanging := nodes[6:39].Exclude(sender.ListOutboundNeighbors()...)[:21]
			network.RefuseConnections(Group{sender}, hanging)
			hanging.ForEach(func(node *Node) { node.Inject(hangingSyncs) })
			network.CheckPending(30*second, sender.Store(feed))
			hanging.ForEach((*Node).StopInjection)
		}},
	})
}

// P1: a tip that is reported as accepted reaches a desk that is online then, even if the relays have removed it meanwhile.
func TestRemovedTipIsNotAcceptedLate(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{{Name: "SendersArePausedBeyondTheHistory", Spec: Spec{Relays: 40, History: 25 * second}, IsLong: true,
		Run: func(network *Network, nodes Group) {
			reader, senders := nodes[35], nodes[36:]
			senders.RestartWithRetention(24 * hour)
			reader.Stop()
			start := time.Now()
			senders.ForEach(func(sender *Node) {
				tip := sender.Store(single)
				tip.AllowFailure()
				sender.WaitForTips(deliveryTimeout, tip)
				sender.Pause()
			})
			pending := network.ListTips(start).Select(client.StatePending)
			network.Check(len(pending) > 0, "no tip is pending")
			for _, tip := range pending {
				nodes[:35].WaitForRemoval(tip)
			}
			reader.Start()
			reader.WaitForGap()
			time.Sleep(11 * second)
			senders.Resume()
			network.WaitUntilSettled(45*second, pending...)
			reader.WaitForTips(deliveryTimeout, pending.Select(client.StateAccepted)...)
		}}})
}

// submitAtIntervals returns the stored ones of count public submissions per sender.
func submitAtIntervals(senders Group, count int, interval time.Duration) Tips {
	start := time.Now()
	senders.ForEach(func(sender *Node) {
		for index := range count {
			sender.Submit(selectChannel(feed, index))
			time.Sleep(interval)
		}
	})
	return senders[0].Network.ListTips(start).SelectStored()
}

// disableStripes keeps public tips within a cut of TCP. Entry relays would get them as datagrams, and the floor would pass their listings.
func disableStripes(parameters *roster.Parameters) { parameters.StripeCount = 0 }

func cutTCPBeyondHistory(minorityCount int, statement string) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		minority := nodes[len(nodes)-minorityCount:]
		nodes.WaitForTips(deliveryTimeout, nodes[1].Broadcast(single))
		network.Partition(minority, tcp, statement)
		network.CheckPending(50*second, submitAtIntervals(minority, 5, 200*time.Millisecond)...)
		network.Heal()
		nodes.WaitUntilReady(setupTimeout)
		minority[0].Broadcast(single)
	}
}

// P5: a stored tip is sent and accepted once its desk works again. It neither fails nor blocks later tips.
func TestStoredTipIsAccepted(t *testing.T) {
	networktest.RunScenarios(t, slices.Concat(senderOutages, shortRetentions))
}

var senderOutages = []Scenario{
	{Name: "UnsentFeedAndReadErrors", Spec: Spec{Relays: 6}, Run: func(network *Network, nodes Group) {
		sender := nodes[5]
		nodes[1].BroadcastMany(15, feed)
		network.CutOff(sender)
		tips := append(Tips{sender.Store(feed)}, storeBurst(sender, 249, feed)...)
		sender.WaitForTips(deliveryTimeout, tips[0]) // The next process must read that one from its log.
		sender.Stop()
		sender.Launch()
		sender.WaitForAPI()
		sender.Inject(failingReads, sender.FindFiles(segmentFiles)...)
		network.Heal()
		time.Sleep(40 * second)
		sender.StopInjection()
		network.WaitUntilAccepted(100*second, tips...)
	}},
	{Name: "UnsentFeedAndReadErrorsAndRestart", Spec: Spec{Relays: 10}, Run: func(network *Network, nodes Group) {
		sender := nodes[3]
		nodes[0].Broadcast(single)
		tips := storeUnsent(sender, 100, feed)
		nodes[1].BroadcastMany(130, feed)
		network.CutOff(sender)
		sender.Launch()
		sender.WaitForAPI()
		sender.Inject(failingReads, sender.FindFiles(segmentFiles)...)
		sender.MayHaveGaps = true // Its reader may be told that an entry is unreadable.
		network.Heal()
		time.Sleep(45 * second)
		sender.Restart()
		network.WaitUntilAccepted(80*second, tips...)
	}},
	{Name: "FeedLosesCellsAndSenderRestarts", Spec: Spec{Relays: 6, History: 20 * second}, IsLong: true, Run: func(network *Network, nodes Group) {
		storeUnsendableTip(nodes[5])
		time.Sleep(minute)
		network.Heal()
		nodes[5].Restart()
		nodes[5].Broadcast(feed)
	}},
	{Name: "FeedLosesCellsAndOthersRestart", Spec: Spec{Relays: 6, History: 20 * second}, Run: func(network *Network, nodes Group) {
		storeUnsendableTip(nodes[5])
		nodes[5].Store(feed)
		time.Sleep(20 * second)
		nodes[:5].Stop()
		network.Heal()
		nodes[:5].Start()
		nodes[5].Store(feed)
	}},
	{Name: "FailedSyncsAndCutOff", Spec: Spec{Relays: 10}, Run: func(network *Network, nodes Group) {
		sender := nodes[9]
		nodes[9:].RestartWithRetention(25 * second)
		sender.Broadcast(unlimited)
		sender.Inject("fsync,fdatasync:error=ENOSPC", sender.FindFiles(segmentFiles)...)
		nodes[2].WaitForTips(minute, storeBurst(sender, 20, unlimited)...)
		network.CutOff(sender)
		sender.StopInjection()
		time.Sleep(30 * second)
		network.Heal()
		sender.WaitUntilReady(setupTimeout)
		nodes[2].WaitForTips(45*second, sender.Store(single))
	}},
	{Name: "PendingFeedCutOffBeyondHistory", Spec: Spec{Relays: 10, History: 30 * second}, Run: func(network *Network, nodes Group) {
		nodes[9].Broadcast(feed)
		network.CutOff(nodes[9])
		tips := storeBurst(nodes[9], 16, feed)
		network.CheckPending(40*second, tips...)
		network.Heal()
		network.WaitUntilAccepted(90*second, tips...)
		nodes[9].Broadcast(feed)
	}},
	{Name: "RunningFeedCutOffBeyondHistory", Spec: Spec{Relays: 10, History: 40 * second}, Run: func(network *Network, nodes Group) {
		load := nodes[9:].StartLoad(20, feed)
		time.Sleep(5 * second)
		network.CutOff(nodes[9])
		for _, tip := range network.ListTips(time.Time{}) {
			tip.AllowFailure() // The history passes those that have left.
		}
		nodes[9:].AllowGaps()
		time.Sleep(minute)
		load.Stop()
		network.Heal()
		nodes[9].WaitUntilReady(minute)
		network.WaitUntilAccepted(90*second, nodes[9].Store(feed))
	}},
	{Name: "EndedFeedAndRestart", Spec: Spec{Relays: 10}, Run: func(network *Network, nodes Group) {
		sender, last := nodes[3], feed
		last.IsLast = true
		network.CutOff(sender)
		storeBurst(sender, 149, feed)
		storeUnsent(sender, 1, last)
		sender.Start()
		tip := sender.Submit(single)
		network.CheckNoError(tip.Err)
		network.WaitUntilAccepted(45*second, tip)
	}},
	{Name: "CellsLostFor26Hours", Spec: Spec{Relays: 9, Desks: 1, EditParameters: enableRenewal}, Run: func(network *Network, nodes Group) {
		sender, offset := nodes[9], networktest.GetNextHourOffset()
		dropCells(sender)
		nodes.RestartAt(offset)
		first := sender.Store(anonymous)
		nodes.RestartAt(offset + 12*hour)
		successor := sender.Store(anonymous)
		nodes.RestartAt(offset + 23*hour)
		network.CheckPending(second, first, successor)
		nodes.RestartAt(offset + 26*hour)
		network.Heal()
		sender.Broadcast(single)
		network.WaitUntilAccepted(minute, successor)
	}},
	{Name: "CellsLostAndDeskAwayFor100Hours", Spec: Spec{Relays: 9, Desks: 1, EditParameters: enableRenewal}, Run: func(network *Network, nodes Group) {
		sender := nodes[9]
		dropCells(sender)
		tips := Tips{sender.Store(single), sender.Store(anonymous), sender.Store(anonymous)}
		network.CheckPending(10*second, tips...)
		sender.Stop()
		network.Heal()
		nodes.RestartAt(100 * hour)
		network.WaitUntilAccepted(minute, tips...)
	}},
	{Name: "CellsLostAfterAGap", Spec: Spec{Relays: 9, Desks: 1, History: 15 * second}, IsLong: true, Run: func(network *Network, nodes Group) {
		sender := nodes[9]
		sender.MayHaveGaps = true
		dropCells(sender)
		tip := sender.Store(single)
		network.CheckPending(5*second, tip)
		sender.Stop()
		nodes[:9].WaitForRemoval(nodes[1].Broadcast(single))
		sender.Start()
		network.CheckPending(150*second, tip)
		network.Heal()
		network.WaitUntilAccepted(4*minute, tip)
	}},
	{Name: "FeedWithSyncsOf250Milliseconds", Spec: Spec{Relays: 20}, IsLong: true, Run: func(network *Network, nodes Group) {
		nodes[9].Inject("fsync,fdatasync:delay_enter=250ms")
		nodes[9].Store(feed)
		ticks := time.Tick(second / 20)
		for _, tip := range repeatConcurrently(600, func() *Tip { <-ticks; return nodes[9].Submit(largeFeed) }) {
			network.CheckNoError(tip.Err)
		}
	}},
	{Name: "OutdatedBitmapOfAKilledMonitor", Spec: Spec{Relays: 4}, Run: func(network *Network, nodes Group) {
		nodes[1].Stop()
		time.Sleep(12 * second)
		nodes[0].Kill()
		nodes[1].Start()
		time.Sleep(10 * second)
		network.WaitUntilAccepted(150*second, nodes[2].Store(single), nodes[3].Store(single))
	}},
}

// storeUnsendableTip leaves sender connected after a long outage, with a pending feed tip whose cells are dropped.
func storeUnsendableTip(sender *Node) {
	sender.Broadcast(feed)
	sender.Network.CutOff(sender)
	sender.Network.CheckPending(30*second, sender.Store(largeFeed))
	sender.Pause()
	sender.Network.Heal()
	dropCells(sender)
	sender.Resume()
	sender.WaitUntilReady(setupTimeout)
}

var shortRetentions = []Scenario{
	{Name: "HistoryOf10Seconds", Spec: Spec{Relays: 20, History: 10 * second}, Run: func(_ *Network, nodes Group) {
		nodes[1:4].Broadcast(single)
	}},
	{Name: "HistoryOf1MiB", Spec: Spec{Relays: 20, HistoryBytes: 1 << 20}, Run: func(_ *Network, nodes Group) {
		nodes[1:3].StartLoad(30, largeFeed)
		time.Sleep(22 * second)
	}},
	{Name: "RelaysRefillTheirLogs", Spec: Spec{Relays: 10, HistoryBytes: 1 << 20}, Run: func(network *Network, nodes Group) {
		broadcastInChannels(nodes[:4], 80, 30, largeFeed)
		tip := killWithSpreadTip(nodes[9], nodes[0])
		nodes[1:9].AllowGaps()
		replaceInTurn(nodes[1:9], (*Node).EraseLog)
		nodes[9].Start()
		network.WaitUntilAccepted(minute, tip)
	}},
	{Name: "NewDeskRestartsAfterItsFirstTip", Spec: Spec{Relays: 10, History: 30 * second}, Run: func(network *Network, nodes Group) {
		sender := nodes[9]
		sender.Stop()
		sender.EraseDisk()
		nodes[5:6].StartLoad(1, feed)
		time.Sleep(50 * second)
		sender.Start()
		tip := sender.Store(single)
		time.Sleep(2 * second)
		sender.Stop()
		time.Sleep(5 * second)
		sender.Launch()
		network.WaitUntilAccepted(38*second, tip)
		sender.WaitForGap()
	}},
}

// killWithSpreadTip kills sender as soon as witness has its tip, which is normally before the acceptance.
func killWithSpreadTip(sender, witness *Node) *Tip {
	tip := sender.Store(feed)
	sender.Network.WaitUntil(deliveryTimeout, "the tip has spread", func() bool {
		_, err := witness.Client.GetMessage(sender.Network.Context(), tip.GetReceipt().ID)
		return err == nil
	})
	sender.Kill()
	return tip
}

// replaceInTurn applies erase to one stopped node at a time, and lets it catch up.
func replaceInTurn(nodes Group, erase func(*Node)) {
	for _, node := range nodes {
		node.Stop()
		erase(node)
		node.Start()
		if node.IsDirectory {
			node.Network.AppointDirectories(node.Network.Nodes[:4])
		}
		time.Sleep(3 * second)
	}
}
