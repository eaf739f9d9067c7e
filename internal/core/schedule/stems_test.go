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
)

func TestCoverFillsTheBatchesOfThinnedLayers(t *testing.T) {
	const memberCount, treeCount = 3000, 20_000
	members := rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.Fanout, parameters.ThinningLayer, parameters.BatchSize, parameters.MaxBroadcastRate = shape.Fanout{3, 1, 1, 1, 1, 1, 1, 2}, 2, 4, 25
	}).Roster
	duties := schedule.New(members)
	random := rand.New(rand.NewPCG(1, 1))
	var reachingCounts [shape.MaxLayerCount + 1]float64
	for range treeCount {
		for layer := duties.SampleCoverDepth(random); layer >= 1; layer-- {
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

func TestSenderDrawsItselfAsALaterRelay(t *testing.T) {
	const memberCount, treeCount = 40, 2000
	duties, random, counts := newPairSchedule(t, memberCount), rand.New(rand.NewPCG(1, 1)), [2]int{}
	for index := range treeCount {
		sender := roster.Index(index % memberCount)
		sampler := duties.NewSampler(random, firstRound, sender, nil)
		pair := sampler.SampleMergeRelays()
		route := append(sampler.SampleStem(sampler.SampleChildren(1, sender)[0], pair)[1:], pair...)
		for offset := range counts {
			if slices.Contains(route, (sender+roster.Index(offset))%memberCount) {
				counts[offset]++
			}
		}
	}
	if counts[0] < counts[1]*8/10 {
		t.Errorf("%d routes have their sender, and %d another member; expected about as many", counts[0], counts[1])
	}
}

// The model takes the leaves' share of colluders from the eligible share.
func TestMonitorThatEmptiesOnlyTheLeafPoolIsCharged(t *testing.T) {
	const memberCount = 4000
	duties := schedule.New(rostertest.NewNetwork(t, memberCount, nil).Roster)
	leafLayer, isAbsent := duties.Roster().Parameters.Fanout.LayerCount(), map[roster.Index]bool{}
	for offset := 0; offset < duties.GetPoolSize(leafLayer); offset += 3 {
		isAbsent[duties.GetPoolMember(firstRound, leafLayer, offset)] = true
	}
	absence := newAbsence(memberCount, func(member roster.Index) bool { return isAbsent[member] })
	if share := duties.NewSampler(rand.New(rand.NewPCG(1, 1)), firstRound, 0, absence).GetMeanEligibleShare(); share > 0.88 {
		t.Errorf("with a third of the leaves left out, the eligible share is %.3f; expected at most 0.88", share)
	}
}
