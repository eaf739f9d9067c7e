package monitor

import (
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// A heartbeat is answered with the order for a probe to the leaves with calmOrderProbability.
	// Below alertHopSuccess every other one gets an order too: the cells that are being dropped
	// leave the bandwidth free. Those probes end where cover does, because the last pools are small.
	calmOrderProbability = 0.1
	alertHopSuccess      = 0.96
	// transitTimeout covers the way of an order or a report, and the error of network time.
	transitTimeout = 300 * time.Millisecond
	// probationProbability is how often a drawn relay that has served its term stays on the path.
	probationProbability = 0.35
	maxSampleCount       = 32
)

// hop is one relay on the path of a probe.
type hop struct {
	relay roster.Index
	// previousInDuty is 1 plus the index of the relay's previous hop in this layer, or 0.
	previousInDuty int32
	digest         wire.KeyDigest
	// isOnProbation: the relay was out of the pools, so it and its neighbors could tell the probe.
	isOnProbation bool
	// isPastEnd: the probe ends before this layer.
	isPastEnd bool
	// hasReport: the relay reported its duty. isConfirmed: the report has digest.
	hasReport, isConfirmed bool
}

type duty struct {
	relay roster.Index
	layer uint32
}

// probeRound holds the probes of one round.
type probeRound struct {
	number uint64
	// hops has the paths one after another.
	hops     []hop
	emitters []roster.Index
	// lastHops holds 1 plus the index of each duty's last hop, until the duty is reported.
	lastHops         map[duty]int32
	judgedLayerCount int
}

// sampleProbeDepth returns the layers of the probe that answers a heartbeat, or 0 for none.
func (monitor *Monitor) sampleProbeDepth() int {
	switch {
	case monitor.random.Float64() < calmOrderProbability:
		return monitor.Roster.Parameters.Fanout.LayerCount()
	case monitor.hops.getSuccess() < alertHopSuccess:
		return monitor.schedule.SampleCoverDepth(monitor.random)
	}
	return 0
}

func (monitor *Monitor) findRound(number uint64) *probeRound {
	if index := slices.IndexFunc(monitor.rounds, func(round *probeRound) bool { return round.number == number }); index >= 0 {
		return monitor.rounds[index]
	}
	return nil
}

func (monitor *Monitor) orderProbe(now clock.Instant, emitter roster.Index, depth int) {
	order := &wire.PathOrder{Round: monitor.schedule.GetRound(now.Network.Add(transitTimeout)) + 1}
	hasTrees := monitor.Availability.HasTrees(monitor.schedule.GetRoundStart(order.Round), order.Round)
	if !hasTrees || !monitor.samplePath(now.Local, order, emitter, depth) {
		return
	}
	_, _ = monitor.Random.Read(order.Seed[:]) // Source.Read never fails
	round := monitor.findRound(order.Round)
	if round == nil {
		round = &probeRound{number: order.Round, lastHops: map[duty]int32{}}
		monitor.rounds = append(monitor.rounds, round)
	}
	round.emitters = append(round.emitters, emitter)
	for index, relay := range order.Path {
		key := duty{relay, uint32(index + 1)}
		round.hops = append(round.hops, hop{
			relay: relay, previousInDuty: round.lastHops[key], digest: onion.ComputePathDigest(order, index+1),
			isOnProbation: monitor.standings[relay].isOutOfPools(),
		})
		round.lastHops[key] = int32(len(round.hops))
	}
	for range monitor.Roster.Parameters.Fanout.LayerCount() - depth {
		round.hops = append(round.hops, hop{isPastEnd: true})
	}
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
		relay := monitor.schedule.GetPoolMember(order.Round, layer, group.Start+monitor.random.IntN(group.Size))
		record := &monitor.standings[relay]
		if relay == emitter || relay == parent || monitor.isOffline(now, relay) ||
			record.isOutOfPools() && (hasProbation || !record.hasServedTerm(now) || monitor.random.Float64() >= probationProbability) {
			continue
		}
		order.Path, parent, hasProbation, sampleCount = append(order.Path, relay), relay, hasProbation || record.isOutOfPools(), 0
	}
	return true
}

// HandleReport marks the probes that a relay has mixed. Only its first report of a duty counts.
func (monitor *Monitor) HandleReport(from roster.Index, report *wire.DutyReport) {
	round, key := monitor.findRound(report.Round), duty{from, uint32(report.Layer)}
	if round == nil {
		return
	}
	for number := round.lastHops[key]; number != 0; number = round.hops[number-1].previousInDuty {
		reported := &round.hops[number-1]
		reported.hasReport = true
		_, reported.isConfirmed = slices.BinarySearch(report.Digests, reported.digest)
	}
	delete(round.lastHops, key)
}

// judgeRounds judges each layer once the next one has had time to report. Leaves are
// not judged: they can tell a probe from a broadcast, which is why trees end in a branch.
func (monitor *Monitor) judgeRounds(now clock.Instant) {
	layerCount, present := monitor.Roster.Parameters.Fanout.LayerCount(), monitor.schedule.GetRound(now.Network)
	monitor.rounds = slices.DeleteFunc(monitor.rounds, func(round *probeRound) bool {
		for ; round.judgedLayerCount < layerCount-1; round.judgedLayerCount++ {
			dueAt := monitor.schedule.GetSlot(round.number, round.judgedLayerCount+2).End.Add(transitTimeout)
			if now.Network < dueAt {
				return round.number > present+availability.MaxOrderLeadRounds // the clock has stepped back
			}
			for index, emitter := range round.emitters {
				monitor.judgeHop(now.Local, emitter, round.hops[index*layerCount:][:layerCount], round.judgedLayerCount)
			}
		}
		return true
	})
}

// judgeHop scores a relay if the probe reached it. A missing report alone is never a
// failure, so nothing is concluded from the monitor's own outage.
func (monitor *Monitor) judgeHop(now clock.Local, emitter roster.Index, path []hop, index int) {
	parent, judged, child := hop{relay: emitter, isConfirmed: true}, path[index], path[index+1]
	if index > 0 {
		parent = path[index-1]
	}
	if child.isPastEnd || parent.isOnProbation || child.isOnProbation || !parent.isConfirmed && !judged.isConfirmed {
		return
	}
	if !judged.isOnProbation {
		monitor.hops.record(now, judged.isConfirmed || child.isConfirmed)
	}
	record, other := &monitor.standings[judged.relay], &monitor.standings[parent.relay]
	if judged.isConfirmed {
		other = &monitor.standings[child.relay]
	}
	switch {
	case child.isConfirmed:
		record.recordPass()
	case !other.isExcluded && (child.hasReport || judged.hasReport && !judged.isConfirmed):
		record.recordFailure(now, max(other.failureRate, monitor.standings[emitter].failureRate))
	}
}
