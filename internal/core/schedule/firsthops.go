package schedule

import (
	"slices"

	"treecast/internal/format/roster"
)

// candidateFactor times its root cells are the relays among which the sender of a tree with decoys chooses its
// first hops. A member can flood all of them, and fewer would too often lack enough that are not absent.
const candidateFactor = 3

// firstHopPeriodCount is the number of a sender's groups of first hops in one epoch. Each opens new UDP flows, and
// a sender whose group has many colluders is unlucky only for that long.
const firstHopPeriodCount = 4

// GetFirstHopPeriod returns a number that changes whenever the senders' groups of first hops do.
func (schedule *Schedule) GetFirstHopPeriod(round uint64) uint64 {
	return round / (schedule.epochLength / firstHopPeriodCount)
}

// stepHashFlag separates the inputs of the two hashes of one sender.
const stepHashFlag = 1 << 31

// getCandidateGroup returns the first hops that are open to sender, which no other sender has as a group. With shared
// groups, colluders in layer 2 could attack all cells of many suspects at once, and absent relays would overload the rest of a group.
func (schedule *Schedule) getCandidateGroup(round uint64, sender roster.Index) Group {
	poolSize, period := schedule.GetPoolSize(1), schedule.GetFirstHopPeriod(round)
	step := int(schedule.order.hash(period, stepHashFlag|uint32(sender)) % uint32(poolSize))
	for computeGCD(step, poolSize) != 1 {
		step++
	}
	return Group{
		Start: int(schedule.order.hash(period, uint32(sender)) % uint32(poolSize)),
		Size:  min(candidateFactor*schedule.members.Parameters.Fanout[0], poolSize),
		step:  step, poolSize: poolSize,
	}
}

func computeGCD(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// sampleCandidates returns a first hop for each root cell, in random order. If group has too few that are
// neither absent nor taken, the others come last, where the decoys are.
func (sampler *Sampler) sampleCandidates(group Group) []roster.Index {
	var fit, absent, taken []roster.Index
	skipShare := sampler.getSkipShare(1, group)
	for _, index := range sampler.random.Perm(group.Size) {
		switch candidate := sampler.schedule.GetPoolMember(sampler.round, 1, group.GetOffset(index)); {
		case candidate == sampler.sender:
		case slices.Contains(sampler.takenFirstHops, candidate):
			taken = append(taken, candidate)
		case sampler.skipsRelay(candidate, skipShare):
			absent = append(absent, candidate)
		default:
			fit = append(fit, candidate)
		}
	}
	firstHops, cellCount := slices.Concat(fit, absent, taken), sampler.schedule.members.Parameters.Fanout[0]
	return slices.Repeat(firstHops, 1+cellCount/len(firstHops))[:cellCount]
}
