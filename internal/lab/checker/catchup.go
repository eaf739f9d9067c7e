package checker

import (
	"time"
)

// minHistoryRate is the download, in bytes a second, that the manual requires of a desk.
const minHistoryRate = 10e6 / 8

// checkLateCatchUp gives a peer that does not count for a broadcast, or has lost it, DeliveryDeadline from its return, or from
// the network's return below the fault bound. For what was accepted before that, it also gets the time to download its backlog.
func (checker *Checker) checkLateCatchUp(report *Report, excesses excesses) {
	accepted, late := checker.listAccepted(), make([]finding, len(checker.recorders))
	forEachInParallel(len(late), func() func(int) {
		return func(peer int) {
			recorder := &checker.recorders[peer]
			if recorder.hasBudget {
				return
			}
			backlogTimes := map[time.Duration]time.Duration{}
			checkDelivery := func(number int, at time.Duration) {
				record := &checker.broadcasts[number]
				if record.outcome != outcomeAccepted || at <= record.acceptedAt+DeliveryDeadline {
					return
				}
				deadline := excesses.extendDeadline(record)
				if recorder.isPresentThroughout(interval{record.getDeadlineSpan().from, deadline}) && !recorder.hasResetLog(interval{record.acceptedAt, at}) {
					return // checkDeadlines judges it.
				}
				if recoveredAt := recorder.findRecovery(excesses, at); recoveredAt > record.acceptedAt {
					if _, isKnown := backlogTimes[recoveredAt]; !isKnown {
						backlogTimes[recoveredAt] = checker.computeBacklogTime(recorder, accepted, recoveredAt)
					}
					deadline = max(deadline, recoveredAt+DeliveryDeadline+backlogTimes[recoveredAt])
				}
				if at > deadline && !checker.hasLateHolders(number, at) {
					late[peer].add(1, "peer %d delivered broadcast %d at %.1f s, with a deadline of %.1f s", peer, number, at.Seconds(), deadline.Seconds())
				}
			}
			for _, number := range accepted {
				if delay := recorder.getDelay(number); delay != neverDelivered {
					checkDelivery(number, checker.toTime(number, delay))
				}
			}
			for _, again := range recorder.redeliveries {
				checkDelivery(again.number, again.at)
			}
		}
	})
	var total finding
	for _, found := range late {
		total.add(found.count, "%s", found.example)
	}
	report.addViolation("P1", "deliveries to a peer that had been back for over 30 s", total)
}

// computeBacklogTime returns the time to download the broadcasts that were accepted before returnedAt, and that the peer then lacked.
func (checker *Checker) computeBacklogTime(recorder *Recorder, accepted []int, returnedAt time.Duration) time.Duration {
	size := 0
	for _, number := range accepted {
		deliveredAt := checker.toTime(number, recorder.getDelay(number))
		if checker.broadcasts[number].acceptedAt < returnedAt && (deliveredAt > returnedAt || recorder.hasResetLog(interval{deliveredAt, returnedAt})) {
			size += checker.getEncodedSize(number)
		}
	}
	return time.Duration(float64(size) / minHistoryRate * float64(time.Second))
}

// hasLateHolders reports whether a loss of logs beyond the fault bound lies between a broadcast's submission and at.
// Its last holders may then have been absent, and the chain may have needed a new epoch.
func (checker *Checker) hasLateHolders(number int, at time.Duration) bool {
	return checker.losses.overlap(interval{checker.broadcasts[number].submittedAt, at})
}
