package faults

import (
	"context"
	"regexp"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/wait"
	"treecast/internal/testutil/networktest"
)

const unlimitedKbits = 1_000_000

// A desk on a slow link sends within 15 s, and catches up if its downlink exceeds the traffic.
func TestSlowDeskSendsAndCatchesUp(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "SlowAndNewDesksAfterAPeak", Spec: Spec{Relays: 17}, IsLong: true, Run: sendAfterPeak},
		{Name: "10MbitAtThePeakRate", Spec: Spec{Relays: 13, Desks: 1}, IsLong: true, Run: catchUpUnderLoad(10_000, 200, 1, 20*second)},
		{Name: "800KbitWithSingleTips", Spec: Spec{Relays: 33, Desks: 1}, IsLong: true, Run: catchUpUnderLoad(800, 15, 10_000, 30*second)},
		{Name: "1600KbitWithChannels", Spec: Spec{Relays: 33, Desks: 1}, IsLong: true, Run: catchUpUnderLoad(1600, 30, 7, 45*second)},
		{Name: "NewTipPrecedesOtherHistory", Spec: Spec{Relays: 10, Desks: 1}, IsLong: true, Run: func(network *Network, nodes Group) {
			nodes[10].Stop()
			nodes[2:10].StartLoad(160, largeFeed)
			nodes[1:2].StartLoad(15, feed)
			time.Sleep(40 * second)
			network.StopLoads()
			nodes[10].LimitBandwidth(1500, unlimitedKbits, 41_000)
			nodes[10].Launch()
			time.Sleep(12 * second)
			nodes[10].WaitForTips(deliveryTimeout, nodes[1].Broadcast(feed))
			network.RemoveBandwidthLimits()
		}},
		{Name: "NewTipPrecedesAShortHistory", Spec: Spec{Relays: 7, Desks: 1}, IsLong: true, Run: func(network *Network, nodes Group) {
			nodes[7].Stop()
			nodes[:7].ForEach(func(sender *Node) { sender.BroadcastMany(140, largeFeed) })
			time.Sleep(35 * second)
			nodes[7].LimitBandwidth(800, unlimitedKbits, 24_096)
			nodes[7].Launch()
			time.Sleep(5 * second)
			nodes[7].WaitForTips(5*second, nodes[1].Broadcast(single))
			network.RemoveBandwidthLimits()
		}},
		{Name: "RouterLimitsUDPBursts", Spec: Spec{Relays: 10, Desks: 1}, Run: func(network *Network, nodes Group) {
			network.CutOff(nodes[10])
			time.Sleep(4 * second)
			nodes[10].Pause()
			network.Heal()
			nodes[10].FilterDatagrams("limit rate over 1000/second burst 25 packets drop")
			nodes[10].Resume()
			nodes[10].Broadcast(single)
		}},
	})
}

func sendAfterPeak(network *Network, nodes Group) {
	newDesks, slowDesks := nodes[14:16], nodes[15:]
	for _, desk := range slowDesks {
		desk.LimitBandwidth(2000, 2000, 64_000)
		desk.EditConfig(func(settings *config.Node) { settings.UploadMbitsPerSecond = 2 })
	}
	slowDesks.Restart()
	newDesks.Stop()
	peak := nodes[5:14].StartLoad(163, largeFeed)
	time.Sleep(90 * second)
	peak.Stop()
	startMixedLoad(nodes[6:14], 0.25)
	newDesks.ForEach((*Node).EraseDisk)
	newDesks.Launch()
	deadline := time.Now().Add(15 * second)
	nodes[14:].ForEach(func(desk *Node) {
		desk.WaitForAPI()
		tip := desk.Store(single)
		network.WaitUntilAccepted(time.Until(deadline), tip)
	})
	missingCount := nodes[15].GetStatus().Chain.MissingCount
	nodes[15].WaitForStatus("its catch-up shows progress", func(status client.Status) bool { return status.Chain.MissingCount < missingCount })
	network.RemoveBandwidthLimits()
}

