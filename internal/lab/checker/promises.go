package checker

import (
	"fmt"
	"slices"
	"time"

	"treecast/internal/lab/scenario"
)

// finding counts the cases of one kind of violation and describes the first.
type finding struct {
	count   int
	example string
}

func (found *finding) add(count int, format string, arguments ...any) {
	if found.count == 0 && count > 0 {
		found.example = fmt.Sprintf(format, arguments...)
	}
	found.count += count
}

// addViolation adds a violation if found has any case, and returns their count.
func (report *Report) addViolation(promise, description string, found finding) int {
	if found.count > 0 {
		message := fmt.Sprintf("%s: %d (first: %s)", description, found.count, found.example)
		report.Violations = append(report.Violations, Violation{promise, message})
	}
	return found.count
}

// checkCatchUp checks the peers that were away and are present at the end.
func (checker *Checker) checkCatchUp(report *Report, excesses excesses, end time.Duration) {
	accepted := checker.listAccepted()
	for _, number := range accepted {
		if checker.isErased(number) {
			report.Erased++ // every peer must show a gap for it
		}
	}
	missing := make([]finding, len(checker.recorders))
	forEachInParallel(len(missing), func() func(int) {
		return func(peer int) {
			recorder := &checker.recorders[peer]
			if !recorder.isHonest || recorder.absentFor != 0 {
				return
			}
			for _, number := range accepted {
				record := &checker.broadcasts[number]
				if !recorder.hasLogged(number) && record.acceptedAt+DeliveryDeadline <= end &&
					recorder.mustCatchUpOn(record, excesses) && !recorder.hasGapFor(record) {
					missing[peer].add(1, "broadcast %d, submitted at %.1f s and accepted at %.1f s",
						number, record.submittedAt.Seconds(), record.acceptedAt.Seconds())
				}
			}
		}
	})
	var behind, undecided finding
	for peer, found := range missing {
		target := &undecided
		if checker.recorders[peer].isPresentThroughout(interval{end - DeliveryDeadline, end}) {
			target = &behind
		}
		target.add(min(found.count, 1), "peer %d lacks %d, starting with %s", peer, found.count, found.example)
	}
	report.addOmission(undecided.count > 0, "P1", "peers that had not caught up, within 30 s of their return: %d (first: %s)",
		undecided.count, undecided.example)
	report.NotCaughtUp = report.addViolation("P1", "peers that returned and neither caught up nor showed a gap", behind)
}

// checkIntegrity checks P2.
func (checker *Checker) checkIntegrity(report *Report) {
	var duplicates, corrupt, mislabeled finding
	for peer := range checker.recorders {
		recorder := &checker.recorders[peer]
		duplicates.add(recorder.duplicateCount, "peer %d", peer)
		corrupt.add(recorder.corruptCount, "peer %d", peer)
		report.Deliveries += recorder.deliveryCount
		if recorder.isHonest {
			report.Gaps += recorder.gapCount
		}
	}
	for number := range checker.broadcasts {
		record := &checker.broadcasts[number]
		if len(record.deliveredAs) > 1 || (len(record.deliveredAs) == 1 && record.isStored() && record.deliveredAs[0] != record.receipt) {
			mislabeled.add(1, "broadcast %d", number)
		}
	}
	report.Duplicates = report.addViolation("P2", "repeated deliveries within one log", duplicates)
	report.Corrupt = report.addViolation("P2", "deliveries of bytes that nobody submitted", corrupt) +
		report.addViolation("P2", "broadcasts delivered with another ID, tag or sequence than their receipt's", mislabeled)
}

// checkOrder checks P3 in two steps: peers deliver in the order of sequences,
// and sequences follow the order in which the sender stored the submissions.
func (checker *Checker) checkOrder(report *Report, excesses excesses) {
	var inverted, skipped, misnumbered, ofColluders finding
	for peer := range checker.recorders {
		recorder := &checker.recorders[peer]
		skipped.add(recorder.skipCount+checker.countUnremovedSkips(recorder), "peer %d", peer)
		ofColluders.add(recorder.colluderDisorder.count, "peer %d %s", peer, recorder.colluderDisorder.example)
		for _, pair := range recorder.inversions {
			if !checker.canBeForked(int(pair.number), int(pair.deliveredFirst), excesses) {
				inverted.add(1, "peer %d delivered broadcast %d after %d", peer, pair.number, pair.deliveredFirst)
			}
		}
	}
	storedByChannel, hasEnded := make([][]int, checker.plan.ChannelCount), make([]bool, checker.plan.ChannelCount)
	for number, planned := range checker.plan.Submissions {
		record := &checker.broadcasts[number]
		if planned.Channel == scenario.None {
			continue
		}
		hadEnded := hasEnded[planned.Channel]
		if hasEnded[planned.Channel] = hadEnded || record.isBudgetEnd; !record.isStored() {
			continue
		}
		hasSameTag := func(other int) bool { return checker.broadcasts[other].receipt.tag == record.receipt.tag }
		if hadEnded && record.receipt.sequence == 1 && !slices.ContainsFunc(storedByChannel[planned.Channel], hasSameTag) { // The client has opened a new channel.
			storedByChannel[planned.Channel], hasEnded[planned.Channel] = nil, record.isBudgetEnd
			report.ChannelsEndedEarly++
		}
		for _, other := range storedByChannel[planned.Channel] {
			if !isNumberedInOrder(record, &checker.broadcasts[other]) && !checker.canBeForked(number, other, excesses) {
				misnumbered.add(1, "broadcasts %d and %d", other, number)
				break
			}
		}
		storedByChannel[planned.Channel] = append(storedByChannel[planned.Channel], number)
	}
	report.Reordered = report.addViolation("P3", "deliveries after a later broadcast of the same channel", inverted) +
		report.addViolation("P3", "deliveries that skip a predecessor without a gap, or that a gap had ruled out", skipped) +
		report.addViolation("P3", "broadcasts whose tag or sequence contradicts the order of storage", misnumbered) +
		report.addViolation("P3", "deliveries of a colluder's messages that repeat, lower or silently skip a sequence", ofColluders)
}

