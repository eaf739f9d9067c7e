package probe

import (
	"math/rand/v2"
	"testing"

	"treecast/internal/clock"
)

const faultBound = 0.35

func recordRandomBatch(test *majorityTest, random *rand.Rand, sentAt clock.Local, reachableShare float64) {
	answeredCount := 0
	for range batchSize {
		if random.Float64() < reachableShare {
			answeredCount++
		}
	}
	test.record(sentAt, answeredCount, batchSize-answeredCount)
}

func TestMajorityVerdictErrorRates(t *testing.T) {
	const batchCount = 400_000
	for _, expected := range []struct{ reachableShare, minVerdictShare, maxVerdictShare float64 }{
		{0.3, 0, 0},
		{0.5, 0, 0.005},
		{1 - faultBound, 0.995, 1},
		{0.9, 0.9999, 1},
	} {
		test, random, majorityCount := newMajorityTest(faultBound), rand.New(rand.NewPCG(1, 1)), 0
		for index := range clock.Local(batchCount) {
			if recordRandomBatch(&test, random, index, expected.reachableShare); test.hasMajority {
				majorityCount++
			}
		}
		if share := float64(majorityCount) / batchCount; share < expected.minVerdictShare || share > expected.maxVerdictShare {
			t.Errorf("a majority was reported %.4f of the time; expected %+v", share, expected)
		}
		if len(test.confirmed.recent) > maxFreshBatchCount {
			t.Errorf("%d batches are kept", len(test.confirmed.recent))
		}
	}
}

// After a lost link, evidence of spread needs a proof, which even half of the
// relays rarely give.
func TestEvenSplitIsRarelyProvenAMajority(t *testing.T) {
	const trialCount = 5000
	random, provenCount := rand.New(rand.NewPCG(1, 1)), 0
	for range trialCount {
		test := newMajorityTest(faultBound)
		test.record(0, 100, 0)
		for sentAt := clock.Local(1); test.hasMajority && test.proven.reachedAt == 0; sentAt++ {
			recordRandomBatch(&test, random, sentAt, 0.5)
		}
		if test.proven.reachedAt > 0 {
			provenCount++
		}
	}
	t.Logf("proven in %d of %d trials", provenCount, trialCount)
	if provenCount > trialCount/100 {
		t.Errorf("half of the relays were proven a majority in %d of %d trials", provenCount, trialCount)
	}
}

// Evidence of spread counts only if later probes confirm a majority before the
// verdict has changed.
func TestNewPartitionIsRarelyConfirmedAsAMajority(t *testing.T) {
	const trialCount = 5000
	for reachableShare, maxConfirmedShare := range map[float64]float64{0.1: 0, 0.2: 0.001, faultBound: 0.02} {
		random, confirmedCount := rand.New(rand.NewPCG(1, 1)), 0
		for range trialCount {
			test := newMajorityTest(faultBound)
			test.record(0, 100, 0)
			for sentAt := clock.Local(1); test.hasMajority && test.confirmed.reachedAt == 0; sentAt++ {
				recordRandomBatch(&test, random, sentAt, reachableShare)
			}
			if test.confirmed.reachedAt > 0 {
				confirmedCount++
			}
		}
		if share := float64(confirmedCount) / trialCount; share > maxConfirmedShare {
			t.Errorf("a side with %v of the relays was confirmed in %.4f of the trials; expected at most %v", reachableShare, share, maxConfirmedShare)
		}
	}
}
