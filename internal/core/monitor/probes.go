package monitor

import (
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/format/wire"
)

// transitTimeout covers the way of an order or a report, and the error of network time.
const transitTimeout = 300 * time.Millisecond

// classCount bounds hop.getClass.
const classCount = 2 * shape.MaxLayerCount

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
	digest         wire.KeyDigest
	// isOnProbation: the relay was out of the pools, so it and its neighbors could tell the probe.
	isOnProbation bool
	// seesDelay: the relay delays the probe, or gets it with a delay.
	seesDelay bool
	// hasReport: the relay reported its duty. isConfirmed: the report has digest.
	hasReport, isConfirmed bool
}

// getClass numbers the kinds of cell that a relay can tell apart by their layer and delay.
func (step hop) getClass() int {
	if step.seesDelay {
		return shape.MaxLayerCount + int(step.layer) - 1
	}
	return int(step.layer) - 1
}

type probe struct {
	emitter roster.Index
	path    []hop
}

// cohort holds the probes with one round and one delay, which pass each layer together.
type cohort struct {
	// timing has no path.
	timing           wire.PathOrder
	probes           []probe
	judgedLayerCount int
}

func (monitor *Monitor) discardProbes() {
	if monitor.awaited == nil || len(monitor.cohorts) > 0 {
		monitor.cohorts, monitor.awaited = nil, map[duty]*hop{}
	}
}

func (monitor *Monitor) addProbe(emitter roster.Index, order *wire.PathOrder) {
	path, delayLayer := make([]hop, len(order.Path)), monitor.Roster.Parameters.GetDelayLayer()
	for index, relay := range order.Path {
		layer := index + 1
		round, delay := order.GetRound(layer, delayLayer)
		key := duty{round, relay, uint32(layer)}
		path[index] = hop{
			duty: key, previousInDuty: monitor.awaited[key], digest: onion.ComputePathDigest(order, layer),
			isOnProbation: monitor.standings[relay].isOutOfPools(),
			seesDelay:     delay > 0 || order.Delay > 0 && layer == delayLayer,
		}
		monitor.awaited[key] = &path[index]
	}
	joined := monitor.getOrAddCohort(order)
	joined.probes = append(joined.probes, probe{emitter, path})
}

func (monitor *Monitor) getOrAddCohort(order *wire.PathOrder) *cohort {
	for _, existing := range slices.Backward(monitor.cohorts) {
		if existing.timing.Round == order.Round && existing.timing.Delay == order.Delay {
			return existing
		}
	}
	added := &cohort{timing: wire.PathOrder{Round: order.Round, Delay: order.Delay}}
	monitor.cohorts = append(monitor.cohorts, added)
	return added
}

// HandleReport marks the probes that a relay has mixed. Only its first report of a duty counts.
// Every report is also a heartbeat.
func (monitor *Monitor) HandleReport(now clock.Instant, from roster.Index, report *wire.DutyReport) {
	monitor.HandleHeartbeat(now, from)
	key := duty{report.Round, from, uint32(report.Layer)}
	for reported := monitor.awaited[key]; reported != nil; reported = reported.previousInDuty {
		reported.hasReport = true
		_, reported.isConfirmed = slices.BinarySearch(report.Digests, reported.digest)
	}
	delete(monitor.awaited, key)
}

func (monitor *Monitor) judgeCohorts(now clock.Instant) {
	lastRound := monitor.schedule.GetRound(now.Network) + availability.MaxOrderLeadRounds
	monitor.cohorts = slices.DeleteFunc(monitor.cohorts, func(open *cohort) bool {
		// A cohort is past lastRound after the clock has stepped back.
		if isComplete := monitor.judgeLayers(now, open); !isComplete && open.timing.Round <= lastRound {
			return false
		}
		for _, ended := range open.probes {
			for _, step := range ended.path {
				delete(monitor.awaited, step.duty)
			}
		}
		return true
	})
}

// judgeLayers judges each layer once the next one has had time to report. Leaves are
// not judged: they can tell a probe from a broadcast, which is why trees end in a branch.
func (monitor *Monitor) judgeLayers(now clock.Instant, open *cohort) (isComplete bool) {
	parameters := monitor.Roster.Parameters
	for ; open.judgedLayerCount < parameters.Fanout.LayerCount()-1; open.judgedLayerCount++ {
		childLayer := open.judgedLayerCount + 2
		round, _ := open.timing.GetRound(childLayer, parameters.GetDelayLayer())
		if now.Network < monitor.schedule.GetSlot(round, childLayer).End.Add(transitTimeout) {
			return false
		}
		for _, judged := range open.probes {
			if childLayer <= len(judged.path) {
				monitor.judgeHop(now.Local, judged.emitter, judged.path, open.judgedLayerCount)
			}
		}
	}
	return true
}

// judgeHop scores a relay if the probe reached it. A missing report alone is never a
// failure, so nothing is concluded from the monitor's own outage.
func (monitor *Monitor) judgeHop(now clock.Local, emitter roster.Index, path []hop, index int) {
	parent, judged, child := hop{duty: duty{relay: emitter}, isConfirmed: true}, path[index], path[index+1]
	if index > 0 {
		parent = path[index-1]
	}
	if parent.isOnProbation || child.isOnProbation || !parent.isConfirmed && !judged.isConfirmed {
		return
	}
	if !judged.isOnProbation && (judged.hasReport || child.hasReport) {
		monitor.hops.record(now, judged.isConfirmed || child.isConfirmed)
		monitor.classHops[judged.getClass()].record(now, judged.isConfirmed || child.isConfirmed, minRecentHopCount)
	}
	record, other := &monitor.standings[judged.relay], &monitor.standings[parent.relay]
	if judged.isConfirmed {
		other = &monitor.standings[child.relay]
	}
	switch {
	case child.isConfirmed:
		record.recordPass(judged.getClass())
	case !other.isExcluded && (child.hasReport || judged.hasReport && !judged.isConfirmed):
		record.recordFailure(now, judged.getClass(), max(other.failureRate, monitor.standings[emitter].failureRate))
	}
}