// countUnremovedSkips counts the skips whose predecessor was submitted after the end of the retention gap.
func (checker *Checker) countUnremovedSkips(recorder *Recorder) (count int) {
	for _, skip := range recorder.skipsAfterRemoval {
		for number := skip.delivered.Number - 1; number >= 0; number-- {
			if record := &checker.broadcasts[number]; record.receipt.tag == skip.delivered.tag && record.receipt.sequence == skip.delivered.sequence-1 {
				if record.submittedAt > skip.removedUntil {
					count++
				}
				break
			}
		}
	}
	return count
}

// isNumberedInOrder reports whether two receipts of one channel agree with the
// order of storage. Submissions that overlap in time may have either order.
func isNumberedInOrder(a, b *broadcast) bool {
	if a.receipt.sequence > b.receipt.sequence {
		a, b = b, a
	}
	return a.receipt.tag == b.receipt.tag && a.receipt.sequence < b.receipt.sequence && a.submittedAt <= b.storedAt
}

// canBeForked reports whether two submissions of one channel may be delivered in any relative
// order: the sender lost synced data between them, and then began a new tag or could not learn
// of the earlier one. It must learn of an accepted broadcast that the network still has.
func (checker *Checker) canBeForked(a, b int, excesses excesses) bool {
	if checker.broadcasts[a].submittedAt > checker.broadcasts[b].submittedAt {
		a, b = b, a
	}
	earlier, later, sender := &checker.broadcasts[a], &checker.broadcasts[b], checker.getSender(a)
	between := interval{earlier.submittedAt, later.submittedAt}
	if !sender.hasResetLog(between) {
		return false
	}
	return earlier.outcome != outcomeAccepted || earlier.receipt.tag != later.receipt.tag ||
		sender.hasResetLog(interval{earlier.submittedAt, earlier.acceptedAt}) ||
		slices.ContainsFunc(excesses, between.overlaps) || sender.hasGapFor(earlier) || checker.isErased(a)
}

// checkAnswers checks that P5's answers are explicit and true.
func (checker *Checker) checkAnswers(report *Report, reaches []reach, excesses excesses, end time.Duration) {
	// Only the simulator records the epochs, and which senders announce a deferral.
	isDeferrable, isSimulated := checker.ListDeferrable(end), len(checker.chain.epochs) > 0
	var unanswered, deferred, stalled, overdue, unfinished, interrupted, invalid, expired, unreachable, refusedButDelivered finding
	for number := range checker.broadcasts {
		record, sender := &checker.broadcasts[number], checker.plan.Submissions[number].Sender
		var found *finding
		switch {
		case record.outcome == outcomeUnanswered && checker.isInProgress(number):
			found = &unanswered
		case checker.isInProgress(number) && isDeferrable[number] && (!isSimulated || record.deferredUntil > max(end-maxAnswerPause, 0)):
			found = &deferred
		case checker.isInProgress(number) && !checker.plan.AllowsPending:
			found = &stalled
		case checker.isInProgress(number):
			found = &unfinished
		case record.outcome == outcomeUnanswered || record.outcome == outcomePending:
			found = &interrupted
		case record.isStored() && !checker.plan.AllowsPending && record.getAnswerTime() > checker.findAnswerDeadline(number, excesses):
			found = &overdue
		case record.outcome == outcomeRefused && reaches[number].deliveredCount > 0:
			found = &refusedButDelivered
		case record.outcome == outcomeRefused && record.refusal == RefusalInvalid:
			found = &invalid
		case record.outcome == outcomeRefused && record.refusal == RefusalExpired &&
			checker.recorders[sender].isRunningThroughout(interval{record.submittedAt, record.rejectedAt}):
			found = &expired
		case record.isUnreachable &&
			checker.recorders[sender].isRunningThroughout(interval{record.submittedAt - UptimeBeforeAcceptance, record.submittedAt + UptimeBeforeAcceptance}):
			found = &unreachable
		default:
			continue
		}
		found.add(1, "broadcast %d, submitted to peer %d at %.1f s", number, sender, record.submittedAt.Seconds())
	}
	report.RefusedButDelivered = report.addViolation("P5", "refused submissions that were delivered", refusedButDelivered)
	report.addViolation("P5", "submissions that a running sender never answered", unanswered)
	report.addViolation("P5", "broadcasts still pending at a running sender when the run ended", stalled)
	report.addViolation("P5", "broadcasts that were pending at a running sender for longer than the drain limit", overdue)
	report.addViolation("P5", "valid submissions refused with an unexpected error", invalid)
	report.addViolation("P5", "submissions that expired at a running sender", expired)
	report.addViolation("P5", "submissions for which a running sender was unreachable", unreachable)
	report.addOmission(deferred.count > 0, "P5", "%d broadcasts were still deferred after an outage of their sender", deferred.count)
	report.addOmission(unfinished.count > 0, "P5", "%d broadcasts were still pending at a running sender", unfinished.count)
	report.addOmission(interrupted.count > 0, "P5", "%d submissions have no final answer, because their sender stopped or lost its disk",
		interrupted.count)
}
