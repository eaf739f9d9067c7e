package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
)

const (
	// maxAnswerPause exceeds the longest delay between two bursts, of 5 minutes.
	maxAnswerPause = 6 * time.Minute
	// rationingTail bounds how long nodes refuse broadcasts after an overload or an outage has ended.
	rationingTail = time.Minute
	// minQueueSize is the least number of pending broadcasts that a node must take.
	minQueueSize = 4
	// rosterLead is how long before its activation the roster of scenario.FaultStaleRoster is issued.
	rosterLead = 6 * time.Second
)

// findEpochEnd returns when the operator signed the epoch after id, or forever.
func (record *chainRecord) findEpochEnd(id chain.EpochID) time.Duration {
	if int(id) < len(record.epochs) {
		return record.epochs[id].at
	}
	return forever
}

// findDirectoryOutages returns the intervals without a quorum of present, honest directories that have kept their disks,
// and the moments of new epochs.
func (checker *Checker) findDirectoryOutages() (outages []interval) {
	type change struct {
		at    time.Duration
		count int
	}
	for _, epoch := range checker.chain.epochs {
		term, until := epoch.GetTerm(), checker.chain.findEpochEnd(epoch.ID())
		outages = append(outages, interval{epoch.at, epoch.at + 1})
		var changes []change
		for _, directory := range term.Directories {
			for _, fault := range checker.listDirectoryFaults(directory.Member, epoch.at) {
				changes = append(changes, change{fault.from, 1}, change{fault.until, -1})
			}
		}
		slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
		faultyCount := 0
		for index, applied := range changes[:max(len(changes)-1, 0)] {
			span := interval{max(applied.at, epoch.at), min(changes[index+1].at, until)}
			if faultyCount += applied.count; len(term.Directories)-faultyCount < term.GetQuorum() && span.from < span.until {
				outages = append(outages, span)
			}
		}
	}
	return outages
}

// listDirectoryFaults returns disjoint intervals. A directory is faulty for good once it has lost data after appointedAt.
func (checker *Checker) listDirectoryFaults(member roster.Index, appointedAt time.Duration) (faults []interval) {
	recorder, lostAt := &checker.recorders[member], forever
	if !recorder.isHonest {
		lostAt = -forever
	} else if index := slices.IndexFunc(recorder.logResets, func(at time.Duration) bool { return at >= appointedAt }); index >= 0 {
		lostAt = recorder.logResets[index]
	}
	for _, absence := range recorder.absences {
		if absence.from < lostAt {
			faults = append(faults, interval{absence.from, min(absence.until, lostAt)})
		}
	}
	return append(faults, interval{lostAt, forever})
}

// RecordScriptedFault records a fault of the network that is not in the plan. It suspends the limits on waits, but not P1.
func (checker *Checker) RecordScriptedFault(from, until time.Duration) {
	checker.scriptedFaults = append(checker.scriptedFaults, interval{from, until})
}

// listUnrecordedFaults returns the faults that keep a node from sending, although it stays present.
func (checker *Checker) listUnrecordedFaults() (faults []interval) {
	for _, fault := range checker.plan.Faults {
		span := interval{fault.At.Duration(), (fault.At + fault.Duration).Duration() + 1}
		if fault.Kind == scenario.FaultStaleRoster {
			span.from -= rosterLead
		}
		isLasting := fault.Kind == scenario.FaultStaleRoster || fault.Kind == scenario.FaultUDPBlock
		if isLasting && fault.Duration == 0 {
			span.until = forever
		}
		if isLasting || fault.Kind == scenario.FaultClockStep {
			faults = append(faults, span)
		}
	}
	return faults
}

