package schedule

import (
	"slices"

	"treecast/internal/format/roster"
)

// The relays at the offsets 2i and 2i+1 of a pair layer's pool are twins, with one group and one child group. Pairs are
// public and ignore the bitmap. So a pair identifies a cell no better than one relay does, and no monitor chooses its members.

// RequireBothTwins makes sampler avoid every pair with an absent twin. Otherwise it draws one relay that is
// not absent, and adds its twin in any case: a corrupt monitor could remove two honest relays with each exclusion.
func (sampler *Sampler) RequireBothTwins() { sampler.requiresBothTwins = true }

// ListTwins returns the relays that share the position of relay, which is on duty in layer, in the order of their pool.
func (schedule *Schedule) ListTwins(round uint64, layer int, relay roster.Index) []roster.Index {
	if !schedule.members.Parameters.IsPairLayer(layer) {
		return []roster.Index{relay}
	}
	offset, _ := schedule.getOffset(relay, round, layer)
	return schedule.getPair(round, layer, offset)
}

func (schedule *Schedule) getPair(round uint64, layer, offset int) []roster.Index {
	return []roster.Index{schedule.GetPoolMember(round, layer, offset&^1), schedule.GetPoolMember(round, layer, offset|1)}
}

// samplePairs returns the twins of each pair in sequence. Where group allows, they include none of parents.
func (sampler *Sampler) samplePairs(layer int, parents []roster.Index, group Group) (children []roster.Index) {
	skipShare := sampler.getSkipShare(layer, group)
	isTaken := func(twin roster.Index) bool {
		return slices.Contains(parents, twin) || slices.Contains(children, twin)
	}
	for sampleCount := 1; len(children) < roster.PairSize*sampler.schedule.members.Parameters.Fanout.ChildCount(layer-1); sampleCount++ {
		offset := group.GetOffset(sampler.random.IntN(group.Size))
		pair := sampler.schedule.getPair(sampler.round, layer, offset)
		isUnfit := slices.ContainsFunc(pair, isTaken) || sampler.skipsRelay(pair[offset&1], skipShare) ||
			sampler.requiresBothTwins && sampleCount < maxSampleCount/2 && sampler.skipsRelay(pair[offset&1^1], skipShare)
		if !isUnfit || sampleCount == maxSampleCount {
			children, sampleCount = append(children, pair...), 0
		}
	}
	return children
}