func catchUpUnderLoad(downlinkKbits int, totalRate float64, channelsPerSender int, outage time.Duration) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		desk := nodes[len(nodes)-1]
		desk.LimitBandwidth(downlinkKbits, unlimitedKbits, 4096+25*downlinkKbits) // a queue of 200 ms
		nodes[1:].Exclude(desk).StartVaryingLoad(totalRate, func(index int) client.Submission { return selectChannel(largeFeed, index%channelsPerSender) })
		countMissing := func() int { return desk.CountMissing(network.ListTips(time.Time{}).SelectStored()...) }
		time.Sleep(10 * second)
		desk.Stop()
		time.Sleep(outage)
		firstCount := countMissing()
		desk.Launch()
		time.Sleep(2 * minute)
		network.Check(countMissing() < firstCount, "the desk lacks %d tips; expected fewer than the %d at its return", countMissing(), firstCount)
		network.RemoveBandwidthLimits()
	}
}

// P1 and P5: feeds submit over twice what uplinks of 5 Mbit/s carry, and a relay returns meanwhile.
func TestOverloadOfThinUplinksIsRefused(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "UploadRateIsKnown", Spec: Spec{Relays: 12}, IsLong: true, Run: overloadUplinks(5)},
		{Name: "UploadRateIsFourTimesTooHigh", Spec: Spec{Relays: 12}, IsLong: true, Run: overloadUplinks(20)},
	})
}

func overloadUplinks(uploadMbitsPerSecond float64) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		for _, relay := range nodes {
			relay.EditConfig(func(settings *config.Node) { settings.UploadMbitsPerSecond = uploadMbitsPerSecond })
			relay.LimitUplink(5000, 125_000) // a queue of 200 ms
		}
		nodes.Restart()
		nodes[11].Stop()
		load := nodes[4:11].StartLoad(220, largeFeed)
		time.Sleep(30 * second)
		nodes[11].Launch()
		time.Sleep(15 * second)
		start := time.Now()
		time.Sleep(30 * second)
		load.Stop()
		tips := network.ListTips(start)
		storedCount, refusedCount := len(tips.SelectStored()), len(tips.Select(networktest.StateRefused))
		network.Logf("in the last 30 s, %d tips were stored and %d refused", storedCount, refusedCount)
		network.Check(storedCount > 0 && refusedCount > len(tips)/3, "%d tips were stored and %d refused; expected both", storedCount, refusedCount)
		network.Log("the uplinks have", regexp.MustCompile(`dropped \d+`).FindAllString(network.RunProgram("tc", "-s", "class", "show", "dev", "lo"), -1))
		network.RemoveBandwidthLimits()
	}
}

