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
