package schedule_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/testutil/rostertest"
)

const mergeLayer = 6

func newMergingRoster(t *testing.T, memberCount int, thinningLayer uint32) *roster.Roster {
	return rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout, parameters.MergeLayer = shape.Fanout{3, 1, 1, 1, 1, 1, 1, 2}, mergeLayer
		parameters.ThinningLayer, parameters.BatchSize, parameters.MaxBroadcastRate = thinningLayer, 4, 50
	}).Roster
}

func TestStemsFollowTheGroupsAndMergeOnlyOnRequest(t *testing.T) {
	const memberCount, treeCount = 3000, 1000
	duties := schedule.New(newMergingRoster(t, memberCount, 0))
	absence := newAbsence(memberCount, func(member roster.Index) bool { return member%10 < 3 })
	random := rand.New(rand.NewPCG(1, 1))
	for _, isMerged := range []bool{false, true} {
		mergedCount := 0
		for sender := range roster.Index(treeCount) {
			stems := duties.NewSampler(random, firstRound, sender, absence).SampleStems(isMerged)
			for _, stem := range stems {
				parent := sender
				for index, relay := range stem {
					if len(stem) != mergeLayer || relay == sender || !duties.HasEdge(firstRound, index+1, parent, relay) {
						t.Fatalf("stem %v of sender %d has no edge into layer %d", stem, sender, index+1)
					}
					parent = relay
				}
			}
			if stems[0][mergeLayer-1] == stems[1][mergeLayer-1] && stems[0][mergeLayer-1] == stems[2][mergeLayer-1] {
				mergedCount++
			}
		}
		if isMerged && mergedCount != treeCount || !isMerged && mergedCount != 0 {
			t.Errorf("isMerged %t: %d of %d trees merge", isMerged, mergedCount, treeCount)
		}
	}
}

func TestCoverFillsTheBatchesOfThinnedLayers(t *testing.T) {
	const memberCount, treeCount = 3000, 20_000
	members := newMergingRoster(t, memberCount, 2)
	duties := schedule.New(members)
	sampler := duties.NewSampler(rand.New(rand.NewPCG(1, 1)), firstRound, 0, nil)
	var reachingCounts [shape.MaxLayerCount + 1]float64
	for range treeCount {
		for layer := sampler.SampleCoverDepth(); layer >= 1; layer-- {
			reachingCounts[layer]++
		}
	}
	for index, expected := range []float64{1, 1, 0.5, 0.25, 0.125, 0.125} {
		share := reachingCounts[index+1] / treeCount
		batchSize := share * 3 * memberCount / float64(duties.GetPoolSize(index+1))
		if math.Abs(share/expected-1) > 0.05 || math.Abs(batchSize/4-1) > 0.15 {
			t.Errorf("layer %d has %.3f of the cover, in batches of %.1f; expected %.3f and 4", index+1, share, batchSize, expected)
		}
	}
}
