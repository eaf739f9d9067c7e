package monitor

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// Each relay is a candidate emitter once per candidateInterval on average, at random
	// times, so a first hop cannot tell from its parent and the round whether a cell is a probe.
	candidateInterval = 2 * time.Second
	// A candidate gets the order for a probe to the leaves with calmOrderProbability. Below
	// alertHopSuccess, or alertClassSuccess in one class of hops, every other one gets an order too:
	// the cells that are being dropped leave the bandwidth free. Those probes end where cover does,
	// because the last pools are small.
	calmOrderProbability = 0.1
	alertHopSuccess      = 0.96
	alertClassSuccess    = 0.88
	// alertDrawCount keeps the rate of those probes up while many relays are left out.
	alertDrawCount = 4
	// probationProbability is how often a drawn relay that has served its term stays on the path.
	probationProbability = 0.35
	maxSampleCount       = 32
)

// orderProbes orders the probes of the time elapsed. Members that are not relays get no
// orders: no probe would judge them, so they could frame relays at no cost.
func (monitor *Monitor) orderProbes(now clock.Instant, elapsed time.Duration) {
	round := monitor.schedule.GetRound(now.Network.Add(transitTimeout)) + 1
	if !monitor.hasIssued && monitor.inherited == nil || !monitor.Availability.HasTrees(monitor.schedule.GetRoundStart(round), round) {
		return
	}
	relayCount, isAlert := monitor.Roster.RelayCount(), monitor.isAlert()
	for range int(float64(relayCount)*float64(elapsed)/float64(candidateInterval) + monitor.random.Float64()) {
		switch {
		case monitor.random.Float64() < calmOrderProbability:
			monitor.orderProbe(now, round, monitor.Roster.Parameters.Fanout.LayerCount(), 1)
		case isAlert:
			monitor.orderProbe(now, round, monitor.schedule.SampleCoverDepth(monitor.random), alertDrawCount)
		}
	}
}

func (monitor *Monitor) isAlert() bool {
	isFailing := func(hops hopAverage) bool { return hops.getSuccess() < alertClassSuccess }
	return monitor.hops.getSuccess() < alertHopSuccess || slices.ContainsFunc(monitor.classHops[:], isFailing)
}

// sampleEmitter draws at most drawCount relays until one can take an order. It holds one at a time.
func (monitor *Monitor) sampleEmitter(now clock.Local, drawCount int) (emitter roster.Index, exists bool) {
	for range drawCount {
		emitter = monitor.Roster.Relay(monitor.random.IntN(monitor.Roster.RelayCount()))
		record := &monitor.standings[emitter]
		isAvailable := !record.isOutOfPools() && !monitor.isOffline(now, emitter)
		if isAvailable && now >= record.nextOrderAt && emitter != monitor.Availability.Self {
			return emitter, true
		}
	}
	return 0, false
}

func (monitor *Monitor) orderProbe(now clock.Instant, round uint64, depth, drawCount int) {
	emitter, exists := monitor.sampleEmitter(now.Local, drawCount)
	if !exists {
		return
	}
	order := &wire.PathOrder{Round: round, Delay: monitor.sampleDelay(round, depth)}
	if !monitor.samplePath(now.Local, order, emitter, depth) {
		return
	}
	monitor.standings[emitter].nextOrderAt = now.ToLocal(monitor.schedule.GetRoundStart(round)).Add(transitTimeout)
	_, _ = monitor.Random.Read(order.Seed[:]) // Source.Read never fails
	monitor.addProbe(emitter, order)
	monitor.Output.SendPacket(emitter, wire.Packet{PathOrder: order})
}

// sampleDelay draws the delay that a tree of cover has in round.
func (monitor *Monitor) sampleDelay(round uint64, depth int) uint8 {
	parameters := monitor.Roster.Parameters
	if depth <= parameters.GetDelayLayer() || monitor.random.Float64() >= parameters.GetMergedShare() {
		return 0
	}
	delay := monitor.random.IntN(int(parameters.MergeWindow))
	if start := monitor.schedule.GetRoundStart(round); monitor.Availability.GetActive(start).IsQuiet(start) {
		delay *= parameters.GetQuietStride()
	}
	return uint8(delay)
}

// samplePath draws as a sender would, except that one relay may be on probation.
func (monitor *Monitor) samplePath(now clock.Local, order *wire.PathOrder, emitter roster.Index, layerCount int) bool {
	parent, hasProbation := emitter, false
	order.Path = make([]roster.Index, 0, layerCount)
	for sampleCount := 0; len(order.Path) < layerCount; sampleCount++ {
		if sampleCount == maxSampleCount {
			return false
		}
		layer := len(order.Path) + 1
		round, delay := order.GetRound(layer, monitor.Roster.Parameters.GetDelayLayer())
		group, _ := monitor.schedule.GetChildGroup(round, layer, parent)
		if delay > 0 {
			group, _ = monitor.schedule.GetDelayedGroup(round, int(delay), parent)
		}
		relay := monitor.schedule.GetPoolMember(round, layer, group.Start+monitor.random.IntN(group.Size))
		record := &monitor.standings[relay]
		if relay == emitter || relay == parent || monitor.isOffline(now, relay) || record.isOutOfPools() &&
			(hasProbation || !record.hasServedTerm(now) || monitor.random.Float64() >= probationProbability) {
			continue
		}
		order.Path, parent, sampleCount = append(order.Path, relay), relay, 0
		hasProbation = hasProbation || record.isOutOfPools()
	}
	return true
}
