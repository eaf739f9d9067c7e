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
		parameters.MergeWindow, parameters.MinCopyCount, parameters.QuietSkipCount = 10, 3, 2
		parameters.ThinningLayer, parameters.BatchSize, parameters.MaxBroadcastRate = thinningLayer, 4, 25
	}).Roster
}

func TestStemsOfAnyDelayLeadToTheMergeRelay(t *testing.T) {
	const memberCount = 3000
	duties := schedule.New(newMergingRoster(t, memberCount, 0))
	absence := newAbsence(memberCount, func(member roster.Index) bool { return member%10 < 3 })
	random := rand.New(rand.NewPCG(1, 1))
	for sender := range roster.Index(1000) {
		round, delay := firstRound+uint64(sender/10), int(sender%10*(1+sender%3/2*2))
		sampler := duties.NewSampler(random, round, sender, absence)
		later := sampler.NewLaterSampler(round + uint64(delay))
		mergeRelay := later.SampleMergeRelays()[0]
		path := append(sampler.SampleDelayedStem(sampler.SampleChildren(1, sender)[0], later, mergeRelay), mergeRelay)
		parent := sender
		for index, relay := range path {
			edgeDelay := 0
			if index+1 == mergeLayer-1 {
				edgeDelay = delay
			}
			round += uint64(edgeDelay)
			if len(path) != mergeLayer || relay == sender || !duties.HasDelayedEdge(round, index+1, edgeDelay, parent, relay) {
				t.Fatalf("path %v of sender %d with delay %d has no edge into layer %d", path, sender, delay, index+1)
			}
			parent = relay
		}
	}
}

func TestOnlyTheDelayLayerDelaysAndOnlyWithinAWindow(t *testing.T) {
	duties := schedule.New(newMergingRoster(t, 100, 0))
	for layer := 2; layer <= mergeLayer; layer++ {
		for delay := 1; delay <= 30; delay++ {
			parent, hasChild := duties.GetPoolMember(firstRound, layer-1, 0), false
			for child := range roster.Index(100) {
				hasChild = hasChild || duties.HasDelayedEdge(firstRound+uint64(delay), layer, delay, parent, child)
			}
			if expected := layer == mergeLayer-1 && (delay <= 9 || delay%3 == 0 && delay <= 27); hasChild != expected {
				t.Errorf("an edge into layer %d with delay %d exists: %t; expected %t", layer, delay, hasChild, expected)
			}
		}
	}
}

func TestCoverFillsTheBatchesOfThinnedLayers(t *testing.T) {
	const memberCount, treeCount = 3000, 20_000
	members := newMergingRoster(t, memberCount, 2)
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
