package model

import (
	"math"
	"slices"
)

// evidence is what the adversary has collected about one broadcast or channel.
type evidence struct {
	// senderTraceCounts counts the traces that reach the true sender, indexed by
	// the number of honest relays that they cross.
	senderTraceCounts [maxCrossingCount + 1]int
	// decoys are the expected numbers of traces that reach other senders.
	decoys candidateCounts
}

// scoreUnitsPerNat is the resolution of the integer log-likelihood scores.
const scoreUnitsPerNat = 10

// estimator names the peer with the highest sum of log-likelihood ratios, and
// breaks ties uniformly.
type estimator struct {
	suspectCount float64
	traceScores  [maxCrossingCount + 1]int
	distribution []float64 // Reused buffer.
}

func newEstimator(design Design) *estimator {
	estimator := &estimator{suspectCount: float64(design.Network.PeerCount) * design.Network.getHonestShare()}
	mixSize := max(1, design.computeMixSize(1))
	for crossingCount := range estimator.traceScores {
		likelihoodRatio := 1 + estimator.suspectCount/math.Pow(mixSize, float64(crossingCount))
		// Rounding a weak score up would let its many decoys outweigh strong traces.
		estimator.traceScores[crossingCount] = int(scoreUnitsPerNat * math.Log(likelihoodRatio))
	}
	return estimator
}

// computeNamedProbability returns the probability that the estimator names the
// true sender, over all assignments of the decoy traces to the other peers.
func (estimator *estimator) computeNamedProbability(evidence *evidence) float64 {
	if evidence.senderTraceCounts[0] > 0 {
		return 1 // A trace without a crossing is proof.
	}
	senderScore, decoyRate := 0, 0.0
	for crossingCount, score := range estimator.traceScores {
		senderScore += score * evidence.senderTraceCounts[crossingCount]
		if score > 0 {
			decoyRate += evidence.decoys[crossingCount] / estimator.suspectCount
		}
	}
	// Another peer's score is compound Poisson; this is Panjer's recursion.
	distribution := slices.Grow(estimator.distribution[:0], senderScore+1)[:senderScore+1]
	estimator.distribution = distribution
	distribution[0] = math.Exp(-decoyRate)
	higherShare := 1 - distribution[0]
	for total := 1; total <= senderScore; total++ {
		sum := 0.0
		for crossingCount, score := range estimator.traceScores {
			if score > 0 && score <= total {
				sum += float64(score) * evidence.decoys[crossingCount] * distribution[total-score]
			}
		}
		distribution[total] = sum / (float64(total) * estimator.suspectCount)
		higherShare -= distribution[total]
	}
	probability := math.Exp(-estimator.suspectCount * max(0, higherShare))
	if tieCount := estimator.suspectCount * distribution[senderScore]; tieCount > 0 {
		probability *= -math.Expm1(-tieCount) / tieCount
	}
	return probability
}
