package schedule

import (
	"math"
	"slices"

	"treecast/internal/format/roster"
)

// MeasureDifference returns the probability that the route of one of sender's trees shows
// whether it was sampled under first or under second: their total variation distance.
func (schedule *Schedule) MeasureDifference(round uint64, sender roster.Index, first, second Absence) float64 {
	rings := [2]ringAbsence{}
	for index, absence := range [...]Absence{first, second} {
		rings[index] = schedule.absences[round/epochRoundCount%2]
		rings[index].words = slices.Clone(rings[index].words)
		schedule.updateRingAbsence(&rings[index], round/epochRoundCount, absence)
	}
	union := ringAbsence{words: slices.Clone(rings[0].words)}
	for index, word := range rings[1].words {
		union.words[index] |= word
	}
	overlap := 1.0
	for layer := 1; layer < len(schedule.pools); layer++ {
		var isPoolPlausible [2]bool
		for index := range rings {
			isPoolPlausible[index] = schedule.countSkipped(&rings[index], round, layer, Group{0, schedule.GetPoolSize(layer)}) > 0
		}
		groups, layerOverlap := schedule.listReachableGroups(round, layer, sender), 0.0
		for _, group := range groups {
			var skippedCounts [2]int
			for index := range rings {
				if isPoolPlausible[index] {
					skippedCounts[index] = schedule.countSkipped(&rings[index], round, layer, group)
				}
			}
			fewerCount, eitherCount := slices.Min(skippedCounts[:]), slices.Max(skippedCounts[:])
			if fewerCount > 0 {
				eitherCount = schedule.countAbsent(&union, round, layer, group)
			}
			layerOverlap += float64(group.Size-eitherCount) / float64(group.Size-fewerCount)
		}
		overlap *= math.Pow(layerOverlap/float64(len(groups)), float64(schedule.members.Parameters.Fanout.Width(layer)))
	}
	return 1 - overlap
}

// listReachableGroups returns the groups of layer through which sender's trees can pass.
func (schedule *Schedule) listReachableGroups(round uint64, layer int, sender roster.Index) (groups []Group) {
	if layer == 1 {
		group, _ := schedule.GetChildGroup(round, layer, sender)
		return []Group{group}
	}
	for index := range schedule.countGroups(layer) {
		groups = append(groups, schedule.getGroup(layer, index))
	}
	return groups
}
