package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// newTestDesign returns a design that does not depend on the product's defaults.
func newTestDesign(fanout shape.Fanout, maxBurstSize uint32) Design {
	return Design{
		Network: Network{PeerCount: 50_000, AdversaryShare: 0.2, OfflineShare: 0.1, RevealedShare: 0.5, GossipSeconds: 2.5},
		Parameters: roster.Parameters{Fanout: fanout, Scalars: roster.Scalars{
			TreesPerRound: 1, MaxBroadcastRate: 500,
			BatchSize: 64, MinPoolSize: 24, RoundMs: 1000, SlotMs: 400, BranchSlotMs: 300, GuardMs: 150,
			ParityFragments: 1, MaxBurstSize: maxBurstSize, RetryDelayMs: 4000,
		}},
		BurstFailureTarget: 0.001,
	}
}

// The expected values come from a separate Monte Carlo model of the same
// adversary, with 1 or 2 significant digits. journal/tree-shape.md lists both.
func TestExposureMatchesReferenceModel(t *testing.T) {
	for _, test := range []struct {
		fanout        shape.Fanout
		excludedShare float64
		trialCount    int
		expected      [3]float64 // Channels of 1, 8 and 32.
	}{
		{shape.Fanout{3, 3, 3, 3}, 0, 3000, [3]float64{0.36, 0.98, 1}},
		{shape.Fanout{2, 2, 2, 2, 2, 2}, 0, 3000, [3]float64{0.12, 0.68, 1}},
		{shape.Fanout{2, 1, 1, 2, 2}, 0, 20_000, [3]float64{0.019, 0.13, 0.58}},
		{shape.Fanout{2, 1, 1, 1, 2, 2}, 0, 20_000, [3]float64{0.008, 0.048, 0.23}},
		{shape.Fanout{2, 1, 1, 1, 1, 2, 2}, 0, 20_000, [3]float64{0.003, 0.02, 0.066}},
		{shape.Fanout{2, 1, 1, 1, 1, 1, 2, 2}, 0, 20_000, [3]float64{0.0013, 0.008, 0.02}},
		{shape.Fanout{2, 1, 1, 1, 1, 1, 2, 2}, 1, 20_000, [3]float64{0.0015, 0.009, 0.028}},
		{shape.Fanout{2, 1, 1, 1, 1}, 0, 20_000, [3]float64{0.006, 0.038, 0.17}},
	} {
		t.Run(fmt.Sprint(test.fanout, " excluded ", test.excludedShare), func(t *testing.T) {
			t.Parallel()
			design := newTestDesign(test.fanout, 1)
			design.Network.ExcludedShare = test.excludedShare
			sampler := NewChannelSampler(design, Experiment{Behavior: BehaviorRelay, TrialCount: test.trialCount, Seed: 1})
			for index, addedCount := range []int{1, 7, 24} {
				estimate, expected := sampler.AddBroadcasts(addedCount), test.expected[index]
				t.Logf("named %.4f ± %.4f; reference %.4f", estimate.Share, estimate.Margin, expected)
				// The reference has its own sampling error, and its "100%" starts at 99.5%.
				referenceMargin := 0.15*min(expected, 1-expected) + 0.005*expected
				checkClose(t, "named share", estimate.Share, expected, estimate.Margin+referenceMargin)
			}
		})
	}
}

// Crossing is impossible in one layer, and nearly useless with a huge batch.
func TestExposureWithoutCrossingEqualsSharedCiphertextFormula(t *testing.T) {
	for _, fanout := range []shape.Fanout{{3}, {3, 1, 1}} {
		design := newTestDesign(fanout, 1)
		design.Network = Network{PeerCount: 10_000_000, AdversaryShare: 0.3}
		design.Parameters.BatchSize = 100_000
		estimate := NewChannelSampler(design, Experiment{Behavior: BehaviorRelay, TrialCount: 100_000, Seed: 1}).AddBroadcasts(1)
		checkClose(t, "named share", estimate.Share, mustAnalyze(t, fanout, 0, 0.3).SharedCiphertextFailure, 2*estimate.Margin)
	}
}

