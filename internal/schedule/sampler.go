package schedule

import (
	"math"
	"math/rand/v2"
	"slices"

	"treecast/internal/roster"
	"treecast/internal/shape"
)

// maxSampleCount bounds the search for a relay that meets the soft constraints.
const maxSampleCount = 32

// Sampler draws the relays of one sender's trees in one round.
type Sampler struct {
	schedule *Schedule
	random   *rand.Rand
	round    uint64
	sender   roster.Index
	absence  Absence
	// eligibleShares is indexed by layer.
	eligibleShares [shape.MaxLayerCount + 1]float64
}

// NewSampler returns a Sampler that avoids the relays in absence.
func (schedule *Schedule) NewSampler(random *rand.Rand, round uint64, sender roster.Index, absence Absence) *Sampler {
	sampler := &Sampler{schedule: schedule, random: random, round: round, sender: sender, absence: absence}
	for layer := 1; layer < len(schedule.pools); layer++ {
		sampler.eligibleShares[layer] = schedule.GetEligibleShare(round, layer, absence)
	}
	return sampler
}

// exposureExponent is how the exposure of an attempt grows with the colluders' share of
// one pool. In the model, 1.3 times the share in each of nine layers gives 7.3 times the exposure.
const exposureExponent = 0.85

// GetExposure returns how much more an attempt of this round can reveal than one over
// whole pools. It assumes that every relay that is left out is honest.
func (sampler *Sampler) GetExposure() float64 {
	product := 1.0
	for _, share := range sampler.eligibleShares[1:len(sampler.schedule.pools)] {
		product *= share
	}
	return math.Pow(product, -exposureExponent)
}

// SampleChildren draws the children of parent uniformly from the pool of layer.
// It never draws the sender. Where the pool allows, it avoids parent and absent
// relays, and puts siblings in different failure domains.
func (sampler *Sampler) SampleChildren(layer int, parent roster.Index) []roster.Index {
	schedule := sampler.schedule
	children := make([]roster.Index, 0, schedule.members.Parameters.Fanout.ChildCount(layer-1))
	for sampleCount := 1; len(children) < cap(children); sampleCount++ {
		candidate := schedule.GetPoolMember(sampler.round, layer, sampler.random.IntN(schedule.GetPoolSize(layer)))
		isUnfit := candidate == parent || slices.Contains(children, candidate) || sampler.eligibleShares[layer] < 1 && sampler.absence.Contains(candidate)
		if candidate == sampler.sender || isUnfit && sampleCount < maxSampleCount ||
			sampleCount < maxSampleCount/2 && sampler.hasSharedDomain(candidate, children) {
			continue
		}
		children, sampleCount = append(children, candidate), 0
	}
	return children
}

func (sampler *Sampler) hasSharedDomain(candidate roster.Index, siblings []roster.Index) bool {
	members := sampler.schedule.members
	return slices.ContainsFunc(siblings, func(sibling roster.Index) bool {
		return members.Member(sibling).Domain == members.Member(candidate).Domain
	})
}
