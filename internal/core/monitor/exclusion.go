package monitor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

const (
	// The score that excludes a relay keeps chance to about falseDiscoveryRate of the exclusions, by the
	// Benjamini-Hochberg procedure. So it falls with the share of relays that were excluded within
	// reviewDuration, which counts as at least minDiscoveryShare.
	falseDiscoveryRate = 0.05
	minDiscoveryShare  = 0.002
	// Each loss is a new test, so the threshold also rises once the usual loss share exceeds lossPerTest.
	lossPerTest = 0.005
	// reviewDuration is the time in which an alert probes every relay. A loss or an exclusion is reviewed for that long.
	reviewDuration = 6 * time.Second
	// Both ends of a dispute are excluded if both debts exceed the median by pairMarginFactor times the margin of a credible one.
	pairMarginFactor = 1.5
)

// updateExclusions excludes the relays with the strongest evidence first, because each explains its partners' losses.
func (monitor *Monitor) updateExclusions(now clock.Local, round uint64) {
	monitor.updateBaselines(now)
	var candidates []evidence
	monitor.recentExclusionCount = 0
	for rank := range monitor.Roster.RelayCount() {
		relay := monitor.Roster.Relay(rank)
		record := &monitor.standings[relay]
		switch {
		case monitor.isOffline(now, relay):
			monitor.excuseOutage(relay)
			continue
		case record.isExcluded && record.cause.score > 0 && now.Sub(record.excludedAt) <= reviewDuration+monitor.heartbeatInterval:
			monitor.reviewExclusion(record)
		case record.isExcluded:
			monitor.waiveUnreachableClass(relay, round)
			record.readmitIfDue(now)
		}
		// A relay can lie about its port and its load, so that neither ends a review nor hides a loss.
		if record.reportsFault() {
			record.excludeWithoutTerm(0)
		}
		if (!record.isExcluded || !record.hasTerm) && record.hasLossAfter(now.Add(-reviewDuration)) {
			candidates = append(candidates, monitor.findEvidence(relay))
		}
	}
	slices.SortStableFunc(candidates, func(a, b evidence) int { return cmp.Compare(b.score, a.score) })
	discoveryCount := len(candidates)
	for discoveryCount > 0 && candidates[discoveryCount-1].score < monitor.computeThreshold(discoveryCount) {
		discoveryCount--
	}
	threshold := monitor.computeThreshold(discoveryCount)
	for _, candidate := range candidates[:discoveryCount] {
		if remaining := monitor.findEvidence(candidate.relay); remaining.score >= threshold {
			monitor.standings[candidate.relay].exclude(now, remaining)
			monitor.recentExclusionCount++
		}
	}
	for _, candidate := range candidates {
		monitor.excludePair(now, candidate.relay)
	}
	if float64(monitor.recentExclusionCount) > alertExclusionShare*float64(monitor.Roster.RelayCount()) {
		monitor.alertUntil = now.Add(alertExtension + monitor.heartbeatInterval)
	}
}

// waiveUnreachableClass lets an excluded relay pass its probes in any class once it has no duty in that of its losses, which can take hours to return.
func (monitor *Monitor) waiveUnreachableClass(relay roster.Index, round uint64) {
	cause := &monitor.standings[relay].cause
	layer := cause.class + 1
	if cause.role == roleSender {
		layer--
	}
	if cause.class != anyClass && layer > 0 && monitor.Roster.IsLarge() &&
		(layer > monitor.Roster.Parameters.Fanout.LayerCount() || !monitor.schedule.IsOnDuty(relay, round, layer)) {
		cause.class = anyClass
	}
}

// computeThreshold does not count the first relay, which alone is a large share of a small network.
func (monitor *Monitor) computeThreshold(discoveryCount int) float64 {
	share := float64(monitor.recentExclusionCount+discoveryCount-1) / float64(monitor.Roster.RelayCount())
	testCount := max(math.Exp(-monitor.usualLossScore)/lossPerTest, 1)
	return math.Log(testCount / (falseDiscoveryRate * max(share, minDiscoveryShare)))
}

// excludePair handles sender's latest dispute if neither end is credible. Colluders could otherwise drop all cells
// of the relays whose debt they have raised. One of the two is faulty, so the colluders' share of the pools falls.
func (monitor *Monitor) excludePair(now clock.Local, sender roster.Index) {
	first := &monitor.standings[sender]
	disputes := first.histories[roleSender].disputes
	if len(disputes) == 0 {
		return
	}
	lost := disputes[len(disputes)-1]
	second := &monitor.standings[lost.ends[roleReceiver].relay]
	if first.isExcluded || second.isExcluded || lost.ends[roleSender].isCleared || !monitor.isCredible(lost.emitter) ||
		min(first.debt, second.debt) <= monitor.medianDebt+pairMarginFactor*monitor.debtMargin {
		return
	}
	first.exclude(now, evidence{role: roleSender, class: anyClass})
	second.exclude(now, evidence{role: roleReceiver, class: anyClass})
	first.term = min(termFactor*max(first.term, second.term), maxTerm)
	second.term = first.term
}

// reviewExclusion sets the term of a recent exclusion, or undoes it if its losses have another explanation:
// later exclusions, or a single incident, after which the relay has passed a probe. The losses remain evidence.
func (monitor *Monitor) reviewExclusion(record *standing) {
	var unexplained []*dispute
	own, explainedCount := record.cause.role, 0
	past := &record.histories[own]
	for _, lost := range past.disputes {
		switch {
		case lost.lostAt < record.cause.startedAt:
		case monitor.isUnexplained(lost, own):
			unexplained = append(unexplained, lost)
		default:
			explainedCount++
		}
	}
	if explainedCount >= len(unexplained) {
		record.undoExclusion()
		return
	}
	latest := unexplained[len(unexplained)-1]
	hasOneClass := !slices.ContainsFunc(unexplained, func(lost *dispute) bool { return lost.class != latest.class })
	incidentCount := len(slices.CompactFunc(unexplained, func(a, b *dispute) bool { return a.ends[own].incidentAt == b.ends[own].incidentAt }))
	if incidentCount == 1 && past.passCounts[record.cause.class] > latest.ends[own].getPassCount(record.cause.class) {
		record.undoExclusion()
		return
	}
	if incidentCount > 1 && hasOneClass {
		record.cause.class = latest.class
	}
	record.setTerm(incidentCount)
	monitor.recentExclusionCount++
}

// excuseCongestion undoes the losses and exclusions of the last congestionDuration, in which the slots were far too short.
func (monitor *Monitor) excuseCongestion(now clock.Local) {
	since := now.Add(-congestionDuration)
	for index := range monitor.standings {
		record := &monitor.standings[index]
		if record.isExcluded && record.hasTerm && record.excludedAt > since {
			record.undoExclusion()
		}
		monitor.cancelDisputesAfter(record, since)
	}
}

// excuseOutage takes an offline relay. The losses since its last packet cost no party anything, and
// an exclusion since then has no term. It must still pass probes to return.
func (monitor *Monitor) excuseOutage(relay roster.Index) {
	record, heardAt := &monitor.standings[relay], monitor.liveness[relay].heardAt
	if record.isExcluded && record.excludedAt > heardAt {
		record.term, record.cause = 0, evidence{class: anyClass}
	}
	monitor.cancelDisputesAfter(record, heardAt)
}

func (monitor *Monitor) cancelDisputesAfter(record *standing, start clock.Local) {
	for own := range roleCount {
		for _, lost := range record.histories[own].disputes {
			if lost.lostAt > start && !lost.ends[own].isCleared {
				monitor.cancelDispute(lost)
			}
		}
	}
}
