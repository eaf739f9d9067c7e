package probe

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/format/clock"
)

var evenSplitCount = flag.Int("even-splits", 50_000, "number of trials in TestEvenSplitIsNotProvenAMajority")

// proofRun drives a majorityProof with random replies.
type proofRun struct {
	majorityProof
	random     *rand.Rand
	now        clock.Local
	probeCount int
}

func newProofRun() *proofRun { return &proofRun{random: rand.New(rand.NewPCG(1, 1))} }

// sendBatch reports whether the proof then lasts until the next batch has been evaluated.
func (run *proofRun) sendBatch(reachableShare float64) bool {
	size := run.getNextBatchSize()
	run.addBatch(&tally{run.now, size, sampleAnsweredCount(run.random, size, reachableShare)})
	run.updateProvenAt()
	run.now, run.probeCount = run.now.Add(batchInterval), run.probeCount+size
	return run.now.Sub(run.provenAt) < maxProofAge
}

// Each trial lasts 20 s, which is about how long the majority test keeps its verdict.
func TestEvenSplitIsNotProvenAMajority(t *testing.T) {
	const batchCount, maxProvenShare = 40, 8e-6 // 10^-6 for each batch within maxProofAge
	run, provenCount := newProofRun(), 0
	for range *evenSplitCount {
		run.sendBatch(1)
		cutAt := run.now
		for range batchCount {
			if run.sendBatch(0.5) && run.provenAt >= cutAt {
				provenCount++
			}
		}
	}
	checkCount := batchCount * *evenSplitCount
	if t.Logf("a false proof was current at %d of %d checks", provenCount, checkCount); float64(provenCount) > maxProvenShare*float64(checkCount) {
		t.Errorf("expected a share of at most %v", maxProvenShare)
	}
}

func TestProofStaysRecentWithinTheFaultBound(t *testing.T) {
	const batchCount = 100_000
	for _, expected := range []struct{ reachableShare, maxExpiredShare, maxProbeRate float64 }{
		{1, 0, 16.1},
		{0.9, 0, 30},
		{0.7, 0.001, 100},
		{1 - faultBound, 0.03, 150},
	} {
		run, expiredCount := newProofRun(), 0
		for range batchCount {
			if !run.sendBatch(expected.reachableShare) {
				expiredCount++
			}
		}
		expiredShare, probeRate := float64(expiredCount)/batchCount, float64(run.probeCount)/run.now.Sub(0).Seconds()
		t.Logf("reachable share %v: %.0f probes/s, no recent proof at %.5f of the checks", expected.reachableShare, probeRate, expiredShare)
		if expiredShare > expected.maxExpiredShare || probeRate > expected.maxProbeRate {
			t.Errorf("expected %+v", expected)
		}
	}
}

func TestColludersCannotExpireAProofAtAChosenTime(t *testing.T) {
	const trialCount = 10_000
	run, expiredCounts := newProofRun(), make([]int, 16)
	for range trialCount {
		for range 20 + run.random.IntN(8) {
			run.sendBatch(0.9)
		}
		for index := range expiredCounts {
			if !run.sendBatch(0.7) {
				expiredCounts[index]++
			}
		}
	}
	if slices.Max(expiredCounts) > trialCount/1000 {
		t.Errorf("of %d proofs, %v had expired after each batch that a fifth of the relays ignored; expected at most 0.1%%", trialCount, expiredCounts)
	}
}

// The exact probability that fair coin flips ever form a proof, if it is checked after each.
func TestFalseProofProbabilityIsAtMostOneInAMillion(t *testing.T) {
	const maxProbeCount = 2500
	probabilityByAnsweredCount, provenProbability := [maxProbeCount + 1]float64{1}, 0.0
	for probeCount := 1; probeCount <= maxProbeCount; probeCount++ {
		for answeredCount := probeCount; answeredCount >= 0; answeredCount-- {
			probability := probabilityByAnsweredCount[answeredCount] / 2
			if answeredCount > 0 {
				probability += probabilityByAnsweredCount[answeredCount-1] / 2
			}
			if IsMajorityProven(probeCount, answeredCount) {
				provenProbability, probability = provenProbability+probability, 0
			}
			probabilityByAnsweredCount[answeredCount] = probability
		}
	}
	if t.Logf("an even split is proven with probability %.3g", provenProbability); provenProbability > 1e-6 {
		t.Error("expected at most 1e-6")
	}
}

func TestUnprovenBatchesAreBounded(t *testing.T) {
	run := newProofRun()
	for range 10 * maxUnprovenBatchCount {
		run.sendBatch(0)
	}
	if len(run.unproven) != maxUnprovenBatchCount {
		t.Errorf("%d batches are kept; expected %d", len(run.unproven), maxUnprovenBatchCount)
	}
}

func TestProofDatesFromItsOldestBatch(t *testing.T) {
	run := newProofRun()
	for range 10 {
		run.sendBatch(1)
	}
	if age := run.now.Sub(run.provenAt); age != 3*batchInterval {
		t.Errorf("the proof is %v old; expected %v, because it takes 24 answers", age, 3*batchInterval)
	}
}
