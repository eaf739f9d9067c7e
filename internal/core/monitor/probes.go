package monitor

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
)

// minTransitTimeout covers the way of an order or a report and the error of network time, unless slots are extended.
const minTransitTimeout = 300 * time.Millisecond

// classCount bounds hop.getClass.
const classCount = shape.MaxLayerCount

type duty struct {
	round uint64
	relay roster.Index
	layer uint32
}

// hop is one relay on the path of a probe.
type hop struct {
	duty
	// previousInDuty is another probe's hop in the same duty, or nil.
	previousInDuty *hop
	// parent and child are nil at the ends of the path.
	parent, child *hop
	emitter       roster.Index
	digest        wire.KeyDigest
	// isOnProbation: the relay was out of the pools, so it and its neighbors could tell the probe.
	isOnProbation bool
	// hasReport: the relay reported its duty. isConfirmed: the report has digest.
	hasReport, isConfirmed bool
	isJudged               bool
}

// getClass numbers the kinds of cell that a relay can tell apart, which are its layers.
func (step *hop) getClass() int { return int(step.layer) - 1 }

// cohort holds the probes of one round, which pass each layer together.
type cohort struct {
	round            uint64
	paths            [][]hop
	judgedLayerCount int
}

func (monitor *Monitor) discardProbes() {
	if monitor.awaited == nil || len(monitor.cohorts) > 0 {
		monitor.cohorts, monitor.awaited = nil, map[duty]*hop{}
	}
}

// addProbe follows a probe up to its first pair. Each twin's cell hides the loss of the other's, so a later arrival
// would count as a pass of a relay that drops everything.
func (monitor *Monitor) addProbe(emitter roster.Index, order *wire.PathOrder) {
	hopCount := len(order.Path)
	for monitor.Roster.Parameters.IsPairLayer(hopCount - 1) {
		hopCount--
	}
	path := make([]hop, hopCount)
	for index, relay := range order.Path[:hopCount] {
		layer := index + 1
		key := duty{order.Round, relay, uint32(layer)}
		path[index] = hop{
			duty: key, emitter: emitter, previousInDuty: monitor.awaited[key], digest: onion.ComputePathDigest(order, layer),
			isOnProbation: monitor.standings[relay].isOutOfPools(),
		}
		monitor.awaited[key] = &path[index]
		if index > 0 {
			path[index].parent, path[index-1].child = &path[index-1], &path[index]
		}
	}
	joined := monitor.getOrAddCohort(order)
	joined.paths = append(joined.paths, path)
}

func (monitor *Monitor) getOrAddCohort(order *wire.PathOrder) *cohort {
	for _, existing := range slices.Backward(monitor.cohorts) {
		if existing.round == order.Round {
			return existing
		}
	}
	added := &cohort{round: order.Round}
	monitor.cohorts = append(monitor.cohorts, added)
	return added
}

// recordReport marks the probes that a relay has mixed. Only its first report of a duty counts.
// Reports arrive in any order, so an edge is judged once both of its ends have reported.
func (monitor *Monitor) recordReport(now clock.Instant, from roster.Index, report wire.DutyReport) {
	key := duty{report.Round, from, uint32(report.Layer)}
	for reported := monitor.awaited[key]; reported != nil; reported = reported.previousInDuty {
		reported.hasReport = true
		_, reported.isConfirmed = slices.BinarySearch(report.Digests, reported.digest)
		if reported.parent == nil || reported.parent.isConfirmed {
			monitor.judgeEdge(now, reported)
		}
		if reported.isConfirmed && reported.child != nil && reported.child.hasReport {
			monitor.judgeEdge(now, reported.child)
		}
	}
	delete(monitor.awaited, key)
}

func (monitor *Monitor) judgeCohorts(now clock.Instant) {
	lastRound := monitor.schedule.GetRound(now.Network) + availability.MaxOrderLeadRounds
	monitor.cohorts = slices.DeleteFunc(monitor.cohorts, func(open *cohort) bool {
		// A cohort is past lastRound after the clock has stepped back.
		if isComplete := monitor.judgeLayers(now, open); !isComplete && open.round <= lastRound {
			return false
		}
		for _, path := range open.paths {
			for _, step := range path {
				delete(monitor.awaited, step.duty)
			}
		}
		return true
	})
}

// judgeLayers judges the edges into each layer once the next layer has had time to report.
func (monitor *Monitor) judgeLayers(now clock.Instant, open *cohort) (isComplete bool) {
	parameters := monitor.Roster.Parameters
	for ; open.judgedLayerCount < parameters.Fanout.LayerCount(); open.judgedLayerCount++ {
		lastLayer := min(open.judgedLayerCount+2, parameters.Fanout.LayerCount())
		if now.Network < monitor.schedule.GetSlot(open.round, lastLayer).End.Add(monitor.getTransitTimeout(now.Network)+monitor.heartbeatInterval) {
			return false
		}
		for _, path := range open.paths {
			if open.judgedLayerCount < len(path) {
				monitor.judgeEdge(now, &path[open.judgedLayerCount])
			}
		}
	}
	return true
}

// judgeEdge records, once, whether the probe has reached receiver, if it had reached the sender. A missing
// report alone is never a loss, so nothing is concluded from the monitor's own outage.
func (monitor *Monitor) judgeEdge(instant clock.Instant, receiver *hop) {
	sender, next := cmp.Or(receiver.parent, &hop{duty: duty{relay: receiver.emitter}, isConfirmed: true}), cmp.Or(receiver.child, receiver)
	hasArrived := receiver.isConfirmed || next.isConfirmed
	if receiver.isJudged || !hasArrived && (!sender.isConfirmed || !receiver.hasReport && !next.hasReport) {
		return
	}
	receiver.isJudged = true
	now, class, slot := instant.Local, receiver.getClass(), monitor.schedule.GetSlot(receiver.round, int(receiver.layer))
	if monitor.isInPools(now, sender.relay) && monitor.isInPools(now, receiver.relay) {
		monitor.hops.record(now, hasArrived)
		if instant.Network.Sub(slot.End) < maxOnsetAge {
			monitor.onsetHops.record(now, hasArrived, minRecentHopCount, onsetHalfLife)
		}
		monitor.classHops[class].record(now, hasArrived, minRecentHopCount, hopHalfLife)
	}
	if !hasArrived {
		if !sender.isOnProbation && !receiver.isOnProbation {
			monitor.recordDispute(now, slot.Start, receiver.emitter, [roleCount]roster.Index{sender.relay, receiver.relay}, class)
		}
		return
	}
	if receiver.parent != nil && !receiver.isOnProbation {
		monitor.standings[sender.relay].recordPass(now, roleSender, class)
	}
	if !sender.isOnProbation {
		monitor.standings[receiver.relay].recordPass(now, roleReceiver, class)
	}
}