// checkWaits limits the time for which a broadcast is pending while its sender, the network and the directories are healthy.
// One that has spread must have its answer in DeliveryDeadline after its predecessor's. Any other may wait for its sender's queue.
func (checker *Checker) checkWaits(report *Report, outages excesses) {
	if checker.plan.AllowsPending {
		return
	}
	answerTimes := make([][]time.Duration, len(checker.recorders))
	for number, planned := range checker.plan.Submissions {
		if record := &checker.broadcasts[number]; record.isStored() {
			answerTimes[planned.Sender] = append(answerTimes[planned.Sender], record.getAnswerTime())
		}
	}
	lastAnswerTimes := map[message.Tag]time.Duration{}
	var unlisted, stalled finding
	for number, planned := range checker.plan.Submissions {
		record := &checker.broadcasts[number]
		answeredAt, predecessorAt := record.getAnswerTime(), lastAnswerTimes[record.receipt.tag]
		if !record.isStored() {
			continue
		}
		// checkAnswers reports a broadcast that has no answer.
		if lastAnswerTimes[record.receipt.tag] = max(predecessorAt, answeredAt); answeredAt == forever || answeredAt <= record.submittedAt+DeliveryDeadline {
			continue
		}
		from := max(record.submittedAt, record.deferredUntil, checker.getSender(number).findRecovery(outages, answeredAt))
		// An expired version may get no verdict, and must first leave the pools.
		mayHaveExpired := answeredAt-record.submittedAt >= checker.getLeastLifetime()
		if record.spreadAt > 0 && !mayHaveExpired && answeredAt-max(from, record.spreadAt, predecessorAt) > DeliveryDeadline {
			unlisted.add(1, "broadcast %d, which had spread at %.1f s, at %.1f s; the last fault ended at %.1f s", number, record.spreadAt.Seconds(), answeredAt.Seconds(), from.Seconds())
		}
		for _, at := range answerTimes[planned.Sender] {
			if at < answeredAt {
				from = max(from, at)
			}
		}
		if answeredAt-from > maxAnswerPause && checker.plan.Control.FailedBurstCount == 0 {
			stalled.add(1, "broadcast %d, from %.1f to %.1f s", number, from.Seconds(), answeredAt.Seconds())
		}
	}
	report.addViolation("P5", "broadcasts that had spread, and were answered after over 30 s of healthy directories", unlisted)
	report.addViolation("P5", "broadcasts whose healthy sender gave no answer for 6 minutes", stalled)
}

// checkRefusals permits a busy answer only with a full queue, within rationingTail of an outage, or while its channel's
// previous broadcast is deferred or being stored. The limit of a series needs an earlier broadcast of the same sender.
func (checker *Checker) checkRefusals(report *Report, outages excesses) {
	var found finding
	for number, planned := range checker.plan.Submissions {
		record, sender := &checker.broadcasts[number], checker.getSender(number)
		if record.outcome == outcomeRefused && record.refusal == RefusalSeriesLimit && !checker.hasEarlierBroadcast(number) {
			found.add(1, "broadcast %d, which is the first of peer %d, for the limit of a series", number, planned.Sender)
		}
		recent := interval{record.submittedAt - rationingTail, record.rejectedAt + 1}
		if record.outcome != outcomeRefused || record.refusal != RefusalBusy || sender.findRecovery(outages, recent.until) > max(recent.from, 0) {
			continue
		}
		pendingCount, isChannelBlocked := 0, false
		for other, earlier := range checker.plan.Submissions {
			if pending := &checker.broadcasts[other]; earlier.Sender == planned.Sender && pending.isStored() &&
				pending.submittedAt <= record.submittedAt && pending.getAnswerTime() >= record.submittedAt {
				pendingCount++
				isSameChannel := earlier.Channel == planned.Channel && planned.Channel != scenario.None
				isChannelBlocked = isChannelBlocked || isSameChannel && (pending.deferredUntil > 0 || pending.storedAt >= record.submittedAt)
			}
		}
		if pendingCount < minQueueSize && !isChannelBlocked {
			found.add(1, "broadcast %d, submitted to peer %d at %.1f s, with %d pending", number, planned.Sender, record.submittedAt.Seconds(), pendingCount)
		}
	}
	report.addViolation("P5", "busy answers without load or a recent fault", found)
}

// hasEarlierBroadcast reports whether the sender of a refused submission may have stored another one before.
func (checker *Checker) hasEarlierBroadcast(number int) bool {
	for other, planned := range checker.plan.Submissions {
		if earlier := &checker.broadcasts[other]; planned.Sender == checker.plan.Submissions[number].Sender &&
			(earlier.isStored() || earlier.outcome == outcomeUnanswered) && earlier.submittedAt <= checker.broadcasts[number].rejectedAt {
			return true
		}
	}
	return false
}

// findLoads returns the seconds in which the submissions, or the acceptances, exceed half of max_broadcast_rate or of a relay's uplink.
func (checker *Checker) findLoads() (loads []interval) {
	leastUplink := math.Inf(1)
	for _, planned := range checker.plan.Peers {
		if planned.IsRelay() && planned.UplinkBitsPerSecond > 0 {
			leastUplink = min(leastUplink, float64(planned.UplinkBitsPerSecond))
		}
	}
	submitted, accepted := map[time.Duration]float64{}, map[time.Duration]float64{}
	for number := range checker.broadcasts {
		record := &checker.broadcasts[number]
		share := max(1/float64(checker.plan.Parameters.MaxBroadcastRate), float64(8*checker.getEncodedSize(number))/leastUplink)
		if record.outcome != outcomeSkipped {
			submitted[record.submittedAt.Truncate(time.Second)] += share
		}
		if record.outcome == outcomeAccepted {
			accepted[record.acceptedAt.Truncate(time.Second)] += share
		}
	}
	for _, shares := range [...]map[time.Duration]float64{submitted, accepted} {
		for from, share := range shares {
			if share > 0.5 {
				loads = append(loads, interval{from, from + time.Second})
			}
		}
	}
	return loads
}
