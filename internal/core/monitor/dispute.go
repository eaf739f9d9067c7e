package monitor

import (
	"math"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Nobody can tell which party has lost a probe: the sender, the receiver or the emitter. So each loss adds 1
// to the debt of all three, and counts against a relay only while the debts of the other two are ordinary.
// That bounds the losses with which a colluder can frame others (journal/disputes.md).
const (
	debtHalfLife = 10 * time.Minute
	// An ordinary debt is at most debtDeviations Poisson deviations plus debtSlack above the median.
	debtDeviations = 2
	debtSlack      = 2
	// maxDisputeCount bounds the disputes of one relay in one role.
	maxDisputeCount = 24
	// minExpectedLoss is the share of its probes that a relay may lose however few the others
	// do, and minExpectedClassLoss the share of one class.
	minExpectedLoss      = 0.04
	minExpectedClassLoss = 0.15
	// A stall loses whole batches, so a relay's losses within incidentDuration are one incident. That gives at
	// most the score of maxIncidentLossCount losses at the network's usual loss share, which is the
	// geometric mean over usualLossDuration, and at least minUsualLoss.
	incidentDuration     = time.Second
	usualLossDuration    = 30 * time.Second
	maxIncidentLossCount = 1.25
	minUsualLoss         = 0.002
)

// role is a relay's end of an edge.
type role int

const (
	roleSender role = iota
	roleReceiver
	roleCount
)

func (own role) getOpposite() role { return roleReceiver - own }

// anyClass stands for all classes of edges.
const anyClass = classCount

// dispute is a probe that was lost on one edge.
type dispute struct {
	ends    [roleCount]disputeEnd
	emitter roster.Index
	class   int
	lostAt  clock.Local
	// overallLoss and classLoss are the network's loss shares at lostAt.
	overallLoss, classLoss float64
}

type disputeEnd struct {
	relay roster.Index
	// incidentAt is the start of the relay's incident that has this loss.
	incidentAt clock.Network
	// passCount and classPassCount are the relay's counts at the loss.
	passCount, classPassCount uint32
	// charge is what the loss has added to the relay's debt.
	charge float64
	// isCleared: the loss no longer counts against relay.
	isCleared bool
}

func (end *disputeEnd) getPassCount(class int) uint32 {
	if class == anyClass {
		return end.passCount
	}
	return end.classPassCount
}

// history holds the results of one relay's probes in one role.
type history struct {
	// passCounts is indexed by class, or anyClass.
	passCounts [classCount + 1]uint32
	// disputes are in the order of their losses.
	disputes []*dispute
}

// evidence is a log-likelihood ratio, in nats, for "relay loses more probes than the network does" in one role and class.
type evidence struct {
	relay roster.Index
	role  role
	class int
	score float64
	// startedAt is the time of the first loss that score covers.
	startedAt clock.Local
}

// recordDispute charges the parties of a lost probe. A relay pays once per incident. An emitter
// that ignores its orders harms no other cell, so it gets only the debt.
func (monitor *Monitor) recordDispute(now clock.Local, sentAt clock.Network, emitter roster.Index, ends [roleCount]roster.Index, class int) {
	added := &dispute{
		emitter: emitter, class: class, lostAt: now,
		overallLoss: 1 - monitor.hops.getSuccess(), classLoss: 1 - monitor.classHops[class].getSuccess(),
	}
	monitor.standings[emitter].debt++
	for own, relay := range ends {
		record := &monitor.standings[relay]
		past, end := &record.histories[own], &added.ends[own]
		*end = disputeEnd{relay: relay, incidentAt: sentAt, passCount: past.passCounts[anyClass], classPassCount: past.passCounts[class]}
		if relay == emitter {
			continue
		}
		if count := len(past.disputes); count > 0 && sentAt.Sub(past.disputes[count-1].ends[own].incidentAt).Abs() < incidentDuration {
			end.incidentAt = past.disputes[count-1].ends[own].incidentAt
		} else {
			end.charge = 1
		}
		record.debt += end.charge
		past.disputes = append(past.disputes[max(len(past.disputes)+1-maxDisputeCount, 0):], added)
	}
}

// updateBaselines lets the debts decay, and sets medianDebt, debtMargin and usualLossScore.
func (monitor *Monitor) updateBaselines(now clock.Local) {
	elapsed := float64(now.Sub(monitor.baselinesUpdatedAt))
	monitor.usualLossScore += (-math.Log(max(1-monitor.hops.getSuccess(), minUsualLoss)) - monitor.usualLossScore) * min(elapsed/float64(usualLossDuration), 1)
	decay := math.Exp2(-elapsed / float64(debtHalfLife))
	for index := range monitor.standings {
		monitor.standings[index].debt *= decay
	}
	debts := []float64{0}
	for relay := range monitor.sampleRelays {
		if monitor.isInPools(now, relay) {
			debts = append(debts, monitor.standings[relay].debt)
		}
	}
	slices.Sort(debts)
	median := debts[len(debts)/2]
	monitor.baselinesUpdatedAt, monitor.medianDebt, monitor.debtMargin = now, median, debtDeviations*math.Sqrt(median)+debtSlack
}

func (monitor *Monitor) isCredible(relay roster.Index) bool {
	return monitor.standings[relay].debt <= monitor.medianDebt+monitor.debtMargin
}

// isUnexplained reports whether neither an outage nor an exclusion of the opposite end accounts for lost.
func (monitor *Monitor) isUnexplained(lost *dispute, own role) bool {
	other := &monitor.standings[lost.ends[own.getOpposite()].relay]
	return !lost.ends[own].isCleared && (!other.isExcluded || other.cause.role == own)
}

// findEvidence returns the strongest evidence against relay. A relay that drops one class
// of edges passes most probes, so the class of its latest loss is also tested alone.
func (monitor *Monitor) findEvidence(relay roster.Index) evidence {
	strongest := evidence{relay: relay, class: anyClass}
	for own := range roleCount {
		disputes := monitor.standings[relay].histories[own].disputes
		if len(disputes) == 0 {
			continue
		}
		for _, class := range [...]int{anyClass, disputes[len(disputes)-1].class} {
			if found := monitor.computeEvidence(relay, own, class); found.score > strongest.score {
				strongest = found
			}
		}
	}
	return strongest
}

// computeEvidence maximizes the score over the loss at which the relay began to drop.
func (monitor *Monitor) computeEvidence(relay roster.Index, own role, class int) evidence {
	found, past := evidence{relay: relay, role: own, class: class}, &monitor.standings[relay].histories[own]
	var lossCount, incidentLossCount, expectedSum float64
	var incidentAt clock.Network
	for _, lost := range slices.Backward(past.disputes) {
		if class != anyClass && class != lost.class || !monitor.isUnexplained(lost, own) ||
			!monitor.isCredible(lost.emitter) || !monitor.isCredible(lost.ends[own.getOpposite()].relay) {
			continue
		}
		passCount, expected := past.passCounts[class]-lost.ends[own].getPassCount(class), lost.overallLoss
		if class != anyClass {
			expected = max(lost.classLoss, expected, minExpectedClassLoss)
		}
		if lost.ends[own].incidentAt != incidentAt {
			incidentAt, incidentLossCount = lost.ends[own].incidentAt, 0
		}
		expected = min(max(expected, minExpectedLoss), monitor.Roster.Parameters.FaultBound)
		weight := min(max(maxIncidentLossCount*monitor.usualLossScore/-math.Log(expected), 1)-incidentLossCount, 1)
		lossCount, incidentLossCount, expectedSum = lossCount+weight, incidentLossCount+weight, expectedSum+weight*expected
		if score := computeLikelihoodRatio(lossCount, float64(passCount), expectedSum/lossCount); score > found.score {
			found.score, found.startedAt = score, lost.lostAt
		}
	}
	return found
}

// computeLikelihoodRatio returns the logarithm for the observed loss share against expectedLoss, or 0 if it is lower.
func computeLikelihoodRatio(lossCount, passCount, expectedLoss float64) float64 {
	observed := lossCount / (lossCount + passCount)
	if observed <= expectedLoss {
		return 0
	}
	ratio := lossCount * math.Log(observed/expectedLoss)
	if passCount > 0 {
		ratio += passCount * math.Log((1-observed)/(1-expectedLoss))
	}
	return ratio
}

// cancelDispute undoes recordDispute.
func (monitor *Monitor) cancelDispute(lost *dispute) {
	refund := func(party roster.Index, charge float64) {
		monitor.standings[party].debt = max(monitor.standings[party].debt-charge, 0)
	}
	refund(lost.emitter, 1)
	for own, end := range lost.ends {
		refund(end.relay, end.charge)
		lost.ends[own].isCleared = true
	}
}
