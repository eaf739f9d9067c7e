package checker

import (
	"slices"
	"time"
)

// minHistoryRate is the download, in bytes a second, that the manual requires of a desk.
const minHistoryRate = 10e6 / 8

// checkLateCatchUp gives a peer that does not count for a broadcast, or has lost it, DeliveryDeadline from its return, or from
// the network's return below the fault bound. For what was accepted before that, it also gets the time to download its backlog.
// A peer with a download budget has the drain limit in place of DeliveryDeadline.
func (checker *Checker) checkLateCatchUp(report *Report, excesses excesses) {
	accepted, late := checker.listAccepted(), make([]finding, len(checker.recorders))
	var disturbances []interval
	if len(checker.losses) > 0 {
		disturbances = checker.listDisturbances()
	}
	forEachInParallel(len(late), func() func(int) {
		return func(peer int) {
			recorder, limit := &checker.recorders[peer], DeliveryDeadline
			if recorder.hasBudget {
				limit = max(limit, checker.plan.DrainLimit.Duration())
			}
			backlogTimes := map[time.Duration]time.Duration{}
			checkDelivery := func(number int, at time.Duration) {
				record := &checker.broadcasts[number]
				if record.outcome != outcomeAccepted || at <= record.acceptedAt+limit {
					return
				}
				deadline := excesses.extendDeadline(record)
				if recorder.isPresentThroughout(interval{record.getDeadlineSpan().from, deadline}) && !recorder.hasResetLog(interval{record.acceptedAt, at}) {
					return // checkDeadlines or checkSkips judges it.
				}
				recoveredAt := recorder.findRecovery(excesses, at)
				if checker.hasLateHolders(number, at) {
					if recorder.hasGapFor(record) {
						return // The network has given it up, so a survivor's copy is listed like a new broadcast.
					}
					recoveredAt = max(recoveredAt, findLatestEnd(disturbances, at))
				}
				if recoveredAt > record.acceptedAt {
					if _, isKnown := backlogTimes[recoveredAt]; !isKnown {
						backlogTimes[recoveredAt] = checker.computeBacklogTime(recorder, accepted, recoveredAt)
					}
					deadline = max(deadline, recoveredAt+limit+backlogTimes[recoveredAt])
				}
				if at > deadline {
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

// listDisturbances returns what can delay the recovery from a loss of logs: that loss, the absence of any holder, and an outage of the directories.
func (checker *Checker) listDisturbances() []interval {
	disturbances := slices.Concat[[]interval](checker.losses, checker.findDirectoryOutages())
	for peer := range checker.recorders {
		// A peer that never returns delays nothing.
		disturbances = append(disturbances, slices.DeleteFunc(slices.Clone(checker.recorders[peer].absences), func(absence interval) bool { return absence.until == forever })...)
	}
	return disturbances
}
