package probe

import (
	"math/rand/v2"
	"testing"
)

const faultBound = 0.35

func sampleAnsweredCount(random *rand.Rand, probeCount int, reachableShare float64) (answeredCount int) {
	for range probeCount {
		if random.Float64() < reachableShare {
			answeredCount++
		}
	}
	return answeredCount
}

func TestMajorityVerdictErrorRates(t *testing.T) {
	const batchCount = 400_000
	for _, expected := range []struct{ reachableShare, minVerdictShare, maxVerdictShare float64 }{
		{0.3, 0, 0},
		{0.5, 0, 0.005},
		{1 - faultBound, 0.995, 1},
		{0.9, 0.9999, 1},
	} {
		test, random, majorityCount := majorityTest{}, rand.New(rand.NewPCG(1, 1)), 0
		for range batchCount {
			probeCount := surveySize
			if test.isInDoubt() {
				probeCount = doubtSampleSize
			}
			answeredCount := sampleAnsweredCount(random, probeCount, expected.reachableShare)
			if test.record(ComputeScore(faultBound, answeredCount, probeCount-answeredCount)); test.hasMajority {
				majorityCount++
			}
		}
		if share := float64(majorityCount) / batchCount; share < expected.minVerdictShare || share > expected.maxVerdictShare {
			t.Errorf("a majority was reported %.4f of the time; expected %+v", share, expected)
		}
	}
}
