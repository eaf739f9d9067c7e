package schedule_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/seedtest"
)

func newPairSchedule(t *testing.T, memberCount int) *schedule.Schedule {
	return schedule.New(rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout, parameters.MergeLayer, parameters.ThinningLayer = shape.Fanout{8, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2}, 11, 5
		parameters.MinCopyCount, parameters.MaxCopyCount, parameters.BatchSize = 2, 6, 14
	}).Roster)
}

func isAbsentByIndex(member roster.Index) bool { return member%10 < 3 }

func TestEveryCellOfATreeHasAnEdge(t *testing.T) {
	for _, memberCount := range []int{5, 40, 12_000} {
		duties, random := newPairSchedule(t, memberCount), rand.New(rand.NewPCG(1, 1))
		absence, parameters := newAbsence(roster.Index(memberCount), isAbsentByIndex), duties.Roster().Parameters
		for index := range 200 {
			round, sender := firstRound+uint64(index), roster.Index(index%memberCount)
			checkEdges := func(layer int, parents, children []roster.Index) {
				for _, parent := range parents {
					if slices.ContainsFunc(children, func(child roster.Index) bool { return !duties.HasEdge(round, layer, parent, child) }) {
						t.Fatalf("%d members: relay %d may not send to all of %v in layer %d", memberCount, parent, children, layer)
					}
				}
			}
			sampler := duties.NewSampler(random, round, sender, absence)
			pair, firstHops := sampler.SampleMergeRelays(), sampler.SampleChildren(1, sender)
			if len(firstHops) != parameters.Fanout[0] || slices.Contains(firstHops, sender) {
				t.Fatalf("%d members: sender %d has the first hops %v", memberCount, sender, firstHops)
			}
			for _, firstHop := range firstHops {
				parents := []roster.Index{sender}
				for index, relay := range sampler.SampleStem(firstHop, pair) {
					checkEdges(index+1, parents, []roster.Index{relay})
					parents[0] = relay
				}
				checkEdges(int(parameters.MergeLayer), parents, pair)
			}
			for layer := int(parameters.MergeLayer) + 1; layer <= parameters.Fanout.LayerCount(); layer++ {
				children := sampler.SampleChildren(layer, pair[0])
				checkEdges(layer, pair, children)
				if pair = children[:2]; len(children) != parameters.CountRelays(layer) || !slices.Equal(duties.ListTwins(round, layer, pair[1]), pair) {
					t.Fatalf("%d members: layer %d has the relays %v; expected %d in pairs", memberCount, layer, children, parameters.CountRelays(layer))
				}
			}
		}
	}
}

func TestFirstHopsAreDistinctListedAndEvenlyLoaded(t *testing.T) {
	const memberCount = 3000
	duties, random := newPairSchedule(t, memberCount), rand.New(rand.NewPCG(1, 1))
	absence, cellCounts, absentCount := newAbsence(memberCount, isAbsentByIndex), map[roster.Index]float64{}, 0
	for sender := range roster.Index(memberCount) {
		firstHops := duties.NewSampler(random, firstRound, sender, absence).SampleChildren(1, sender)
		if len(slices.Compact(slices.Sorted(slices.Values(firstHops)))) != len(firstHops) {
			t.Fatalf("sender %d has the first hops %v", sender, firstHops)
		}
		for _, firstHop := range firstHops {
			if absence.Contains(firstHop) {
				absentCount++
			} else {
				cellCounts[firstHop]++
			}
		}
	}
	mean, variance := 8*memberCount/float64(len(cellCounts)), 0.0
	for _, count := range cellCounts {
		variance += (count - mean) * (count - mean) / float64(len(cellCounts))
	}
	if absentCount > 10 || variance > 1.15*mean {
		t.Errorf("absent relays got %d cells, and the others %.1f with variance %.1f; expected at most 10, and a Poisson count", absentCount, mean, variance)
	}
}

func TestMemberCanFloodOnlyThreeFirstHopsPerRootCell(t *testing.T) {
	duties, edgeCount := newPairSchedule(t, 3000), 0
	for relay := range roster.Index(3000) {
		if duties.HasEdge(firstRound, 1, 7, relay) {
			edgeCount++
		}
	}
	if cellCount := edgeCount * duties.GetEdgeLimit(1); cellCount != 3*8 {
		t.Errorf("a member may send %d root cells; expected 24", cellCount)
	}
}

