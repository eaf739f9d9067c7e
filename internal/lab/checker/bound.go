package checker

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/roster"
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

// overlapDeadline reports whether the network was beyond the fault bound around the
// acceptance of a broadcast. Every peer must then catch up on it.
func (found excesses) overlapDeadline(record *broadcast) bool {
	return slices.ContainsFunc(found, record.getDeadlineSpan().overlaps) ||
		found.extendDeadline(record) > record.acceptedAt+DeliveryDeadline
}

// getDeadlineSpan returns the interval throughout which a peer must be present
// to count for an accepted broadcast.
func (record *broadcast) getDeadlineSpan() interval {
	return interval{record.acceptedAt - UptimeBeforeAcceptance, record.acceptedAt + DeliveryDeadline}
}

// isErased reports whether the adversarial peers and those that lost an accepted
// broadcast with their disks reach the fault bound, and no holder has been present
// since to restore it.
func (checker *Checker) isErased(number int) bool {
	hasMissedRestore, tally := false, checker.plan.NewFaultTally()
	for peer := range roster.Index(len(checker.recorders)) {
		recorder, hasLost := &checker.recorders[peer], false
		for _, resetAt := range recorder.logResets {
			if delay := recorder.getDelay(number); delay != neverDelivered && checker.toTime(number, delay) < resetAt {
				hasLost = true
				hasMissedRestore = hasMissedRestore || !checker.hasHolder(number, resetAt)
			}
		}
		if hasLost && !recorder.hasLogged(number) || !recorder.isHonest {
			tally.Add(peer, 1)
		}
	}
	return hasMissedRestore && !tally.IsBelowBound()
}

// hasHolder reports whether a peer that has a broadcast was present for
// DeliveryDeadline at some time after lostAt, before retention by age removed it.
func (checker *Checker) hasHolder(number int, lostAt time.Duration) bool {
	maxAge := checker.plan.Retention.MaxAge.Duration()
	for index := range checker.recorders {
		recorder := &checker.recorders[index]
		if recorder.hasLogged(number) && slices.ContainsFunc(recorder.absences, func(absence interval) bool {
			from := max(lostAt, absence.until)
			span := interval{from, from + DeliveryDeadline}
			return from != forever && recorder.isPresentThroughout(span) &&
				(maxAge == 0 || span.until <= checker.broadcasts[number].submittedAt+maxAge)
		}) {
			return true
		}
	}
	return false
}

// checkMinorityAcceptance checks that a sender whose side of a partition has under half of the relays accepts
// nothing that it was given there. After PartitionDetectionLimit, it accepts only on a late checkpoint.
func (checker *Checker) checkMinorityAcceptance(report *Report) {
	var found finding
	for _, number := range checker.listAccepted() {
		record := &checker.broadcasts[number]
		isInMinority := func(decidedAt time.Duration) bool {
			span := interval{max(record.submittedAt, decidedAt-PartitionDetectionLimit), decidedAt}
			return checker.getSender(number).isCutOffThroughout(span) && checker.isMinorityCutOff(span)
		}
		// A sender that was stopped or had a failing disk may report what the chain had decided before the cut.
		if len(checker.chain.forks) > 0 && slices.ContainsFunc(checker.getSender(number).hindrances, interval{record.submittedAt, record.acceptedAt}.overlaps) {
			continue
		}
		if isInMinority(record.acceptedAt-record.reportDelay) && (record.effectiveAt == 0 || isInMinority(record.effectiveAt)) && !checker.followsLateCheckpoint(number) {
			found.add(1, "broadcast %d, accepted at %.1f s", number, record.acceptedAt.Seconds())
		}
	}
	report.addViolation("P1", "broadcasts accepted within a minority partition", found)
}

// followsLateCheckpoint reports whether a broadcast precedes its sender's cut, most relays can have confirmed it to that side, and the sender accepted
// it within PartitionDetectionLimit of a new head. A minority can complete, sign or pass on a proof with confirmations from before the cut at any time.
func (checker *Checker) followsLateCheckpoint(number int) bool {
	record, sender := &checker.broadcasts[number], checker.getSender(number)
	decidedAt := record.acceptedAt - record.reportDelay
	isRecent := func(at time.Duration) bool { return decidedAt-PartitionDetectionLimit < at && at <= decidedAt }
	return !sender.isCutOffThroughout(interval{record.submittedAt, decidedAt}) && checker.canMajorityConfirm(number, decidedAt) &&
		slices.ContainsFunc(sender.headTimesInCuts, isRecent)
}

// canMajorityConfirm reports whether at least half of the relays are adversarial, or have delivered a broadcast by
// decidedAt, either before its sender's cut or within the minority.
func (checker *Checker) canMajorityConfirm(number int, decidedAt time.Duration) bool {
	relayCount, confirmedCount := 0, 0
	for peer, planned := range checker.plan.Peers {
		if !checker.isRelayAt(peer, decidedAt) {
			continue
		}
		recorder, canConfirm := &checker.recorders[peer], planned.IsAdversary
		if delay := recorder.getDelay(number); !canConfirm && delay != neverDelivered {
			span := interval{checker.toTime(number, delay), decidedAt}
			canConfirm = span.from <= decidedAt && (!checker.getSender(number).isCutOffThroughout(span) || recorder.isCutOffThroughout(span))
		}
		if relayCount++; canConfirm {
			confirmedCount++
		}
	}
	return 2*confirmedCount >= relayCount
}

// RecordHeadInCut records that the peer has moved to a new head while it is cut off. Only the simulator calls it.
func (recorder *Recorder) RecordHeadInCut(at time.Duration) {
	recorder.headTimesInCuts = append(recorder.headTimesInCuts, at)
}

// isMinorityCutOff reports whether under half of the relays were cut off throughout span.
func (checker *Checker) isMinorityCutOff(span interval) bool {
	relayCount, cutOffCount := 0, 0
	for peer := range checker.plan.Peers {
		if checker.isRelayAt(peer, span.from) {
			if relayCount++; checker.recorders[peer].isCutOffThroughout(span) {
				cutOffCount++
			}
		}
	}
	return 2*cutOffCount < relayCount
}

func (recorder *Recorder) isCutOffThroughout(span interval) bool {
	return slices.ContainsFunc(recorder.cutOffs, func(cutOff interval) bool { return cutOff.from <= span.from && span.until <= cutOff.until })
}