// P5: a network below max_broadcast_rate stops rationing, whatever preceded that load.
func TestRationingEndsBelowTheLimit(t *testing.T) {
	smallLimit := Spec{Relays: 9, EditParameters: limitRate(100)}
	networktest.RunScenarios(t, []Scenario{
		{Name: "BacklogWithRetriesAfter2Seconds", Spec: Spec{Relays: 12}, IsLong: true, Run: drainBacklog(2*second, 2)},
		{Name: "BacklogWithRetriesAfter30Seconds", Spec: Spec{Relays: 12}, IsLong: true, Run: drainBacklog(30*second, 1)},
		{Name: "LoadOf80PercentAfterABurst", Spec: smallLimit, IsLong: true, Run: func(network *Network, nodes Group) {
			causeRationing(nodes[1:], 75)
			start := time.Now()
			nodes[1:].StartLoad(77, feed)
			for range 12 {
				time.Sleep(10 * second)
				nodes[1:7].ForEach(func(sender *Node) { submitBurst(sender, 5) })
			}
			tips := network.ListTips(start)
			refusedCount := len(tips.Select(networktest.StateRefused))
			network.Check(refusedCount <= len(tips)/100, "%d of %d submissions were refused; expected at most 1%%", refusedCount, len(tips))
		}},
		{Name: "TwoBurstsOf22Feeds", Spec: Spec{Relays: 23, Desks: 1, EditParameters: limitRate(300)}, IsLong: true, Run: func(_ *Network, nodes Group) {
			causeRationing(nodes[1:23], 250)
			causeRationing(nodes[1:23], 250)
			nodes[1:23].Broadcast(feed)
		}},
		{Name: "AllLinksStallAt40Percent", Spec: Spec{Relays: 16}, IsLong: true, Run: func(network *Network, nodes Group) {
			nodes.StartLoad(200, feed)
			time.Sleep(15 * second)
			network.FilterPackets(nodes, nodes, tcp, "drop")
			time.Sleep(7500 * time.Millisecond)
			network.Heal()
			time.Sleep(70 * second)
			for _, tip := range network.ListTips(time.Time{}).Select(networktest.StateRefused) {
				network.Check(!strings.Contains(tip.Err.Error(), "rationing") && !strings.Contains(tip.Err.Error(), "maximum broadcast rate"), "%v", tip.Err)
			}
		}},
		{Name: "ThresholdReturnsFromZero", Spec: Spec{Relays: 10, HasOperator: true}, IsLong: true, Run: func(network *Network, nodes Group) {
			network.Operator.Run("operator", "set", "token_threshold_percent=0")
			nodes[0].WaitForWarning(setupTimeout, "tokens_required")
			nodes.ForEach(func(sender *Node) { sender.StoreMany(14, single) })
			for _, delay := range []time.Duration{47 * second, 44 * second} {
				time.Sleep(delay)
				nodes[0].Store(single)
			}
			network.Operator.Run("operator", "set", "token_threshold_percent=default")
			network.WaitUntil(70*second, "rationing ends", func() bool { return !isRationing(nodes) })
			network.CheckNoError(nodes[0].Submit(feed).Err)
		}},
		{Name: "PendingFeedLeavesTokensForTips", Spec: Spec{Relays: 13, EditParameters: limitRate(100)}, IsLong: true, Run: func(network *Network, nodes Group) {
			time.Sleep(65 * second) // The desks stock tokens.
			storeUnsent(nodes[12], 200, feed)
			startRationing(nodes[1:11], 250)
			nodes[12].Start()
			network.Check(isRationing(nodes[12:]), "rationing has ended before the submissions")
			var refusedCounts [2]int
			for range 10 {
				time.Sleep(2 * second)
				for index, sender := range nodes[11:] {
					if err := sender.Submit(single).Err; err != nil && strings.Contains(err.Error(), "token") {
						refusedCounts[index]++
					}
				}
			}
			network.Check(refusedCounts[1] <= refusedCounts[0], "the desks without and with a feed lacked a token %v times", refusedCounts)
		}},
	})
}

// limitRate sets max_broadcast_rate. A desk releases only 20 public tips a second, so a few feeds cannot exceed the default.
func limitRate(rate uint32) func(*roster.Parameters) {
	return func(parameters *roster.Parameters) { parameters.MaxBroadcastRate = rate }
}

func isRationing(nodes Group) bool { return nodes[0].HasWarning("tokens_required") }

func submitBurst(sender *Node, count int) {
	repeatConcurrently(count, func() *Tip { return sender.Submit(feed) })
}

// startRationing submits bursts until tokens are required.
func startRationing(senders Group, burstSize int) {
	network := senders[0].Network
	network.WaitUntil(setupTimeout, "rationing begins", func() bool {
		senders.ForEach(func(sender *Node) { submitBurst(sender, burstSize) })
		return network.Poll(second, func() bool { return isRationing(senders) })
	})
}

// causeRationing returns after a whole period of rationing.
func causeRationing(senders Group, burstSize int) {
	startRationing(senders, burstSize)
	senders[0].Network.WaitUntil(100*second, "rationing ends", func() bool { return !isRationing(senders) })
}

// drainBacklog runs feeds at 36% of the limit whose clients queue their tips through an outage of 40 s.
func drainBacklog(retryDelay time.Duration, maxPeriodCount int) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		nodes.StartClients(func(ctx context.Context, sender *Node) {
			for dueAt := time.Now(); wait.Sleep(ctx, time.Until(dueAt)) == nil; {
				if sender.Submit(feed).Err == nil {
					dueAt = dueAt.Add(second / 15)
				} else if wait.Sleep(ctx, retryDelay) != nil {
					return
				}
			}
		})
		time.Sleep(10 * second)
		network.FilterPackets(nodes, nodes, tcp|udp, "drop")
		time.Sleep(40 * second)
		network.Heal()
		periodCount, wasRationing := 0, false
		network.CheckNever(200*second, "rationing begins again and again", func() bool {
			if isRationing(nodes) != wasRationing {
				if wasRationing = !wasRationing; wasRationing {
					periodCount++
				}
			}
			return periodCount > maxPeriodCount
		})
	}
}
