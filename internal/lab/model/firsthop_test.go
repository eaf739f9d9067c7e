package model

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/format/roster"
)

// The explicit suspects follow the colluders' steps, and share no formula with the model.
func TestSparingModelMatchesExplicitSuspects(t *testing.T) {
	const suspectCount, cellCount, windowCount, trialCount, colluderShare, naturalFailure = 200, 10, 12, 3000, 0.22, 0.02
	getFailure := func(dropCount int) float64 { return naturalFailure + (1-naturalFailure)*float64(dropCount)/cellCount }
	adaptive := FirstHopPolicy{LeadingShare: 0.5, LeadingCellCount: 6}
	for _, test := range []struct {
		policy FirstHopPolicy
		// Several observations of one attempt need the importance weight.
		observationCount int
	}{{FirstHopPolicy{SelectionCellCount: 3}, 1}, {adaptive, 1}, {adaptive, 2}} {
		policy, random := test.policy, rand.New(rand.NewPCG(1, 2))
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
		}, test.observationCount}
		var computed, sampled mean
		for range trialCount {
			scores, suspects := newScoreDistribution(1), make([]explicitSuspect, suspectCount)
			for index := range suspects {
				suspects[index] = explicitSuspect{isSender: index == 0, posterior: (1 + 1e-6*random.Float64()) / suspectCount}
			}
			for range windowCount {
				scores.addAttempt(policy.LeadingShare, outcomes.drawObservations(random))
				attackSuspects(suspects, policy, test.observationCount, random, func(count int) float64 { return getFailure(sampleDrops(count)) })
			}
			computed.add(scores.computeNamedProbability(suspectCount))
			sampled.add(map[bool]float64{true: 1}[slices.MinFunc(suspects, compareSuspects).isSender])
		}
		expected := sampled.getEstimate()
		t.Logf("%+v: computed %.4f, sampled %.4f", test, computed.getEstimate(), expected)
		checkClose(t, fmt.Sprintf("named share under %+v", test), computed.getEstimate().Share, expected.Share, 2*expected.Margin)
	}
}

type explicitSuspect struct {
	isSender           bool
	selectionCellCount int
	posterior, failure float64
}

func compareSuspects(a, b explicitSuspect) int { return cmp.Compare(b.posterior, a.posterior) }

// attackSuspects chooses each suspect's selection once for observationCount observations.
func attackSuspects(suspects []explicitSuspect, policy FirstHopPolicy, observationCount int, random *rand.Rand, sampleFailure func(selectionCellCount int) float64) {
	slices.SortFunc(suspects, compareSuspects)
	higherShare := 0.0
	for index := range suspects {
		suspect := &suspects[index]
		if suspect.selectionCellCount = policy.SelectionCellCount; higherShare < policy.LeadingShare {
			suspect.selectionCellCount = policy.LeadingCellCount
		}
		higherShare += suspect.posterior
	}
	for range observationCount {
		observeSuspects(suspects, random, sampleFailure)
	}
}

