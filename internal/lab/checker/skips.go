package checker

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/message"
)

// RecordSkippedID records an entry which says that the peer's download budget has excluded the message with id.
func (recorder *Recorder) RecordSkippedID(at time.Duration, id message.ID) {
	if recorder.skippedAt == nil {
		recorder.skippedAt = map[message.ID]time.Duration{}
	}
	if recorder.hasSkipped(id) {
		recorder.repeatedSkipCount++
	}
	recorder.skippedAt[id] = at
}

func (recorder *Recorder) hasSkipped(id message.ID) bool {
	_, isSkipped := recorder.skippedAt[id]
	return isSkipped
}

// checkSkips checks what replaces P1 at each peer with a download budget: its log has every accepted broadcast
// exactly once, as a delivery or as a skip. A channel gap excuses nothing.
func (checker *Checker) checkSkips(report *Report, excesses excesses, end time.Duration) {
	var unbudgeted, repeated, delivered, missing, late finding
	for peer := range checker.recorders {
		recorder := &checker.recorders[peer]
		if !recorder.isHonest {
			continue
		}
		if report.Skips += len(recorder.skippedAt); !recorder.hasBudget {
			unbudgeted.add(len(recorder.skippedAt), "peer %d", peer)
			continue
		}
		repeated.add(recorder.repeatedSkipCount, "peer %d", peer)
		for number := range checker.broadcasts {
			record := &checker.broadcasts[number]
			settledAt, isSkipped := recorder.skippedAt[record.receipt.id]
			isDelivered, deadline := recorder.hasLogged(number), record.acceptedAt+DeliveryDeadline
			if isDelivered {
				settledAt = checker.toTime(number, recorder.getDelay(number))
			}
			switch {
			case isSkipped && isDelivered:
				delivered.add(1, "peer %d, broadcast %d", peer, number)
			case record.outcome != outcomeAccepted:
			case isSkipped || isDelivered:
				// What the chain decided while both the peer and the sender were away is history, which gets only the surplus.
				sinceDecision := interval{cmp.Or(record.effectiveAt, record.acceptedAt) - UptimeBeforeAcceptance, deadline}
				if settledAt > deadline && recorder.isPresentThroughout(sinceDecision) && !recorder.mustCatchUpOn(record, excesses) {
					late.add(1, "peer %d, broadcast %d, %.1f s after its acceptance", peer, number, (settledAt - record.acceptedAt).Seconds())
				}
			case recorder.isPresentThroughout(interval{end - DeliveryDeadline, end}) && deadline <= end && !recorder.hasTimeGapFor(record):
				missing.add(1, "peer %d, broadcast %d", peer, number)
			}
		}
	}
	report.addViolation("P1", "skips at peers without a download budget", unbudgeted)
	report.addViolation("P1", "accepted broadcasts that a peer with a download budget neither delivered nor reported as skipped", missing)
	report.addViolation("P1", "late deliveries or skips at peers with a download budget", late)
	report.addViolation("P2", "repeated skips within one log", repeated)
	report.addViolation("P2", "broadcasts that one log has both as a delivery and as a skip", delivered)
}

// checkSkippedIDs requires a listing of each skipped ID. checkProgress checks the converse.
func (checker *Checker) checkSkippedIDs(report *Report) {
	if !slices.ContainsFunc(checker.recorders, func(recorder Recorder) bool { return len(recorder.skippedAt) > 0 }) {
		return
	}
	isListed := map[message.ID]bool{}
	for _, checkpoint := range checker.chain.checkpoints {
		for _, listing := range checkpoint.Listings {
			isListed[listing.ID] = true
		}
	}
	var unlisted finding
	for peer := range checker.recorders {
		for id := range checker.recorders[peer].skippedAt {
			if !isListed[id] {
				unlisted.add(1, "peer %d", peer)
			}
		}
	}
	report.addViolation("I7", "skips of messages that no checkpoint lists", unlisted)
}
