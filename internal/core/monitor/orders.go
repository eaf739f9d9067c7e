package monitor

import (
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// A relay emits calmProbeRate probes to the leaves per second, at random times, so a
	// first hop cannot tell from its parent and the round whether a cell is a probe.
	calmProbeRate = 0.05
	// An alert lasts while under alertHopSuccess of all hops succeed, or under alertClassSuccess of one class. After
	// exclusions of over alertExclusionShare of the relays it lasts for alertExtension, to find the remaining droppers.
	// It adds alertProbeRate, or twice that below severeHopSuccess: the cells that are being dropped leave
	// the bandwidth free. Those probes end where cover does, because the last pools are small.
	alertExtension      = 10 * time.Second
	alertProbeRate      = 0.45
	alertHopSuccess     = 0.96
	alertClassSuccess   = 0.92
	severeHopSuccess    = 0.88
	alertExclusionShare = 0.005
	// alertDrawCount keeps the rate of those probes up while many relays are left out.
	alertDrawCount = 4
	// probationProbability is how often a drawn relay that has served its term stays on the path.
	probationProbability = 0.35
	maxSampleCount       = 32
)

// orderProbes orders the probes of the time elapsed. Members that are not relays get no
// orders: no probe would judge them, so they could frame relays at no cost.
func (monitor *Monitor) orderProbes(now clock.Instant, elapsed time.Duration) {
	earliestStart := now.Network.Add(monitor.getTransitTimeout(now.Network))
	round := monitor.schedule.GetRound(earliestStart) + 1
	if !monitor.hasIssued && monitor.inherited == nil || !monitor.Availability.HasTrees(monitor.schedule.GetRoundStart(round), round) {
		return
	}
	relayCount, remainingRate := float64(monitor.Roster.RelayCount()), float64(availability.MaxMonitorPacketRate)
	drawProbeCount := func(ratePerRelay float64, duration time.Duration) int {
		rate := min(ratePerRelay*relayCount, remainingRate)
		remainingRate -= rate
		return int(rate*duration.Seconds() + monitor.random.Float64())
	}
	for range drawProbeCount(calmProbeRate, elapsed) {
		monitor.orderProbe(now, round, monitor.Roster.Parameters.Fanout.LayerCount(), 1)
	}
	alertRate := monitor.getAlertProbeRate()
	if alertRate == 0 {
		monitor.alertArrears = earliestStart.Sub(monitor.schedule.GetRoundStart(round - 1))
		return
	}
	repaid := min(monitor.alertArrears, elapsed)
	monitor.alertArrears -= repaid
	for range drawProbeCount(alertRate, elapsed+repaid) {
		monitor.orderProbe(now, round, monitor.schedule.SampleCoverDepth(monitor.random), alertDrawCount)
	}
}

func (monitor *Monitor) getAlertProbeRate() float64 {
	switch {
	case min(monitor.hops.getSuccess(), monitor.onsetHops.getSuccess()) < severeHopSuccess:
		return 2 * alertProbeRate
	case monitor.isAlert():
		return alertProbeRate
	}
	return 0
}

func (monitor *Monitor) isAlert() bool {
	isFailing := func(hops hopAverage) bool { return hops.getSuccess() < alertClassSuccess }
	return monitor.hops.getSuccess() < alertHopSuccess || slices.ContainsFunc(monitor.classHops[:], isFailing) || monitor.tickedAt < monitor.alertUntil
}

// sampleEmitter draws at most drawCount relays until one can take an order. It takes one for each round.
func (monitor *Monitor) sampleEmitter(now clock.Local, round uint64, drawCount int) (emitter roster.Index, exists bool) {
	for range drawCount {
		emitter = monitor.Roster.Relay(monitor.random.IntN(monitor.Roster.RelayCount()))
		if monitor.isInPools(now, emitter) && monitor.isCredible(emitter) && monitor.standings[emitter].orderedRound != round && emitter != monitor.Availability.Self {
			return emitter, true
		}
	}
	return 0, false
}

func (monitor *Monitor) orderProbe(now clock.Instant, round uint64, depth, drawCount int) {
	emitter, exists := monitor.sampleEmitter(now.Local, round, drawCount)
	if !exists {
		return
	}
	order := &wire.PathOrder{Round: round}
	if !monitor.samplePath(now.Local, order, emitter, depth) {
		return
	}
	monitor.standings[emitter].orderedRound = round
	_, _ = monitor.Random.Read(order.Seed[:]) // Source.Read never fails
	monitor.addProbe(emitter, order)
	monitor.Output.SendPacket(emitter, wire.Packet{PathOrder: order})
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
		group, _ := monitor.schedule.GetChildGroup(order.Round, layer, parent)
		relay := monitor.schedule.GetPoolMember(order.Round, layer, group.GetOffset(monitor.random.IntN(group.Size)))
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
