// Package model predicts delivery, exposure, latency and bandwidth of relay
// trees without running node code, and searches for the best parameters.
//
// Analyze implements the formulas of Alexander Mozeika, "Communication on
// Trees" (Logos LIP 187). The rest extends them to Treecast's rounds, batches
// and bursts, and takes exposure from package leak. docs/model.md describes the assumptions.
package model

import (
	"fmt"
	"math"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// Analysis holds the probabilities for one attempt whose relays are drawn with
// replacement and are faulty and adversarial independently.
type Analysis struct {
	Fanout     shape.Fanout `json:"fanout"`
	Faulty     float64      `json:"faulty"`
	Adversary  float64      `json:"adversary"`
	RelayCount int          `json:"relay_count"`
	// BroadcastFailure is the probability that every path has a faulty relay.
	BroadcastFailure float64 `json:"broadcast_failure"`
	// AnonymityFailure is the probability that a working path is all adversarial.
	AnonymityFailure float64 `json:"anonymity_failure"`
	// AdversarialBroadcastFailure is the probability that some path works and
	// every working path has an adversarial relay.
	AdversarialBroadcastFailure float64 `json:"adversarial_broadcast_failure"`
	// DroppingFailure is the sum of both broadcast failures: the probability that
	// the attempt fails when the adversary drops everything.
	DroppingFailure float64 `json:"dropping_failure"`
	// SharedCiphertextFailure is the probability that every layer under one root
	// copy has a working adversarial relay. It replaces AnonymityFailure when a
	// layer's relays share a ciphertext. It is exact without faults, and otherwise
	// an upper bound, because it also counts relays below a faulty parent.
	SharedCiphertextFailure float64 `json:"shared_ciphertext_failure"`
	Thresholds

	parameters roster.Parameters
}

// Thresholds are shares of faulty relays.
type Thresholds struct {
	// CompleteThreshold is (b-1)/b for the root's fan-out b. Beyond it, a complete b-ary tree fails as it gets deeper.
	CompleteThreshold float64 `json:"complete_threshold"`
	// At HalfThreshold, half of the attempts of this tree fail.
	HalfThreshold float64 `json:"half_threshold"`
}

func computeThresholds(parameters roster.Parameters) Thresholds {
	const stepCount = 10_000
	failingStep := searchFirst(0, stepCount, func(step int) bool { return parameters.ComputeTreeSuccess(1-float64(step)/stepCount) <= 0.5 })
	return Thresholds{1 - 1/float64(parameters.Fanout[0]), float64(failingStep) / stepCount}
}

// Analyze evaluates the published model and its shared-ciphertext correction.
func Analyze(fanout shape.Fanout, faultyShare, adversaryShare float64) (Analysis, error) {
	return AnalyzeTree(roster.Parameters{Fanout: fanout}, faultyShare, adversaryShare)
}

// AnalyzeTree is Analyze for a tree that may merge. If it does, parameters must be valid.
func AnalyzeTree(parameters roster.Parameters, faultyShare, adversaryShare float64) (Analysis, error) {
	fanout := parameters.Fanout
	if err := fanout.Validate(); err != nil {
		return Analysis{}, err
	}
	if err := checkLimits(limit{"faulty", faultyShare, 0, 1}, limit{"adversary", adversaryShare, 0, 1}); err != nil {
		return Analysis{}, err
	}
	workingShare := 1 - faultyShare
	anyPath := parameters.ComputeTreeSuccess(workingShare)
	honestPath := parameters.ComputeTreeSuccess(workingShare * (1 - adversaryShare))
	analysis := Analysis{
		Fanout:                      fanout,
		Faulty:                      faultyShare,
		Adversary:                   adversaryShare,
		RelayCount:                  fanout.RelayCount(),
		BroadcastFailure:            1 - anyPath,
		AnonymityFailure:            parameters.ComputeTreeSuccess(workingShare * adversaryShare),
		AdversarialBroadcastFailure: anyPath - honestPath,
		DroppingFailure:             1 - honestPath,
		SharedCiphertextFailure:     computeSharedCiphertextFailure(fanout, workingShare*adversaryShare),
		Thresholds:                  computeThresholds(parameters),
		parameters:                  parameters,
	}
	if mergeLayer := int(parameters.MergeLayer); mergeLayer != 0 {
		stems := parameters
		stems.Fanout, analysis.SharedCiphertextFailure = fanout[:mergeLayer], 1
		analysis.RelayCount = roster.DecoyLayer*fanout[0] + (mergeLayer-1-roster.DecoyLayer)*parameters.GetMaxCopyCount() + roster.PairSize
		for layer := mergeLayer + 1; layer <= fanout.LayerCount(); layer++ {
			analysis.RelayCount += parameters.CountRelays(layer)
			analysis.SharedCiphertextFailure *= computeAtLeastOne(workingShare*adversaryShare, parameters.CountRelays(layer))
		}
		analysis.SharedCiphertextFailure *= stems.ComputeTreeSuccess(workingShare * adversaryShare)
	}
	return analysis, nil
}

func computeSharedCiphertextFailure(fanout shape.Fanout, adversaryShare float64) float64 {
	perCopy := 1.0
	for layer := 1; layer <= fanout.LayerCount(); layer++ {
		perCopy *= computeAtLeastOne(adversaryShare, getCopyWidth(fanout, layer))
	}
	return computeAtLeastOne(perCopy, fanout[0])
}

// getCopyWidth returns the number of relays in layer under one root copy.
func getCopyWidth(fanout shape.Fanout, layer int) int { return fanout.Width(layer) / fanout[0] }

// computeAtLeastOne returns the probability that at least one of count
// independent events occurs.
func computeAtLeastOne(probability float64, count int) float64 {
	return 1 - math.Pow(1-probability, float64(count))
}

// limit is the inclusive range of one named input.
type limit struct {
	name            string
	value, min, max float64
}

func checkLimits(limits ...limit) error {
	for _, limit := range limits {
		if !(limit.value >= limit.min && limit.value <= limit.max) { // Also rejects NaN.
			return fmt.Errorf("%s is %.10g; expected %.10g to %.10g", limit.name, limit.value, limit.min, limit.max)
		}
	}
	return nil
}
