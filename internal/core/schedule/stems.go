package schedule

import "treecast/internal/format/roster"

// steeringFactor times the number of groups bounds the search for a path to a given
// relay. A search that the groups permit fails with probability e^-steeringFactor.
const steeringFactor = 16

// SampleStems returns the relays of each root copy, from its first hop to the merge layer, or only
// the first hops in a network without one. If isMerged, all stems end at one relay. Each stem has
// the same distribution in both cases, and costs the same work.
func (sampler *Sampler) SampleStems(isMerged bool) [][]roster.Index {
	mergeLayer := int(sampler.schedule.members.Parameters.MergeLayer)
	var stems [][]roster.Index
	for _, firstHop := range sampler.SampleChildren(1, sampler.sender) {
		stem := []roster.Index{firstHop}
		if mergeLayer != 0 {
			target := sampler.sampleAnyRelay(mergeLayer)
			if isMerged && len(stems) > 0 {
				target = stems[0][mergeLayer-1]
			}
			stem = sampler.steerStem(sampler.extendStem(stem, mergeLayer-3), target)
		}
		stems = append(stems, stem)
	}
	return stems
}

// sampleAnyRelay draws a relay of layer whose parent is not known yet.
func (sampler *Sampler) sampleAnyRelay(layer int) roster.Index {
	offset := sampler.random.IntN(sampler.schedule.GetPoolSize(layer - 1))
	return sampler.SampleChildren(layer, sampler.schedule.GetPoolMember(sampler.round, layer-1, offset))[0]
}

// extendStem appends relays to stem until it has length.
func (sampler *Sampler) extendStem(stem []roster.Index, length int) []roster.Index {
	for len(stem) < length {
		stem = append(stem, sampler.SampleChildren(len(stem)+1, stem[len(stem)-1])[0])
	}
	return stem
}

// steerStem appends two relays and target. It draws the two until the second may send to
// target. If it finds none, the second drops this copy.
func (sampler *Sampler) steerStem(stem []roster.Index, target roster.Index) []roster.Index {
	layer := len(stem) + 3
	for remainingCount := steeringFactor * sampler.schedule.countGroups(layer); ; remainingCount-- {
		extended := sampler.extendStem(stem, layer-1)
		parent := extended[layer-2]
		if remainingCount == 0 || parent != target && sampler.schedule.HasEdge(sampler.round, layer, parent, target) {
			return append(extended, target)
		}
	}
}

// SampleCoverDepth returns the layer in which a cover tree ends.
func (sampler *Sampler) SampleCoverDepth() int {
	members := sampler.schedule.members
	draw, depth := sampler.random.Float64(), members.Parameters.Fanout.LayerCount()
	for draw >= members.Parameters.GetCoverShare(depth, members.ActiveCount()) {
		depth--
	}
	return depth
}
