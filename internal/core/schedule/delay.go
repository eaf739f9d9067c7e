package schedule

import "treecast/internal/format/roster"

// delayedGroupSize is the number of children to which a relay may send with one delay. The relays
// after the delay layer have parents in every round of a window, so these groups are small.
const delayedGroupSize = 8

// GetDelayedGroup returns the children to which parent, on duty in the delay layer of
// round - delay, may send in round.
func (schedule *Schedule) GetDelayedGroup(round uint64, delay int, parent roster.Index) (Group, bool) {
	layer := schedule.members.Parameters.GetDelayLayer()
	offset, isOnDuty := schedule.getOffset(parent, round-uint64(delay), layer)
	poolSize := schedule.GetPoolSize(layer + 1)
	groupCount := max(poolSize/delayedGroupSize, 1)
	return dividePool(poolSize, groupCount, (offset+delay)%groupCount), isOnDuty
}

// HasDelayedEdge is HasEdge for a parent that was on duty delay rounds earlier.
func (schedule *Schedule) HasDelayedEdge(round uint64, layer, delay int, parent, child roster.Index) bool {
	if delay == 0 {
		return schedule.HasEdge(round, layer, parent, child)
	}
	parameters := schedule.members.Parameters
	window, quietStride := int(parameters.MergeWindow), parameters.GetQuietStride()
	isInWindow := delay < window || delay%quietStride == 0 && delay/quietStride < window
	if parameters.MergeLayer == 0 || layer != parameters.GetDelayLayer()+1 || !isInWindow {
		return false
	}
	group, isParentOnDuty := schedule.GetDelayedGroup(round, delay, parent)
	return isParentOnDuty && schedule.isInGroup(child, round, layer, group)
}

// GetDelayedEdgeLimit is GetEdgeLimit for the cells of one delay.
func (schedule *Schedule) GetDelayedEdgeLimit(layer, delay int) int {
	if delay == 0 {
		return schedule.GetEdgeLimit(layer)
	}
	parameters := schedule.members.Parameters
	cellCount := schedule.GetMeanBatchSize(layer-1) * parameters.GetMergedShare() / float64(parameters.MergeWindow)
	return computeLimit(cellCount / float64(min(schedule.GetPoolSize(layer), delayedGroupSize)))
}
