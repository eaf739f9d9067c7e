package checker

import (
	"slices"
	"time"
)

// RecordRenewal records that a delivered message is a renewed version, which waits for its listing.
func (checker *Checker) RecordRenewal(delivered *Message) {
	if delivered.Number >= 0 {
		checker.resolveMutex.Lock()
		defer checker.resolveMutex.Unlock()
		checker.broadcasts[delivered.Number].isRenewed = true
	}
}

// checkEarlyDeliveries checks that the directories cannot stop an original first broadcast: its deadline runs from its first
// delivery at a peer that stays present, accepted or not. That does not hold around obstacles, or at a peer with a gap.
func (checker *Checker) checkEarlyDeliveries(report *Report, reaches []reach, obstacles []interval, end time.Duration) {
	var late finding
	for number, result := range reaches {
		record := &checker.broadcasts[number]
		if record.receipt.sequence != 1 || record.isRenewed || result.firstAt >= end-DeliveryDeadline || result.reachedAt <= result.firstAt+DeliveryDeadline {
			continue
		}
		deadline := result.firstAt + DeliveryDeadline
		span := interval{result.firstAt - UptimeBeforeAcceptance, deadline}
		hasSource, countedCount, deliveredCount := false, 0, 0
		for peer := range checker.recorders {
			recorder := &checker.recorders[peer]
			if !recorder.isHonest || recorder.hasBudget || len(recorder.timeGaps) > 0 || !recorder.isPresentThroughout(span) {
				continue
			}
			deliveredAt := checker.toTime(number, recorder.getDelay(number))
			if hasSource, countedCount = hasSource || deliveredAt <= result.firstAt+time.Second, countedCount+1; deliveredAt <= deadline {
				deliveredCount++
			}
		}
		if hasSource && deliveredCount < countRequired(countedCount) && !slices.ContainsFunc(obstacles, interval{max(result.firstAt-rationingTail, 0), deadline}.overlaps) {
			late.add(1, "broadcast %d, first delivered at %.1f s, reached %d of %d peers", number, result.firstAt.Seconds(), deliveredCount, countedCount)
		}
	}
	report.addViolation("P1", "first broadcasts that did not reach 99% of the peers within 30 s of their early delivery", late)
}