// observeSuspects samples one window, and updates the posteriors.
func observeSuspects(suspects []explicitSuspect, random *rand.Rand, sampleFailure func(selectionCellCount int) float64) {
	hasFailed, total := false, 0.0
	for index := range suspects {
		suspect := &suspects[index]
		suspect.failure = sampleFailure(suspect.selectionCellCount)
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

func TestSparingNamesMoreSendersThanDroppingEverything(t *testing.T) {
	design := newPromisedDesign(roster.NewDefaultParameters(1000), 1000)
	design.Parameters.WindowSkipPercent = 0
	dropsEverything := findStrongestModel(design, laterPolicies, FirstHopPolicy{SelectionCellCount: design.countWindowCells(1)})
	plain, sparing := dropsEverything.SampleNamedShare(20, 1, 2000, 1), NewDropModel(design).SampleNamedShare(20, 1, 2000, 1)
	if sparing.Share-sparing.Margin <= max(plain.Share+plain.Margin, roster.MaxNamedShare) {
		t.Errorf("sparing names %.4f; expected more than %.4f, and than the promise", sparing, plain)
	}
}

// A total that drifts from 1 was once taken for a gain of the adaptive policy.
func TestPosteriorSumsToOneUnderEveryPolicy(t *testing.T) {
	for _, attack := range listDropModels(newPromisedDesign(roster.NewDefaultParameters(1000), 1000)) {
		scores, random, total := newScoreDistribution(1), rand.New(rand.NewPCG(1, 2)), 0.0
		for range 45 {
			attack.sampleBroadcast(scores, random)
		}
		for index, share := range scores.shares {
			total += share * likelihoodRatios[index]
		}
		checkClose(t, fmt.Sprintf("posterior under %+v", attack.Policy), total, 1, 1e-3)
	}
}

// The lengths are those that a node's account pays for, by the pace and by the share of relays that a corrupt monitor leaves out.
func TestChannelBudgetKeepsThePromiseAtEveryPaceAndOverSmallPools(t *testing.T) {
	for _, peerCount := range []int{1000, 50_000} {
		for leftOutShare, level := range map[float64]availability.AuditLevel{0: 0, 0.1: 0, 0.2: 0, 0.35: 0, 0.17: 1, 0.25: 1, 0.33: 2, 0.355: 3, 0.42: 3} {
			t.Run(fmt.Sprint(peerCount, " peers without ", leftOutShare, " at audit level ", level), func(t *testing.T) {
				t.Parallel()
				design := newPromisedDesign(roster.NewDefaultParameters(peerCount), peerCount)
				design.Network.OfflineShare, design.Network.ExcludedShare = leftOutShare, 1
				design.Network.AdversaryShare *= 1 - float64(level)*availability.AuditLevelShare
				budget, channels := design.Parameters.NewChannelBudget(peerCount, 1), NewChannelModel(design, 40_000, 1)
				cost, refined := budget.GetCost(level.Credit(1-leftOutShare)), NewChannelModel(design, 400_000, 2)
				for _, attack := range channels.attacks {
					for _, uptimeBits := range []float64{0, roster.SlowUptimeBits / 3, roster.SlowUptimeBits, 3 * roster.SlowUptimeBits} {
						bits := cost.FirstBits + (attack.ComputeMeanAttemptCount()-1)*cost.RetryBits + uptimeBits
						length := min(1+int((budget.Bits-roster.SlowUptimeBits-cost.FirstBits)/bits), int(budget.MaxLength))
						onlineShare := math.Exp2(-roster.SlowUptimeBits - float64(length-1)*uptimeBits)
						onlineShare *= (1 - roster.ColluderShare) / (1 - design.Network.AdversaryShare) // The absent colluders are no suspects.
						named := combineEstimates(attack.SampleNamedShare(length, onlineShare, 300, 1), channels.estimateTraces(attack, length))
						if named.Share+named.Margin > roster.MaxNamedShare { // A larger, independent sample decides.
							named = combineEstimates(attack.SampleNamedShare(length, onlineShare, 3000, 2), refined.estimateTraces(attack, length))
						}
						if t.Logf("%.2f bits of uptime: %d broadcasts, %.4f", uptimeBits, length, named); named.Share+named.Margin > roster.MaxNamedShare {
							t.Errorf("%+v breaks the promise", attack.Policy)
						}
					}
				}
			})
		}
	}
}

func TestDefaultsKeepThePromiseByTheUpperEndOfTheInterval(t *testing.T) {
	for _, peerCount := range []int{1000, 2000, 10_000, 50_000} {
		t.Run(fmt.Sprint(peerCount, " peers"), func(t *testing.T) {
			t.Parallel()
			design := newPromisedDesign(roster.NewDefaultParameters(peerCount), peerCount)
			budget, channels := design.Parameters.NewChannelBudget(peerCount, 1), NewChannelModel(design, 200_000, 1)
			for name, estimate := range map[string]Estimate{
				"conversations": channels.EstimateNamedShare(int(budget.MaxLength), roster.ConversationShare),
				"slow channels": channels.EstimateSlowShare(int(budget.GetSlowLength())),
				"retried tips":  estimateExposure(design, false),
			} {
				if t.Logf("%s: %.4f", name, estimate); estimate.Share+estimate.Margin > roster.MaxNamedShare {
					t.Errorf("expected at most %v of the %s", roster.MaxNamedShare, name)
				}
			}
		})
	}
}

func TestDeeperDefaultsKeepThePromiseWithFewRelays(t *testing.T) {
	for _, counts := range [][2]int{{1000, 840}, {1000, 750}, {1000, 600}, {50_000, 37_500}, {50_000, 30_000}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			t.Parallel()
			parameters, _ := roster.NewParameters(counts[0], counts[1], func(*roster.Parameters) error { return nil })
			design := newPromisedDesign(parameters, counts[0])
			design.Network.NatShare = (1 - float64(counts[1])/float64(counts[0])) / (1 - design.Network.AdversaryShare)
			named := NewChannelModel(design, 200_000, 1).EstimateNamedShare(int(parameters.MaxChannelLength), roster.ConversationShare)
			if t.Logf("%d broadcasts: %.4f", parameters.MaxChannelLength, named); named.Share+named.Margin > roster.MaxNamedShare {
				t.Error("expected at most the promised share")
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