func TestSampledReleasesMatchSuccessFormula(t *testing.T) {
	const trialCount = 100_000
	design := newTestDesign(shape.Fanout{2, 1, 1, 1, 2, 2}, 1)
	tracer := newTracer(design, rand.New(rand.NewPCG(1, 2)))
	relayingCount, droppingCount := 0.0, 0.0
	for range trialCount {
		outcome := tracer.sampleAttempt(&evidence{})
		if outcome.releasedIfRelaying {
			relayingCount++
		}
		if outcome.releasedIfDropping {
			droppingCount++
		}
	}
	checkClose(t, "success when relaying", relayingCount/trialCount, design.ComputeSuccess(false), 0.005)
	checkClose(t, "success when dropping", droppingCount/trialCount, design.ComputeSuccess(true), 0.005)
}

func TestExposureGrowsWithBehaviorAndRetries(t *testing.T) {
	design := newTestDesign(shape.Fanout{2, 1, 1, 1}, 2)
	design.BurstFailureTarget = 0.15 // One attempt per burst, until the adversary drops.
	var experiments []Experiment
	for _, behavior := range ListBehaviors() {
		experiments = append(experiments, Experiment{Behavior: behavior, TrialCount: 100_000})
	}
	experiments = append(experiments, Experiment{Behavior: BehaviorSelective, ForcedBurstCount: 1, TrialCount: 100_000})
	var previous Estimate
	for _, experiment := range experiments {
		estimate := NewChannelSampler(design, experiment).AddBroadcasts(1)
		if estimate.Share-estimate.Margin <= previous.Share+previous.Margin {
			t.Errorf("%+v names %+v; expected more than %+v", experiment, estimate, previous)
		}
		previous = estimate
	}
}

func TestEstimatorBreaksTiesUniformly(t *testing.T) {
	estimator := newEstimator(newTestDesign(shape.Fanout{2, 1}, 1))
	checkClose(t, "probability without evidence", estimator.computeNamedProbability(&evidence{}), 1.0/35_000, 1e-9)
	// The sender ties with a Poisson number of decoys, 2 on average.
	tied := evidence{senderTraceCounts: [4]int{1: 1}, decoys: candidateCounts{1: 2}}
	checkClose(t, "probability with ties", estimator.computeNamedProbability(&tied), (1-math.Exp(-2))/2, 1e-3)
	outranked := evidence{senderTraceCounts: [4]int{2: 1}, decoys: candidateCounts{1: 2}}
	checkClose(t, "probability with stronger decoys", estimator.computeNamedProbability(&outranked), math.Exp(-2), 1e-3)
}

func TestEstimatorMatchesExplicitAssignment(t *testing.T) {
	design := newTestDesign(shape.Fanout{2, 1}, 1)
	design.Network.PeerCount, design.Parameters.BatchSize = 300, 12
	estimator := newEstimator(design)
	observed := evidence{senderTraceCounts: [4]int{1: 1, 2: 1}, decoys: candidateCounts{1: 4, 2: 60, 3: 400}}

	const trialCount = 10_000
	random := rand.New(rand.NewPCG(1, 2))
	scores := make([]int, int(math.Round(estimator.suspectCount))) // The sender has index 0.
	namedCount := 0.0
	for range trialCount {
		clear(scores)
		for crossingCount, score := range estimator.traceScores {
			scores[0] += score * observed.senderTraceCounts[crossingCount]
			for arrival := random.ExpFloat64(); arrival < observed.decoys[crossingCount]; arrival += random.ExpFloat64() {
				scores[random.IntN(len(scores))] += score
			}
		}
		if topScore := slices.Max(scores); scores[0] == topScore {
			namedCount += 1 / float64(len(slices.DeleteFunc(slices.Clone(scores), func(score int) bool { return score < topScore })))
		}
	}
	checkClose(t, "named probability", estimator.computeNamedProbability(&observed), namedCount/trialCount, 0.015)
}
