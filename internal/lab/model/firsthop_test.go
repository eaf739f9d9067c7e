package model

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/format/roster"
)

// The explicit suspects follow the colluders' steps, and share no formula with the model.
func TestSparingModelMatchesExplicitSuspects(t *testing.T) {
	const suspectCount, cellCount, windowCount, trialCount, colluderShare, naturalFailure = 200, 10, 12, 3000, 0.22, 0.02
	getFailure := func(dropCount int) float64 { return naturalFailure + (1-naturalFailure)*float64(dropCount)/cellCount }
	for _, policy := range []FirstHopPolicy{{SelectionCellCount: 3}, {LeadingShare: 0.5, LeadingCellCount: 6}} {
		random := rand.New(rand.NewPCG(1, 2))
		sampleDrops := func(selectionCellCount int) (dropCount int) {
			for index := range cellCount {
				if (index < selectionCellCount || dropCount > 0) && random.Float64() < colluderShare {
					dropCount++
				}
			}
			return dropCount
		}
		drops := policy.computeDrops(cellCount, colluderShare)
		outcomes := source{[]observation{
			drops.newObservation(0, getFailure), drops.newObservation(0, func(dropCount int) float64 { return 1 - getFailure(dropCount) }),
		}, 1}
		var computed, sampled mean
		for range trialCount {
			scores, suspects := newScoreDistribution(1), make([]explicitSuspect, suspectCount)
			for index := range suspects {
				suspects[index] = explicitSuspect{isSender: index == 0, posterior: (1 + 1e-6*random.Float64()) / suspectCount}
			}
			for range windowCount {
				scores.addAttempt(policy.LeadingShare, outcomes.drawObservations(random))
				attackSuspects(suspects, policy, random, func(count int) float64 { return getFailure(sampleDrops(count)) })
			}
			computed.add(scores.computeNamedProbability(suspectCount))
			sampled.add(map[bool]float64{true: 1}[slices.MinFunc(suspects, compareSuspects).isSender])
		}
		expected := sampled.getEstimate()
		checkClose(t, fmt.Sprintf("named share under %+v", policy), computed.getEstimate().Share, expected.Share, 2*expected.Margin)
	}
}

type explicitSuspect struct {
	isSender           bool
	posterior, failure float64
}

func compareSuspects(a, b explicitSuspect) int { return cmp.Compare(b.posterior, a.posterior) }

// attackSuspects samples one window, and updates the posteriors.
func attackSuspects(suspects []explicitSuspect, policy FirstHopPolicy, random *rand.Rand, sampleFailure func(selectionCellCount int) float64) {
	slices.SortFunc(suspects, compareSuspects)
	higherShare, hasFailed, total := 0.0, false, 0.0
	for index := range suspects {
		suspect, selectionCellCount := &suspects[index], policy.SelectionCellCount
		if higherShare < policy.LeadingShare {
			selectionCellCount = policy.LeadingCellCount
		}
		suspect.failure, higherShare = sampleFailure(selectionCellCount), higherShare+suspect.posterior
		hasFailed = hasFailed || suspect.isSender && random.Float64() < suspect.failure
	}
	for index, suspect := range suspects {
		if !hasFailed {
			suspect.failure = 1 - suspect.failure
		}
		suspects[index].posterior *= suspect.failure
		total += suspects[index].posterior
	}
	for index := range suspects {
		suspects[index].posterior /= total
	}
}

func TestSparingAndAdaptingEachNameMoreSendersOfTooLongAChannel(t *testing.T) {
	const length = 22
	design := newPromisedDesign(roster.NewDefaultParameters(50_000), 50_000)
	dropsEverything := findStrongestModel(design, FirstHopPolicy{SelectionCellCount: design.countWindowCells(1)})
	var previous Estimate
	for _, attack := range []DropModel{dropsEverything, NewDropModel(design), newAdaptiveModel(design)} {
		estimate := attack.SampleNamedShare(length, true, 2000, 1)
		if t.Logf("%+v names %.4f", attack.Policy, estimate); estimate.Share-estimate.Margin <= previous.Share+previous.Margin {
			t.Errorf("expected significantly more than %.4f", previous)
		}
		previous = estimate
	}
	if previous.Share+previous.Margin <= roster.MaxNamedShare {
		t.Error("expected the adaptive attack to break the promise")
	}
}

func TestDefaultsKeepThePromiseByTheUpperEndOfTheInterval(t *testing.T) {
	for _, peerCount := range []int{1000, 2000, 10_000, 50_000} {
		t.Run(fmt.Sprint(peerCount, " peers"), func(t *testing.T) {
			t.Parallel()
			design := newPromisedDesign(roster.NewDefaultParameters(peerCount), peerCount)
			for name, estimate := range map[string]Estimate{
				"full channels": NewChannelModel(design, 200_000, 1).EstimateNamedShare(int(design.Parameters.MaxChannelLength)),
				"retried tips":  estimateExposure(design, false),
			} {
				if t.Logf("%s: %.4f", name, estimate); estimate.Share+estimate.Margin > roster.MaxNamedShare {
					t.Errorf("expected at most %v of the %s", roster.MaxNamedShare, name)
				}
			}
		})
	}
}

// The model also lets gossip show the first tree, so it is somewhat higher.
func TestPatternFormulaMatchesTheModel(t *testing.T) {
	for _, peerCount := range []int{1000, 50_000} {
		design := newPromisedDesign(roster.NewDefaultParameters(peerCount), peerCount)
		for _, treeCount := range []int{6, 12, 24} {
			expected := estimatePatternShare(design, treeCount, 1).Share
			checkClose(t, fmt.Sprintf("share for %d trees among %d peers", treeCount, peerCount),
				design.Parameters.EstimatePatternShare(treeCount, peerCount, peerCount), 0.85*expected, 0.15*expected)
		}
	}
}