func TestAbsentTwinIsAvoidedOnlyOnRequest(t *testing.T) {
	// Each sample has its own epoch, and so its own pairs. The standard error is 0.005.
	const sampleCount = 8000
	duties, absence := newPairSchedule(t, 3000), newAbsence(3000, isAbsentByIndex)
	for requiresBoth, expectedShare := range map[bool]float64{false: 0.3, true: 0} {
		share, random := 0.0, seedtest.NewRandom("sampler")
		for epoch := range uint64(sampleCount) {
			sampler := duties.NewSampler(random, firstRound+epoch*schedule.EpochRoundCount, 7, absence)
			if requiresBoth {
				sampler.RequireBothTwins()
			}
			if listed := slices.DeleteFunc(sampler.SampleMergeRelays(), absence.Contains); len(listed) < roster.PairSize {
				share += 1.0 / sampleCount
			}
		}
		if math.Abs(share-expectedShare) > 0.03 {
			t.Errorf("requiresBoth=%t: %.3f of the pairs have an absent twin; expected %.1f", requiresBoth, share, expectedShare)
		}
	}
}

func TestSmallPoolWithManyAbsentRelaysStillAvoidsMostOfThem(t *testing.T) {
	// 14 of 24 relays are plausible.
	duties, random := newSchedule(t, 1000, 1000, 1024, 24), rand.New(rand.NewPCG(1, 1))
	pool := listPool(duties, firstRound, 2)
	absence, absentShare := newAbsence(1000, func(member roster.Index) bool { return slices.Contains(pool[:15], member) }), 0.0
	for range 2000 {
		if absence.Contains(duties.NewSampler(random, firstRound, 7, absence).SampleChildren(2, duties.GetPoolMember(firstRound, 1, 0))[0]) {
			absentShare += 1.0 / 2000
		}
	}
	if math.Abs(absentShare-0.1) > 0.02 {
		t.Errorf("%.3f of the children are absent; expected 1 in 10", absentShare)
	}
}

func TestProbePassesItsPathAndTheTwinsOfThatPath(t *testing.T) {
	duties, random := newPairSchedule(t, 3000), rand.New(rand.NewPCG(1, 1))
	sampler := duties.NewSampler(random, firstRound, 7, nil)
	path := sampler.SampleChildren(1, 7)[:1]
	for layer := 2; layer <= 12; layer++ {
		path = append(path, slices.Max(sampler.SampleChildren(layer, path[layer-2])))
	}
	sampleChildren, parent := sampler.SampleChildrenAlong(path), path[0]
	for layer := 2; layer <= 12; layer++ {
		children, twins := sampleChildren(layer, parent), duties.ListTwins(firstRound, layer, path[layer-1])
		if start := slices.Index(children, twins[0]); start < 0 || !slices.Equal(children[start:start+len(twins)], twins) {
			t.Fatalf("layer %d has the relays %v; expected %v among them", layer, children, twins)
		}
		parent = twins[0]
	}
}

func TestLastRelaysOfStemsAreListedAndEvenlyLoaded(t *testing.T) {
	const memberCount = 12_000
	duties, random := newPairSchedule(t, memberCount), rand.New(rand.NewPCG(1, 1))
	absence, cellCounts := newAbsence(memberCount, isAbsentByIndex), map[roster.Index]int{}
	for sender := range roster.Index(memberCount) {
		sampler := duties.NewSampler(random, firstRound, sender, absence)
		cellCounts[sampler.SampleStem(sampler.SampleChildren(1, sender)[0], sampler.SampleMergeRelays())[9]]++
	}
	listed := slices.DeleteFunc(listPool(duties, firstRound, 10), absence.Contains)
	for relay, count := range cellCounts {
		if !slices.Contains(listed, relay) && count > 2 || count > 3*memberCount/len(listed) {
			t.Errorf("relay %d is the last of %d stems; expected about %d, or none if it is absent", relay, count, memberCount/len(listed))
		}
	}
	if len(cellCounts) < len(listed) {
		t.Errorf("stems end at %d relays; expected all %d that are listed", len(cellCounts), len(listed))
	}
}
