package schedule

import "treecast/internal/format/roster"

// minEdgeRateShare of its usual rate suffices for the probes that pass a relay which senders leave out.
const minEdgeRateShare = 1.0 / 16

// EstimateEdgeRate returns the mean number of cells that an honest parent sends to one child in layer, for each round with trees. It
// assumes that all members send, draw by absence, and have a tip in tipShare of their trees. parent must have children in layer.
func (schedule *Schedule) EstimateEdgeRate(round uint64, layer int, parent roster.Index, absence Absence, tipShare float64) float64 {
	members := schedule.members
	childGroup, _ := schedule.GetChildGroup(round, layer, parent)
	eligibleCount := float64(childGroup.Size) * schedule.GetEligibleShare(round, layer, childGroup, absence)
	if layer == 1 {
		return float64(members.Parameters.Fanout[0]*int(members.Parameters.TreesPerRound)*members.GetTreeRate(parent)) / eligibleCount
	}
	parentGroup := schedule.getGroup(layer-1, schedule.findGroupIndex(round, layer-1, parent))
	cellCount := schedule.pools[layer].meanArrivalCount * float64(schedule.GetPoolSize(layer)) / float64(schedule.GetPoolSize(layer-1)) /
		schedule.GetEligibleShare(round, layer-1, parentGroup, absence)
	if absence.Contains(parent) {
		skipShare := min(schedule.getSkipShare(round, layer-1, parentGroup, absence), schedule.getSkipShare(round, layer-1, Group{Size: schedule.GetPoolSize(layer - 1)}, absence))
		cellCount *= max(1-skipShare, minEdgeRateShare)
	}
	memberCount := members.GetThinningMemberCount()
	coverShare := members.Parameters.GetCoverShare(layer, memberCount)
	return cellCount / eligibleCount * max((coverShare+(1-coverShare)*min(tipShare, 1))/members.Parameters.GetReachingShare(layer, memberCount), 1)
}

// getSkipShare returns the share of the absent relays of part that senders leave out, unless that of its pool is lower.
func (schedule *Schedule) getSkipShare(round uint64, layer int, part Group, absence Absence) float64 {
	skippedCount, absentCount := schedule.countSkipped(round, layer, part, absence)
	return float64(skippedCount) / float64(max(absentCount, 1))
}
