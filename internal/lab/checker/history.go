package checker

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
)

const (
	// listingOverhead repeats what the protocol adds to the size of each message in the history.
	listingOverhead = 128
	// floorTolerance bounds the error of the directories' network time over the history's duration.
	floorTolerance = 10 * time.Second
)

func (checker *Checker) getEncodedSize(number int) int {
	return checker.plan.Submissions[number].PayloadSize + message.MaxEncodedSize - message.MaxPayloadSize + listingOverhead
}

// getClockStep returns how far the faults may have put network time ahead.
func (checker *Checker) getClockStep() (sum time.Duration) {
	for _, fault := range checker.plan.Faults {
		if fault.Kind == scenario.FaultClockStep && fault.Share >= checker.plan.Parameters.FaultBound {
			sum += fault.Step.Duration().Abs()
		}
	}
	return sum
}

// getLeastHistory returns the true time for which the relays keep a replicated broadcast, unless history_mib ends that.
func (checker *Checker) getLeastHistory() time.Duration {
	return checker.plan.Parameters.GetHistoryDuration() - checker.getClockStep()
}

// getLeastLifetime returns the true time after which a broadcast can expire that was signed at the end of an hour.
func (checker *Checker) getLeastLifetime() time.Duration {
	return time.Duration(checker.plan.Parameters.MessageLifetimeHours-1)*time.Hour - checker.getClockStep()
}

// findSizeLimits returns, by submission number, the earliest time at which later broadcasts can fill history_mib, or forever.
func (checker *Checker) findSizeLimits() []time.Duration {
	var stored []int
	for number := range checker.broadcasts {
		if checker.broadcasts[number].isStored() {
			stored = append(stored, number)
		}
	}
	slices.SortFunc(stored, func(a, b int) int {
		return cmp.Compare(checker.broadcasts[a].submittedAt, checker.broadcasts[b].submittedAt)
	})
	limits, maxSize := slices.Repeat([]time.Duration{forever}, len(checker.broadcasts)), int(checker.plan.Parameters.HistoryMiB)<<20
	// The window stored[first:end] begins with the oldest broadcast that was unanswered at the submission, which can be listed later.
	first, end, size := 0, 0, 0
	for _, number := range stored {
		submittedAt := checker.broadcasts[number].submittedAt
		for ; first < end && checker.broadcasts[stored[first]].getAnswerTime() < submittedAt; first++ {
			size -= checker.getEncodedSize(stored[first])
		}
		for ; end < len(stored) && size < maxSize; end++ {
			size += checker.getEncodedSize(stored[end])
		}
		if size >= maxSize {
			limits[number] = checker.broadcasts[stored[end-1]].submittedAt
		}
		if checker.plan.Retention.MaxSizeMiB > 0 && checker.hasInjectors() {
			limits[number] = submittedAt
		}
	}
	return limits
}

// checkFloor checks that the floor passes no listing within the history that follows its replication. An epoch that
// voids a listing reuses its position, so each listing is compared with the floors of the epochs that contain it.
func (checker *Checker) checkFloor(report *Report, replications []replication) {
	var found finding
	sizeLimits, history := checker.findSizeLimits(), checker.getLeastHistory()
	risen := slices.CompactFunc(slices.DeleteFunc(slices.Clone(checker.chain.checkpoints), checker.chain.isAmbiguous),
		func(a, b signedCheckpoint) bool { return a.Epoch == b.Epoch && a.Floor == b.Floor })
	for _, listed := range replications {
		if listed.at == forever || listed.isAmbiguous {
			continue
		}
		index := slices.IndexFunc(risen, func(signed signedCheckpoint) bool {
			epoch := checker.chain.epochs[signed.Epoch-1]
			return signed.Floor > listed.position && epoch.Base.Floor <= listed.position && epoch.Contains(listed.header)
		})
		if index >= 0 && risen[index].at < min(listed.at+history-floorTolerance, sizeLimits[listed.number]) {
			found.add(1, "broadcast %d, replicated at %.1f s and passed at %.1f s", listed.number, listed.at.Seconds(), risen[index].at.Seconds())
		}
	}
	report.addViolation("I7", "broadcasts that the floor passed within the history", found)
}

// losses lists the intervals in which the network may have lost broadcasts, and recovers from that.
type losses []interval

func (found losses) overlap(span interval) bool { return slices.ContainsFunc(found, span.overlaps) }

// findLosses returns when the adversarial peers, and those that had not yet refilled an empty or old disk, reached the fault
// bound. A refill needs DeliveryDeadline below that bound. A permitted fork is a loss too, and so is
// an epoch that discards the history, if half of the relays have lost their disks since the previous such epoch or are adversarial.
func (checker *Checker) findLosses(excesses excesses) (found losses) {
	unfilled := make([][]interval, len(checker.recorders))
	var resets []time.Duration
	for peer := range checker.recorders {
		recorder := &checker.recorders[peer]
		for _, resetAt := range recorder.logResets {
			unfilled[peer] = append(unfilled[peer], interval{resetAt, recorder.findQuietEnd(excesses, resetAt, DeliveryDeadline)})
		}
		resets = append(resets, recorder.logResets...)
	}
	slices.Sort(resets)
	for _, resetAt := range slices.Compact(resets) {
		tally, refilledAt := checker.plan.NewFaultTally(), resetAt
		for peer := range roster.Index(len(checker.recorders)) {
			index := slices.IndexFunc(unfilled[peer], interval{resetAt, resetAt + 1}.overlaps)
			if index >= 0 || !checker.recorders[peer].isHonest {
				tally.Add(peer, 1)
			}
			if index >= 0 && unfilled[peer][index].until != forever {
				refilledAt = max(refilledAt, unfilled[peer][index].until)
			}
		}
		if !tally.IsBelowBound() {
			found = append(found, interval{resetAt, refilledAt + 1})
		}
	}
	for _, fork := range checker.chain.forks {
		found = append(found, interval{fork.at, checker.chain.findEpochEnd(fork.Epoch)})
	}
	discardedAt := -forever
	for _, epoch := range checker.chain.epochs {
		if epoch.discardsHistory() && checker.hasLostHalfOfRelays(interval{discardedAt, epoch.at}) {
			found, discardedAt = append(found, interval{epoch.at, epoch.at + DeliveryDeadline}), epoch.at
		}
	}
	return found
}

// hasLostHalfOfRelays reports whether half of the relays are adversarial, or restarted with an empty or old disk during span.
func (checker *Checker) hasLostHalfOfRelays(span interval) bool {
	margin := 0
	for peer, planned := range checker.plan.Peers {
		switch {
		case !planned.IsRelay():
		case planned.IsAdversary || checker.recorders[peer].hasResetLog(span):
			margin++
		default:
			margin--
		}
	}
	return margin >= 0
}

// findQuietEnd returns when the peer has first been present for duration after from, with the network below the fault bound, or forever.
func (recorder *Recorder) findQuietEnd(excesses excesses, from, duration time.Duration) time.Duration {
	for {
		span, latestEnd := interval{from, from + duration}, from
		for _, obstacles := range [...][]interval{recorder.absences, excesses} {
			for _, obstacle := range obstacles {
				if span.overlaps(obstacle) {
					latestEnd = max(latestEnd, obstacle.until)
				}
			}
		}
		switch latestEnd {
		case from:
			return span.until
		case forever:
			return forever
		}
		from = latestEnd
	}
}

// discardsHistory reports whether the operator has given up replicated positions with the epoch.
func (epoch signedEpoch) discardsHistory() bool { return epoch.Base.FloorTime > epoch.Base.Time }
