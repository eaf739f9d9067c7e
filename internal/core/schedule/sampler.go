package schedule

import (
	"math"
	"math/rand/v2"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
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
	// isPoolPlausible is indexed by layer.
	isPoolPlausible [shape.MaxLayerCount + 1]bool
	// takenFirstHops have a cell of the sender already.
	takenFirstHops []roster.Index
}

// NewSampler returns a Sampler that avoids the relays in absence.
func (schedule *Schedule) NewSampler(random *rand.Rand, round uint64, sender roster.Index, absence Absence) *Sampler {
	if schedule.members.Parameters.MergeLayer != 0 && absence != nil {
		// Otherwise the time for this would show when a window first reaches into the next epoch.
		schedule.prepareRing(round+epochRoundCount, absence)
	}
	return schedule.newSampler(random, round, sender, absence)
}

// NewLaterSampler returns a Sampler like this one for a later round.
func (sampler *Sampler) NewLaterSampler(round uint64) *Sampler {
	return sampler.schedule.newSampler(sampler.random, round, sampler.sender, sampler.absence)
}

func (schedule *Schedule) newSampler(random *rand.Rand, round uint64, sender roster.Index, absence Absence) *Sampler {
	sampler := &Sampler{schedule: schedule, random: random, round: round, sender: sender, absence: absence}
	for layer := 1; layer < len(schedule.pools); layer++ {
		sampler.isPoolPlausible[layer] = schedule.GetEligibleShare(round, layer, Group{0, schedule.GetPoolSize(layer)}, absence) < 1
	}
	return sampler
}

// AvoidFirstHop leaves room for another cell within the limit of relay.
func (sampler *Sampler) AvoidFirstHop(relay roster.Index) {
	sampler.takenFirstHops = append(sampler.takenFirstHops, relay)
}

func (sampler *Sampler) getEligibleShare(layer int, group Group) float64 {
	if !sampler.isPoolPlausible[layer] {
		return 1
	}
	return sampler.schedule.GetEligibleShare(sampler.round, layer, group, sampler.absence)
}

// GetMeanEligibleShare returns the geometric mean, over the layers of this round, of the share of relays that are not left out.
func (sampler *Sampler) GetMeanEligibleShare() float64 {
	product := 1.0
	for layer := 1; layer < len(sampler.schedule.pools); layer++ {
		sum, groupCount := 0.0, sampler.schedule.countGroups(layer)
		for index := range groupCount {
			sum += 1 / sampler.getEligibleShare(layer, sampler.schedule.getGroup(layer, index))
		}
		product *= sum / float64(groupCount)
	}
	return math.Pow(product, -1/float64(len(sampler.schedule.pools)-1))
}

// SampleChildren draws the children of parent uniformly from its group in the pool of
// layer. It never draws the sender. Where the group allows, it avoids parent and absent
// relays, and puts siblings in different failure domains.
func (sampler *Sampler) SampleChildren(layer int, parent roster.Index) []roster.Index {
	group, _ := sampler.schedule.GetChildGroup(sampler.round, layer, parent)
	return sampler.sampleGroup(layer, parent, group)
}

func (sampler *Sampler) sampleGroup(layer int, parent roster.Index, group Group) []roster.Index {
	schedule := sampler.schedule
	skipsAbsent := sampler.getEligibleShare(layer, group) < 1
	children := make([]roster.Index, 0, schedule.members.Parameters.Fanout.ChildCount(layer-1))
	for sampleCount := 1; len(children) < cap(children); sampleCount++ {
		candidate := schedule.GetPoolMember(sampler.round, layer, group.Start+sampler.random.IntN(group.Size))
		isUnfit := candidate == parent || slices.Contains(children, candidate) || skipsAbsent && sampler.absence.Contains(candidate) ||
			layer == 1 && slices.Contains(sampler.takenFirstHops, candidate)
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
