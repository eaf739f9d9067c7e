package checker

import (
	"slices"
	"time"
)

// checkDeadlines checks P1 for the peers that count.
func (checker *Checker) checkDeadlines(report *Report, reaches []reach, excesses excesses, end time.Duration) {
	var lost, late finding
	for _, number := range checker.listAccepted() {
		record, result := &checker.broadcasts[number], reaches[number]
		report.MissedDeliveries += result.missedCount
		deadline, extended := record.getDeadlineSpan().until, excesses.extendDeadline(record)
		isExcusable := result.deliveredCount > 0 && (extended > deadline || result.isSubstituted)
		switch {
		case result.reachedAt <= deadline:
		case result.reachedAt == forever && end < deadline:
			report.Undecided++
		case isExcusable && (end < extended || checker.isSettledBy(number, extended, excesses) || checker.isErased(number)):
			report.BeyondBound++ // checkCatchUp demands it of every peer
		case result.reachedAt == forever:
			lost.add(1, "broadcast %d, accepted at %.1f s, reached %d of %d peers",
				number, record.acceptedAt.Seconds(), result.countedCount-result.missedCount, result.countedCount)
		default:
			late.add(1, "broadcast %d, %.1f s after acceptance, with a deadline of %.1f s",
				number, (result.reachedAt - record.acceptedAt).Seconds(), (extended - record.acceptedAt).Seconds())
		}
	}
	report.Lost = report.addViolation("P1", "accepted broadcasts that never reached 99% of the peers that count", lost)
	report.Late = report.addViolation("P1",
		"accepted broadcasts that reached 99% of the peers that count after more than 30 s", late)
}

// extendDeadline returns when an accepted broadcast has had DeliveryDeadline below the fault
// bound, or forever. After an excess the network may recover for as long again, up to
// UptimeBeforeAcceptance, so a short excess moves the deadline only a little.
func (found excesses) extendDeadline(record *broadcast) time.Duration {
	countedUntil, deadline := record.acceptedAt, record.getDeadlineSpan().until
	for _, excess := range found {
		if excess.from >= deadline {
			break
		}
		if excess.until == forever {
			return forever
		}
		recoveredAt := excess.until + excess.until - max(excess.from, excess.until-UptimeBeforeAcceptance)
		if recoveredAt > countedUntil {
			deadline += recoveredAt - max(excess.from, countedUntil)
			countedUntil = recoveredAt
		}
	}
	return deadline
}

// isSettledBy reports whether ReachPercent of the honest peers that were online from the
// acceptance of a broadcast until deadline delivered it by then, or show a gap for it.
// If there are none, those that were absent only during excesses stand in.
func (checker *Checker) isSettledBy(number int, deadline time.Duration, excesses excesses) bool {
	span := interval{checker.broadcasts[number].getDeadlineSpan().from, deadline}
	countedCount, settledCount := checker.countSettled(number, span, nil)
	if countedCount == 0 {
		countedCount, settledCount = checker.countSettled(number, span, excesses)
	}
	return settledCount >= countRequired(countedCount)
}

// countSettled counts the honest peers whose absences in span all lie within ignored, and those
// of them that delivered a broadcast by the end of span or show a gap for it.
func (checker *Checker) countSettled(number int, span interval, ignored excesses) (countedCount, settledCount int) {
	isDisqualifying := func(absence interval) bool {
		return span.overlaps(absence) && !slices.ContainsFunc(ignored, func(excess interval) bool {
			return excess.from <= absence.from && absence.until <= excess.until
		})
	}
	for index := range checker.recorders {
		recorder := &checker.recorders[index]
		if !recorder.isHonest || slices.ContainsFunc(recorder.absences, isDisqualifying) {
			continue
		}
		countedCount++
		delay := recorder.getDelay(number)
		if delay != neverDelivered && checker.toTime(number, delay) <= span.until || recorder.hasGapFor(&checker.broadcasts[number]) {
			settledCount++
		}
	}
	return countedCount, settledCount
}

// countRequired returns ReachPercent of peerCount, rounded up.
func countRequired(peerCount int) int { return (peerCount*ReachPercent + 99) / 100 }
