package checker

import (
	"slices"
	"strings"
	"time"

	"treecast/internal/format/message"
)

// checkRecovery applies require_recovery, under which each failure, gap, refusal and long wait needs a cause of its own.
func (checker *Checker) checkRecovery(report *Report, reaches []reach, excesses excesses, end time.Duration) {
	if !checker.plan.RequiresRecovery {
		return
	}
	historyEnds, history := checker.findSizeLimits(), checker.getLeastHistory()
	for number := range historyEnds {
		historyEnds[number] = min(historyEnds[number], checker.broadcasts[number].submittedAt+history)
	}
	checker.checkFailures(report, reaches, historyEnds)
	checker.checkGaps(report, excesses, historyEnds, end)
	if len(checker.chain.epochs) > 0 { // Only the simulator knows the directories of each moment.
		obstacles := slices.Concat[[]interval](excesses, checker.losses, checker.findLoads(), checker.scriptedFaults)
		outages := slices.Concat(obstacles, checker.findDirectoryOutages(), checker.listUnrecordedFaults())
		checker.checkWaits(report, outages)
		if !checker.hasInjectors() && checker.plan.Parameters.TokenThresholdPercent > 0 { // Otherwise rationing needs no load.
			checker.checkRefusals(report, outages)
			checker.checkEarlyDeliveries(report, reaches, obstacles, end)
		}
	}
}

// hasInjectors reports whether the colluders sign broadcasts of their own, which the record does not time.
func (checker *Checker) hasInjectors() bool {
	behavior := checker.plan.Adversary.Behavior
	return len(checker.colluderTagIndexes) > 0 || checker.plan.Adversary.Share > 0 && (strings.HasPrefix(behavior, "inject") || behavior == "forge")
}

// checkFailures permits a failure after the broadcast's lifetime, a loss of logs, or a failure of its predecessor.
// One that has reached a peer may also fail once the history can have ended.
func (checker *Checker) checkFailures(report *Report, reaches []reach, historyEnds []time.Duration) {
	lifetime := checker.getLeastLifetime()
	firstTimes, hasFailed := map[message.Tag]time.Duration{}, map[message.Tag]bool{}
	var retained, unsent finding
	for number := range checker.broadcasts {
		record := &checker.broadcasts[number]
		tag := record.receipt.tag
		if _, isKnown := firstTimes[tag]; !isKnown && record.isStored() {
			firstTimes[tag] = record.submittedAt
		}
		if record.outcome != outcomeFailed {
			continue
		}
		switch {
		case hasFailed[tag], record.rejectedAt >= record.submittedAt+lifetime, checker.losses.overlap(interval{firstTimes[tag], record.rejectedAt}):
		case record.rejectedAt < historyEnds[number]:
			retained.add(1, "broadcast %d, submitted at %.1f s and failed at %.1f s", number, record.submittedAt.Seconds(), record.rejectedAt.Seconds())
		case reaches[number].deliveredCount == 0:
			unsent.add(1, "broadcast %d, submitted at %.1f s and failed at %.1f s", number, record.submittedAt.Seconds(), record.rejectedAt.Seconds())
		}
		hasFailed[tag] = true
	}
	report.addViolation("P5", "broadcasts that failed although retention removed nothing", retained)
	report.addViolation("P5", "broadcasts that failed within their lifetime and reached nobody", unsent)
}

// checkGaps permits a gap only at a peer that had no DeliveryDeadline below the fault bound to fetch what it lacks
// before the history ended, or after a loss of logs.
func (checker *Checker) checkGaps(report *Report, excesses excesses, historyEnds []time.Duration, end time.Duration) {
	accepted := checker.listAccepted()
	hasHistoryEnded := checker.getLeastHistory() <= end+checker.plan.WarmUp.Duration() || slices.ContainsFunc(accepted, func(number int) bool { return historyEnds[number] <= end })
	var causeless, needless finding
	for peer := range checker.recorders {
		recorder := &checker.recorders[peer]
		if !recorder.isHonest || recorder.gapCount == 0 {
			continue
		}
		run := interval{0, end}
		couldFallBehind := recorder.hasBudget || len(recorder.logResets) > 0 || !recorder.isPresentThroughout(run) ||
			slices.ContainsFunc(excesses, run.overlaps) || checker.plan.Retention.MaxSizeMiB > 0 || checker.getLeastHistory() < DeliveryDeadline
		if !hasHistoryEnded || !couldFallBehind {
			if len(checker.losses) == 0 {
				causeless.add(recorder.gapCount, "peer %d", peer)
				continue
			}
			causeless.add(checker.countGapsBeforeLosses(recorder), "peer %d", peer)
		}
		for _, number := range accepted {
			record := &checker.broadcasts[number]
			if recorder.hasBudget || recorder.hasLogged(number) || !recorder.hasGapFor(record) || checker.losses.overlap(interval{record.submittedAt, end}) {
				continue
			}
			from := record.acceptedAt
			if count := len(recorder.logResets); count > 0 {
				from = max(from, recorder.logResets[count-1])
			}
			if recorder.findQuietEnd(excesses, from, DeliveryDeadline) <= min(historyEnds[number], end) {
				needless.add(1, "peer %d, broadcast %d, accepted at %.1f s", peer, number, record.acceptedAt.Seconds())
			}
		}
	}
	report.addViolation("P1", "gaps although retention removed nothing", causeless)
	report.addViolation("P1", "broadcasts in a gap of a peer that had 30 s to fetch them within the history", needless)
}

// countGapsBeforeLosses counts the time gaps that the peer has recorded after the warm-up, and before any loss could explain them.
func (checker *Checker) countGapsBeforeLosses(recorder *Recorder) (count int) {
	for _, claim := range recorder.floorClaims {
		if claim.floor == 0 && claim.at > 0 && !checker.losses.overlap(interval{-forever, claim.at + 1}) {
			count++
		}
	}
	return count
}
