package checker

import "time"

// IsDrained reports whether the run can end at now: plan.DrainStart has passed,
// no present sender still works on a submission, and every present honest peer
// has each accepted broadcast, shows a gap for it, or has missed its deadline.
// A peer that was away has no deadline, so the run waits for it to catch up.
func (checker *Checker) IsDrained(now time.Duration) bool {
	if now < checker.plan.DrainStart {
		return false
	}
	for number := range checker.broadcasts {
		if checker.isInProgress(number) {
			return false
		}
	}
	accepted, excesses := checker.listAccepted(), checker.findExcesses()
	for index := range checker.recorders {
		recorder := &checker.recorders[index]
		if !recorder.isHonest || recorder.absentFor != 0 {
			continue
		}
		for _, number := range accepted {
			record := &checker.broadcasts[number]
			if recorder.hasLogged(number) || recorder.hasGapFor(record) {
				continue
			}
			if now < record.acceptedAt+DeliveryDeadline || recorder.mustCatchUpOn(record, excesses) {
				return false
			}
		}
	}
	return true
}

// FindDeadline returns when the drain ends at the latest. The drain limit starts again with what the
// plan cannot time: a chained submission, and the restart of a sender that an answer has killed.
func (checker *Checker) FindDeadline() time.Duration {
	deadline := checker.plan.Deadline
	for number, planned := range checker.plan.Submissions {
		if planned.IsChained {
			deadline = max(deadline, checker.findChainDeadline(number))
		}
		if stops := checker.getSender(number).stops; planned.Kill != nil && stops[len(stops)-1].until != forever {
			deadline = max(deadline, stops[len(stops)-1].until+checker.plan.DrainLimit.Duration())
		}
	}
	return deadline
}

func (checker *Checker) findChainDeadline(number int) time.Duration {
	return checker.broadcasts[number].submittedAt + checker.plan.DrainLimit.Duration()
}

// findAnswerDeadline returns by when a broadcast with a final answer had to have it. A drain that
// is extended for one broadcast gives no other more time: its limit starts again only with its
// own submission or deferral, its sender's return, and the network's return below the fault bound.
func (checker *Checker) findAnswerDeadline(number int, excesses excesses) time.Duration {
	record := &checker.broadcasts[number]
	recoveredAt := checker.getSender(number).findRecovery(excesses, record.getAnswerTime())
	return max(checker.plan.DrainStart, record.submittedAt, record.deferredUntil, recoveredAt) + checker.plan.DrainLimit.Duration()
}

// findRecovery returns the last moment up to until at which the peer was absent or the network beyond the bound.
func (recorder *Recorder) findRecovery(excesses excesses, until time.Duration) time.Duration {
	return max(findLatestEnd(recorder.absences, until), findLatestEnd(excesses, until))
}

// findLatestEnd returns the last moment up to until that lies in one of obstacles, or 0.
func findLatestEnd(obstacles []interval, until time.Duration) (at time.Duration) {
	for _, obstacle := range obstacles {
		if obstacle.from < until {
			at = max(at, min(obstacle.until, until))
		}
	}
	return at
}

// mustCatchUpOn reports whether the peer was away around the acceptance of a
// broadcast or has lost its log since, or the network was beyond the fault bound.
func (recorder *Recorder) mustCatchUpOn(record *broadcast, excesses excesses) bool {
	return !recorder.countsFor(record) || excesses.overlapDeadline(record) || recorder.hasResetLog(interval{record.acceptedAt, forever})
}

// isInProgress reports whether the sender is present and still owes the
// submission a final answer.
func (checker *Checker) isInProgress(number int) bool {
	record, sender := &checker.broadcasts[number], checker.getSender(number)
	sinceSubmit := interval{record.submittedAt, forever}
	if record.outcome == outcomeUnanswered {
		return sender.isPresentThroughout(sinceSubmit)
	}
	sinceRestore := interval{max(record.submittedAt, record.restoredAt+1), forever}
	return record.outcome == outcomePending && sender.absentFor == 0 && !sender.hasResetLog(sinceRestore)
}

func (checker *Checker) getSender(number int) *Recorder {
	return &checker.recorders[checker.plan.Submissions[number].Sender]
}

func (checker *Checker) listAccepted() []int {
	var numbers []int
	for number := range checker.broadcasts {
		if checker.broadcasts[number].outcome == outcomeAccepted {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
