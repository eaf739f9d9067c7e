package checker

import (
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// These repeat constants of the protocol, so that a change to a node does not change its check.
const (
	// verdictTimeout is how long a first broadcast below the bar waits for its listing, while no checkpoints arrive.
	verdictTimeout = 10 * time.Second
	// effectDelay is the time from the checkpoint that replicates a broadcast to its acceptance. Outside an
	// anonymous channel, a whole second from minAcceptanceDelay on comes first.
	effectDelay        = 2 * time.Second
	minAcceptanceDelay = 1500 * time.Millisecond
	// clockTolerance bounds the usual correction of a node's network time during that delay. True time excuses a larger one.
	clockTolerance = 100 * time.Millisecond
)

// floorClaim is a gap's statement, at a time, that the floor has reached a position and a network time.
type floorClaim struct {
	at        time.Duration
	floor     chain.Position
	floorTime clock.Network
}

// RecordGapInterval records a time gap of the peer's log in network time.
func (recorder *Recorder) RecordGapInterval(at time.Duration, from, until clock.Network) {
	recorder.floorClaims = append(recorder.floorClaims, floorClaim{at: at, floorTime: until})
	recorder.gapSuffixes = append(recorder.gapSuffixes, gapSuffix{from: from, floorTime: until})
}

// RecordProgress records the positions that the peer's disk finally has as done, and those of them that lie in gaps.
func (recorder *Recorder) RecordProgress(at time.Duration, epoch chain.EpochID, done, gaps chain.RangeSet) {
	recorder.epoch, recorder.delivered, recorder.gaps = epoch, slices.Clone(done), gaps
	for _, gap := range gaps {
		recorder.delivered.Remove(gap)
		recorder.floorClaims = append(recorder.floorClaims, floorClaim{at: at, floor: gap.End})
	}
}

// RecordOutcomeTime records the sender's network time when it reported an outcome.
func (checker *Checker) RecordOutcomeTime(number int, networkTime clock.Network) {
	checker.broadcasts[number].outcomeNetworkTime = networkTime
}

// checkInvariants checks the invariants of docs/simulator.md that the promises do not imply.
func (checker *Checker) checkInvariants(report *Report) {
	if len(checker.chain.epochs) == 0 {
		return
	}
	report.addViolation("I2", "signatures of directories that had not synced the listed messages", checker.chain.unsynced)
	report.addViolation("I9", "broadcasts repeated more than twice after their return, without a drop and a growing delay", checker.chain.repeated)
	report.addViolation("I11", "tables beyond their bound", checker.chain.oversized)
	checker.chain.sortCheckpoints()
	checker.checkHeaders(report)
	index := checker.checkListings(report)
	for number, placed := range index.placements {
		checker.dateDecision(number, placed)
	}
	checker.checkReplication(report, index.placements)
	checker.checkOutcomes(report, index.placements)
	checker.checkBars(report, index.placements)
	checker.checkProgress(report, index)
	checker.checkSkippedIDs(report)
	checker.checkFloor(report, index.replications)
}

// dateDecision sets effectiveAt for checkMinorityAcceptance.
func (checker *Checker) dateDecision(number int, placed placement) {
	record, sender := &checker.broadcasts[number], checker.getSender(number)
	if placed.replicatedAt < record.acceptedAt && len(sender.cutOffs) > 0 &&
		slices.ContainsFunc(sender.hindrances, interval{placed.replicatedAt, record.acceptedAt}.overlaps) {
		record.effectiveAt = placed.replicatedAt + effectDelay
	}
}

// checkReplication checks the first half of invariant 4.
func (checker *Checker) checkReplication(report *Report, placements []placement) {
	// The proof can be for the roster of the listing, or for that of the replication.
	margins := make([][2]int, len(placements))
	forEachInParallel((len(placements)+blockSize-1)/blockSize, func() func(int) {
		return func(block int) {
			for peer, planned := range checker.plan.Peers {
				for number := block * blockSize; number < min((block+1)*blockSize, len(placements)); number++ {
					placed, vote := placements[number], -1
					if planned.IsAdversary || checker.couldConfirm(&checker.recorders[peer], number, placed) {
						vote = 1
					}
					for index, at := range [...]time.Duration{placed.listedAt, placed.replicatedAt} {
						if checker.isRelayAt(peer, at) {
							margins[number][index] += vote
						}
					}
				}
			}
		}
	})
	var found finding
	for number, placed := range placements {
		if margin := slices.Max(margins[number][:]); placed.replicatedBy != nil && !placed.isAmbiguous && margin < 0 {
			found.add(1, "broadcast %d at %.1f s, with %d more relays lacking it than holding it", number, placed.replicatedAt.Seconds(), -margin)
		}
	}
	report.addViolation("I4", "broadcasts that counted as replicated while most relays were honest and lacked them", found)
}

// couldConfirm reports whether a peer's log had a broadcast at some time from its listing to its replication.
func (checker *Checker) couldConfirm(recorder *Recorder, number int, placed placement) bool {
	isKept := func(deliveredAt time.Duration) bool {
		return deliveredAt <= placed.replicatedAt && !recorder.hasResetLog(interval{deliveredAt + 1, placed.listedAt})
	}
	delay := recorder.getDelay(number)
	return delay != neverDelivered && (isKept(checker.toTime(number, delay)) ||
		slices.ContainsFunc(recorder.redeliveries, func(again release) bool { return again.number == number && isKept(again.at) }))
}

// getAcceptanceTime returns the earliest acceptance of a broadcast that a checkpoint with replicatedAt replicates.
func (checker *Checker) getAcceptanceTime(number int, replicatedAt clock.Network) clock.Network {
	latest := replicatedAt.Add(effectDelay)
	if checker.broadcasts[number].receipt.sequence > 1 && !checker.plan.Submissions[number].IsUnlimited && checker.GetReturnSpread() > 0 {
		return latest
	}
	return min(clock.Network((replicatedAt.Sub(0) + minAcceptanceDelay + time.Second - 1).Truncate(time.Second)), latest)
}

// checkOutcomes checks the second half of invariant 4, and invariants 6, 8 and 10.
func (checker *Checker) checkOutcomes(report *Report, placements []placement) {
	var unreplicated, earlyDeliveries, failed, falseListings, earlyAcceptances finding
	for number, placed := range placements {
		record := &checker.broadcasts[number]
		switch isAccepted := record.outcome == outcomeAccepted; {
		case placed.isAmbiguous:
			continue
		case isAccepted && placed.replicatedAt > record.acceptedAt:
			unreplicated.add(1, "broadcast %d, accepted at %.1f s", number, record.acceptedAt.Seconds())
		case isAccepted && record.outcomeNetworkTime < checker.getAcceptanceTime(number, placed.replicatedBy.Time).Add(-clockTolerance) && record.acceptedAt < placed.replicatedAt+effectDelay/2:
			earlyAcceptances.add(1, "broadcast %d, accepted at %.1f s", number, record.acceptedAt.Seconds())
		case record.outcome == outcomeFailed && record.isReportedListed:
			if placed.replicatedAt > record.rejectedAt || !checker.hasFloorReached(floorClaim{at: record.rejectedAt, floor: placed.lowestPosition + 1}) {
				falseListings.add(1, "broadcast %d at %.1f s", number, record.rejectedAt.Seconds())
			}
		case record.outcome == outcomeFailed && placed.isListed && !checker.mayFailListed(number, placed):
			failed.add(1, "broadcast %d, listed at %.1f s and failed at %.1f s", number, placed.listedAt.Seconds(), record.rejectedAt.Seconds())
		}
		if record.receipt.sequence > 1 && checker.findFirstDelivery(number) < placed.listedAt {
			earlyDeliveries.add(1, "broadcast %d", number)
		}
	}
	report.addViolation("I4", "broadcasts accepted before a checkpoint had replicated them", unreplicated)
	report.addViolation("I6", "successors delivered without a position", earlyDeliveries)
	report.addViolation("I8", "failed broadcasts that are listed, although their sender could know that in time", failed)
	report.addViolation("I8", "broadcasts reported as listed below the floor that are not", falseListings)
	report.addViolation("I10", "broadcasts accepted before the moment that all nodes compute", earlyAcceptances)
}

// mayFailListed reports whether the floor has passed the listing, and the sender had a gap since the submission or missed checkpoints.
func (checker *Checker) mayFailListed(number int, placed placement) bool {
	record, sender := &checker.broadcasts[number], checker.getSender(number)
	pending := interval{record.submittedAt, record.rejectedAt}
	// RecordProgress dates its claims at the end of the run, so only a time gap has a true time.
	hasNewGap := slices.ContainsFunc(sender.floorClaims, func(claim floorClaim) bool { return claim.floor == 0 && claim.at >= pending.from }) ||
		sender.gaps.Contains(placed.position)
	hasNewEpoch := slices.ContainsFunc(checker.chain.epochs, func(signed signedEpoch) bool { return pending.from < signed.at && signed.at < pending.until })
	// After an even split, the side that counts as cut off can have the majority.
	wasInMinority := !checker.isMinorityCutOff(interval{placed.replicatedAt, placed.replicatedAt})
	return (hasNewGap || hasNewEpoch || wasInMinority || !sender.isPresentThroughout(pending)) &&
		checker.hasFloorReached(floorClaim{at: pending.until, floor: placed.position + 1})
}

// checkProgress checks invariant 7.
func (checker *Checker) checkProgress(report *Report, index listingIndex) {
	skipped, premature := make([]finding, len(checker.recorders)), finding{}
	lastEpoch := checker.chain.epochs[len(checker.chain.epochs)-1]
	positions := slices.Repeat([]chain.Position{chain.MaxPosition}, len(checker.broadcasts))
	for position, id := range index.ids {
		if number, isHonest := checker.numbers[id]; isHonest && !index.placements[number].isAmbiguous {
			positions[number] = min(positions[number], position)
		}
	}
	forEachInParallel(len(skipped), func() func(int) {
		return func(peer int) {
			recorder := &checker.recorders[peer]
			validEnd := lastEpoch.GetValidEnd(recorder.epoch)
			for number, position := range positions {
				record := &checker.broadcasts[number]
				if recorder.hasLogged(number) || position >= validEnd || record.submittedAt <= recorder.removedUntil ||
					!recorder.delivered.Contains(position) || recorder.hasSkipped(index.ids[position]) {
					continue
				}
				// After a fork, a new epoch can list a broadcast again that a channel gap has ruled out.
				isListedAgain := len(checker.chain.forks) > 0 && index.placements[number].listedAt < lastEpoch.at && position >= lastEpoch.Base.Listed.End
				if !isListedAgain || !recorder.hasChannelGap(record.receipt.tag, record.receipt.sequence) {
					skipped[peer].add(1, "peer %d, position %d", peer, position)
				}
			}
		}
	})
	var total finding
	for peer, found := range skipped {
		total.add(found.count, "%s", found.example)
		for _, claim := range checker.recorders[peer].floorClaims {
			if !checker.hasFloorReached(claim) && !checker.isGapOfLoss(claim) && !checker.isGapOfFork(claim) {
				premature.add(1, "peer %d at %.1f s", peer, claim.at.Seconds())
			}
		}
	}
	report.addViolation("I7", "positions that count as done, but are neither delivered nor in a gap", total)
	report.addViolation("I7", "gaps above the floor", premature)
}

func (checker *Checker) hasFloorReached(claim floorClaim) bool {
	covers := func(at time.Duration, header *chain.Header) bool {
		return at <= claim.at && header.Floor >= claim.floor && header.FloorTime >= claim.floorTime
	}
	return slices.ContainsFunc(checker.chain.checkpoints, func(signed signedCheckpoint) bool { return covers(signed.at, &signed.Header) }) ||
		slices.ContainsFunc(checker.chain.epochs, func(signed signedEpoch) bool { return covers(signed.at, &signed.Base) })
}

// isGapOfLoss reports whether claim is a time gap that ends at a checkpoint whose replicated positions an epoch has voided.
func (checker *Checker) isGapOfLoss(claim floorClaim) bool {
	return claim.floor == 0 && slices.ContainsFunc(checker.chain.checkpoints, func(void signedCheckpoint) bool {
		return void.ReplicatedTime == claim.floorTime && slices.ContainsFunc(checker.chain.epochs, func(signed signedEpoch) bool {
			return signed.at <= claim.at && signed.ID() > void.Epoch && void.ReplicatedEnd > signed.GetValidEnd(void.Epoch)
		})
	})
}

// isGapOfFork reports whether claim is a time gap that ends at a checkpoint at or after a permitted fork.
func (checker *Checker) isGapOfFork(claim floorClaim) bool {
	return claim.floor == 0 && slices.ContainsFunc(checker.chain.checkpoints, func(abandoned signedCheckpoint) bool {
		return abandoned.Time == claim.floorTime && checker.chain.isAmbiguous(abandoned)
	})
}
