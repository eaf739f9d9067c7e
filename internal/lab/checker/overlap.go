package checker

import (
	"fmt"
	"slices"
	"time"

	"treecast/internal/lab/scenario"
)

// listKillOverlaps returns the entries of Report.NotApplied for planned events that met a killed sender.
// The plan cannot list them, because the time of a kill depends on the run. The first of two
// overlapping restarts ends both faults, and the disk state of the second is not applied.
func (checker *Checker) listKillOverlaps() []string {
	var overlaps finding
	for number, planned := range checker.plan.Submissions {
		downtime, isKilled := checker.findKillDowntime(number)
		if !isKilled {
			continue
		}
		for _, event := range checker.plan.Events {
			if changesProcess(event.Kind) && downtime.from <= event.At && event.At < downtime.until && slices.Contains(event.Peers, planned.Sender) {
				overlaps.add(1, "%s of peer %d at %.1f s", event.Kind, planned.Sender, event.At.Seconds())
			}
		}
	}
	if overlaps.count == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d events while kill_sender had stopped the peer (first: %s)", overlaps.count, overlaps.example)}
}

func changesProcess(kind scenario.EventKind) bool {
	return kind == scenario.EventCrash || kind == scenario.EventStart || kind == scenario.EventPause || kind == scenario.EventSuspend
}

// findKillDowntime returns false unless the submission has triggered the kill of its sender.
func (checker *Checker) findKillDowntime(number int) (downtime interval, isKilled bool) {
	planned, record := checker.plan.Submissions[number], &checker.broadcasts[number]
	var killedAt time.Duration
	switch {
	case planned.Kill == nil:
		return interval{}, false
	case planned.Kill.When == scenario.KillWhenSubmitted:
		killedAt, isKilled = record.submittedAt+planned.GetKillDelay(), record.outcome != outcomeSkipped || record.isUnreachable
	case planned.Kill.When == scenario.KillWhenPending:
		killedAt, isKilled = record.storedAt, record.isStored()
	default:
		killedAt, isKilled = record.acceptedAt, record.outcome == outcomeAccepted
	}
	if planned.Kill.RestartAfter == 0 {
		return interval{killedAt, forever}, isKilled
	}
	return interval{killedAt, killedAt + planned.Kill.RestartAfter}, isKilled
}
