package schedule

import (
	"math/rand/v2"

	"treecast/internal/format/roster"
)

// steeringFactor times the number of groups bounds the search for a path to a given
// relay. A search that the groups permit fails with probability e^-steeringFactor.
const steeringFactor = 16

// SampleMergeRelay draws a relay of the merge layer, before its parents are known.
func (sampler *Sampler) SampleMergeRelay() roster.Index {
	layer := int(sampler.schedule.members.Parameters.MergeLayer)
	offset := sampler.random.IntN(sampler.schedule.GetPoolSize(layer - 1))
	return sampler.SampleChildren(layer, sampler.schedule.GetPoolMember(sampler.round, layer-1, offset))[0]
}

// SampleStem returns the relays from firstHop to the parent of mergeRelay, by layer. That parent
// is on duty in the round of later. It draws the last two relays until the last may send to
// mergeRelay. If the groups permit no such pair, that relay drops the copy.
func (sampler *Sampler) SampleStem(firstHop roster.Index, later *Sampler, mergeRelay roster.Index) []roster.Index {
	schedule, stem := sampler.schedule, []roster.Index{firstHop}
	delayLayer, delay := schedule.members.Parameters.GetDelayLayer(), int(later.round-sampler.round)
	for layer := 2; layer < delayLayer; layer++ {
		stem = append(stem, sampler.SampleChildren(layer, stem[layer-2])[0])
	}
	for remainingCount := steeringFactor * schedule.countGroups(delayLayer+2); ; remainingCount-- {
		delayRelay := sampler.SampleChildren(delayLayer, stem[delayLayer-2])[0]
		parent := later.SampleDelayedChild(delay, delayRelay)
		if remainingCount == 0 || parent != mergeRelay && schedule.HasEdge(later.round, delayLayer+2, parent, mergeRelay) {
			return append(stem, delayRelay, parent)
		}
	}
}

// SampleDelayedChild draws the child of parent, which was in the delay layer delay rounds earlier.
func (sampler *Sampler) SampleDelayedChild(delay int, parent roster.Index) roster.Index {
	layer := sampler.schedule.members.Parameters.GetDelayLayer() + 1
	if delay == 0 {
		return sampler.SampleChildren(layer, parent)[0]
	}
	group, _ := sampler.schedule.GetDelayedGroup(sampler.round, delay, parent)
	return sampler.sampleGroup(layer, parent, group)[0]
}

// SampleCoverDepth returns the layer in which a cover tree ends.
func (schedule *Schedule) SampleCoverDepth(random *rand.Rand) int {
	members := schedule.members
	depth := members.Parameters.Fanout.LayerCount()
	if members.Parameters.ThinningLayer == 0 {
		return depth
	}
	draw := random.Float64()
	for draw >= members.Parameters.GetCoverShare(depth, members.GetThinningMemberCount()) {
		depth--
	}
	return depth
}
