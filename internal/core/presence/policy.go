// Package presence decides which of the desks that can relay do so. The operator's node surveys them (surveyor.go), a History
// keeps each one's uptime, and PlanChange promotes and demotes them. A demoted relay is a standby: it is in no pool and
// no majority, but keeps its port and the history of tips. The operator's service and the simulator both run this code.
//
// Invariants:
//
//  1. Only the answers to the operator's own probes count. No bitmap and no claim about another member is an input.
//  2. A change needs minStreak surveys in a row in which most relays in force were present, and most of those after it are.
//     Present means synced to the replicated height, so a minority changes nothing and each accepted tip keeps a majority of holders.
//  3. No demotion leaves so few relays that the colluders could be half of them, and none takes a directory.
//  4. A change promotes and demotes at most a quarter of the relays each, and follows minStreak surveys under the previous one.
package presence

import (
	"cmp"
	"math"
	"slices"

	"treecast/internal/format/roster"
)

const (
	// minRelayShare of the members stay relays, so that the colluders cannot confirm a tip by themselves.
	minRelayShare = 2*roster.ColluderShare + 0.05
	// maxStepShare of the relays is the most that one change promotes, and the most that it demotes.
	maxStepShare = 0.25
	// Up to toleratedShare of the relays stay while they are absent, unless they are part-time. The
	// bitmap and the leak budget allow for about that share, and each roster costs every node a download.
	toleratedShare = 1.0 / 8
	// A change of less than toleratedShare waits for routineInterval surveys since the previous one.
	routineInterval = 45
	// Part-time desks are promoted up to partTimeShare of the relays, and kept up to maxPartTimeShare.
	// They lower the colluders' share by day, and the others are a provable majority if all of them stop at once.
	partTimeShare    = 0.25
	maxPartTimeShare = 0.3
)

// PlanChange takes the survey that was added last. The caller must discard the result while an earlier change is not in force.
func (history *History) PlanChange(survey Survey) Change {
	if history.unchangedCount < minStreak {
		return Change{}
	}
	memberCount, _ := survey.count(func(role Role) bool { return role != RoleRevoked })
	relayCount, _ := survey.count(Role.IsRelay)
	minCount := int(math.Ceil(minRelayShare * float64(memberCount)))
	change := history.listDifferences(survey, relayCount, minCount)
	if float64(len(change.Promoted)+len(change.Demoted)) <= toleratedShare*float64(relayCount) && history.unchangedCount < routineInterval {
		return Change{}
	}
	maxStepCount := int(maxStepShare * float64(relayCount))
	change.Promoted = change.Promoted[:min(len(change.Promoted), maxStepCount)]
	change.Demoted = keepPublicRelays(survey, change.Demoted)
	change.Demoted = change.Demoted[:min(len(change.Demoted), maxStepCount, max(relayCount+len(change.Promoted)-minCount, 0))]
	next := slices.Clone(survey)
	if next.Apply(change); !next.HasMajority() {
		return Change{}
	}
	return change
}

// listDifferences returns the change toward the preferred relays without any bound. The most useful entries come first.
func (history *History) listDifferences(survey Survey, relayCount, minCount int) Change {
	var returned, absent, partTime []roster.Index
	for index, member := range survey {
		switch measured := history.getRecord(roster.Index(index)); {
		case member.Role == RoleRelay && measured.isAbsent():
			absent = append(absent, roster.Index(index))
		case member.Role != RoleRelay && (member.Role != RoleStandby || !measured.hasReturned()):
		case measured.isPartTime():
			partTime = append(partTime, roster.Index(index))
		case member.Role == RoleStandby:
			returned = append(returned, roster.Index(index))
		}
	}
	if float64(len(absent)) <= toleratedShare*float64(relayCount) {
		absent = slices.DeleteFunc(absent, func(relay roster.Index) bool { return !history.records[relay].isPartTime() })
	}
	compareAbsence := func(a, b roster.Index) int {
		return cmp.Compare(history.records[a].absence, history.records[b].absence)
	}
	slices.SortStableFunc(absent, func(a, b roster.Index) int { return compareAbsence(b, a) })
	slices.SortStableFunc(partTime, compareAbsence)
	isStandby := func(member roster.Index) bool { return survey[member].Role == RoleStandby }
	serving := slices.DeleteFunc(slices.Clone(partTime), isStandby)
	waiting := slices.DeleteFunc(partTime, func(member roster.Index) bool { return !isStandby(member) })
	fullTimeCount := relayCount + len(returned) - len(absent) - len(serving)
	getQuota := func(share float64) int {
		return max(int(float64(fullTimeCount)*share/(1-share)), minCount-fullTimeCount)
	}
	change := Change{Promoted: returned, Demoted: absent}
	if quota := getQuota(partTimeShare); len(serving) > getQuota(maxPartTimeShare) {
		slices.Reverse(serving)
		change.Demoted = append(change.Demoted, serving[:len(serving)-quota]...)
	} else {
		change.Promoted = append(change.Promoted, waiting[:min(max(quota-len(serving), 0), len(waiting))]...)
	}
	return change
}

// keepPublicRelays removes from demoted what would leave fewer than roster.MinRelayCount public relays.
func keepPublicRelays(survey Survey, demoted []roster.Index) []roster.Index {
	spareCount := -roster.MinRelayCount
	for _, member := range survey {
		if member.Role.IsRelay() && !member.IsOutbound {
			spareCount++
		}
	}
	return slices.DeleteFunc(demoted, func(relay roster.Index) bool {
		if survey[relay].IsOutbound {
			return false
		}
		spareCount--
		return spareCount < 0
	})
}
