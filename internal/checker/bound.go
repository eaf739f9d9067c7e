package checker

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/roster"
)

// excesses lists the intervals in which the absent and adversarial peers were not
// below the fault bound.
type excesses []interval

func (checker *Checker) findExcesses() excesses {
	type change struct {
		at    time.Duration
		peer  roster.Index
		count int
	}
	var changes []change
	for peer := range roster.Index(len(checker.recorders)) {
		absences := checker.recorders[peer].absences
		if !checker.recorders[peer].isHonest {
			absences = []interval{{-forever, forever}}
		}
		for _, absence := range absences {
			changes = append(changes, change{absence.from, peer, 1}, change{absence.until, peer, -1})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	var found excesses
	tally := checker.plan.NewFaultTally()
	for index, applied := range changes[:max(len(changes)-1, 0)] {
		tally.Add(applied.peer, applied.count)
		switch next := changes[index+1].at; {
		case next == applied.at || tally.IsBelowBound():
		case len(found) > 0 && found[len(found)-1].until == applied.at:
			found[len(found)-1].until = next
		default:
			found = append(found, interval{applied.at, next})
		}
	}
	return found
}

// suspendDeadline reports whether the network was beyond the fault bound around
// the acceptance of a broadcast. P1 then sets no deadline, but every peer must
// still catch up on the broadcast.
func (found excesses) suspendDeadline(record *broadcast) bool {
	return slices.ContainsFunc(found, record.getDeadlineSpan().overlaps)
}

// getDeadlineSpan returns the interval throughout which a peer must be present,
// and the network below the fault bound, for the deadline to apply.
func (record *broadcast) getDeadlineSpan() interval {
	return interval{record.acceptedAt - UptimeBeforeAcceptance, record.acceptedAt + DeliveryDeadline}
}

// isErased reports whether no present peer has an accepted broadcast any more,
// after a loss of disks that was beyond the fault bound. No protocol can restore it.
func (checker *Checker) isErased(number int, found excesses) bool {
	hasLostDisks := false
	for index := range checker.recorders {
		recorder := &checker.recorders[index]
		if recorder.absentFor == 0 && recorder.hasLogged(number) {
			return false
		}
		hasLostDisks = hasLostDisks || recorder.hasResetLog(interval{checker.broadcasts[number].acceptedAt, forever}) &&
			recorder.getDelay(number) != neverDelivered && recorder.hasResetLogDuring(found)
	}
	return hasLostDisks
}

// hasResetLogDuring reports whether an absence that ended with a loss of the log
// overlaps one of spans.
func (recorder *Recorder) hasResetLogDuring(spans []interval) bool {
	return slices.ContainsFunc(recorder.absences, func(absence interval) bool {
		return recorder.hasResetLog(absence) && slices.ContainsFunc(spans, absence.overlaps)
	})
}

// checkMinorityAcceptance checks that no broadcast went from submission to
// acceptance within a partition whose side is below the fault bound. A sample
// cannot tell a larger side from a network with as many faults as are allowed.
func (checker *Checker) checkMinorityAcceptance(report *Report) {
	var found finding
	for _, number := range checker.listAccepted() {
		record := &checker.broadcasts[number]
		span := interval{record.submittedAt, record.acceptedAt}
		if !checker.getSender(number).isCutOffThroughout(span) {
			continue
		}
		side := checker.plan.NewFaultTally()
		for peer := range roster.Index(len(checker.recorders)) {
			if checker.recorders[peer].isCutOffThroughout(span) {
				side.Add(peer, 1)
			}
		}
		if side.IsBelowBound() {
			found.add(1, "broadcast %d, accepted at %.1f s", number, record.acceptedAt.Seconds())
		}
	}
	report.addViolation("P1", "broadcasts accepted within a minority partition", found)
}

func (recorder *Recorder) isCutOffThroughout(span interval) bool {
	return slices.ContainsFunc(recorder.cutOffs, func(cutOff interval) bool { return cutOff.from <= span.from && span.until <= cutOff.until })
}
