package checker

import (
	"slices"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
)

// maxDeferralStart bounds the time from the end of an outage to the start of a deferral: a node must become ready, and finish its retry delay.
const maxDeferralStart = rationingTail + maxRetryDelay

// GetReturnSpread repeats the protocol's longest deferral of a broadcast whose hour has not passed: 7,200 hours divided by the members.
func (checker *Checker) GetReturnSpread() time.Duration {
	switch plan := checker.plan; {
	case plan.PeerCount >= roster.MinAnonymousMemberCount:
		return 7200 * time.Hour / time.Duration(plan.PeerCount)
	case plan.HasLargeNetworkRules:
		return 7200 * time.Hour / time.Duration(plan.GetLargeNetworkSize())
	}
	return 0
}

// ListDeferrable returns for each submission whether an outage permits its sender to defer it until now. It or a pending predecessor
// must have met that outage, which is a fault of the sender, or one that makes every node unready.
func (checker *Checker) ListDeferrable(now time.Duration) []bool {
	isDeferrable, spread := make([]bool, len(checker.broadcasts)), checker.GetReturnSpread()
	if spread == 0 {
		return isDeferrable
	}
	common := slices.Concat([]interval(checker.findExcesses()), checker.listUnrecordedFaults(), checker.scriptedFaults)
	isChannelDeferrable := map[int]bool{}
	for number, planned := range checker.plan.Submissions {
		record, sender := &checker.broadcasts[number], checker.getSender(number)
		if record.outcome != outcomePending || planned.IsUnlimited {
			continue
		}
		// A node is unready for some time after a fault has ended.
		span := interval{max(record.submittedAt-rationingTail, now-spread-maxDeferralStart, 0), now}
		isDeferrable[number] = isChannelDeferrable[planned.Channel] || slices.ContainsFunc(common, span.overlaps)
		span.from = max(span.from, record.submittedAt)
		for _, outages := range [...][]interval{sender.stops, sender.cutOffs, sender.hindrances} {
			isDeferrable[number] = isDeferrable[number] || slices.ContainsFunc(outages, span.overlaps)
		}
		if isDeferrable[number] && planned.Channel != scenario.None {
			isChannelDeferrable[planned.Channel] = true
		}
	}
	return isDeferrable
}

// EndsChain reports whether the successor of a submission that is answered now is skipped. Each chained submission extends the drain,
// so those that follow deferrals would do that for hours in a run that does not await them.
func (checker *Checker) EndsChain(number int, now time.Duration) bool {
	plan := checker.plan
	return checker.GetReturnSpread() > 0 && !plan.RequiresRecovery && now > plan.Deadline && now > checker.findChainDeadline(number)
}
