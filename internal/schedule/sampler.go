package schedule

import (
	"math/rand/v2"
	"slices"

	"treecast/internal/roster"
	"treecast/internal/shape"
)

const (
	// maxSampleCount bounds the search for a relay that meets the soft constraints.
	maxSampleCount = 16
	// Absence is ignored in a pool where more than maxAbsentShare of auditSize
	// members are absent. The check is per pool because pools are public: a corrupt
	// directory could otherwise remove all honest relays from a few of them.
	maxAbsentShare = 0.25
	auditSize      = 48
)

// Sampler draws the relays of one sender's trees in one round.
type Sampler struct {
	schedule *Schedule
	random   *rand.Rand
	round    uint64
	sender   roster.Index
	isAbsent func(roster.Index) bool
	// skipsAbsent is indexed by layer.
	skipsAbsent [shape.MaxLayerCount + 1]bool
}

// NewSampler returns a Sampler that avoids the relays for which isAbsent holds.
// isAbsent may be nil.
func (schedule *Schedule) NewSampler(random *rand.Rand, round uint64, sender roster.Index, isAbsent func(roster.Index) bool) *Sampler {
	sampler := &Sampler{schedule: schedule, random: random, round: round, sender: sender, isAbsent: isAbsent}
	for layer := 1; layer < len(schedule.pools) && isAbsent != nil; layer++ {
		sampler.skipsAbsent[layer] = sampler.estimateAbsentShare(layer) <= maxAbsentShare
	}
	return sampler
}

// SampleChildren draws the children of parent uniformly from the pool of layer.
// It never draws the sender. Where the pool allows, it avoids parent and absent
// relays, and puts siblings in different failure domains.
func (sampler *Sampler) SampleChildren(layer int, parent roster.Index) []roster.Index {
	schedule := sampler.schedule
	children := make([]roster.Index, 0, schedule.members.Parameters.Fanout.ChildCount(layer-1))
	for sampleCount := 1; len(children) < cap(children); sampleCount++ {
		candidate := schedule.GetPoolMember(sampler.round, layer, sampler.random.IntN(schedule.GetPoolSize(layer)))
		isUnfit := candidate == parent || slices.Contains(children, candidate) || sampler.skipsAbsent[layer] && sampler.isAbsent(candidate)
		if candidate == sampler.sender || isUnfit && sampleCount < maxSampleCount ||
			sampleCount < maxSampleCount/2 && sampler.hasSharedDomain(candidate, children) {
			continue
		}
		children, sampleCount = append(children, candidate), 0
	}
	return children
}

// estimateAbsentShare examines one random member from each of up to auditSize
// equal parts of the pool, which is the whole pool if it is small.
func (sampler *Sampler) estimateAbsentShare(layer int) float64 {
	poolSize := sampler.schedule.GetPoolSize(layer)
	partCount, absentCount := min(poolSize, auditSize), 0
	for part := range partCount {
		start, end := part*poolSize/partCount, (part+1)*poolSize/partCount
		if sampler.isAbsent(sampler.schedule.GetPoolMember(sampler.round, layer, start+sampler.random.IntN(end-start))) {
			absentCount++
		}
	}
	return float64(absentCount) / float64(partCount)
}

func (sampler *Sampler) hasSharedDomain(candidate roster.Index, siblings []roster.Index) bool {
	members := sampler.schedule.members
	return slices.ContainsFunc(siblings, func(sibling roster.Index) bool {
		return members.Member(sibling).Domain == members.Member(candidate).Domain
	})
}
