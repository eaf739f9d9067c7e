package model

import "math"

// evidence is what the adversary has collected about one broadcast or channel.
type evidence struct {
	// senderTraceCounts counts the traces that reach the true sender, indexed by
	// the number of honest relays that they cross.
	senderTraceCounts [maxCrossingCount + 1]int
	// decoys are the expected numbers of traces that reach a uniformly random sender.
	decoys candidateCounts
}

// scoreUnitsPerNat is the resolution of the integer log-likelihood scores.
const scoreUnitsPerNat = 10

// maxDecoyRate is the number of decoy traces per peer above which the estimator
// ignores a kind of trace. It keeps the Poisson probabilities from underflowing.
const maxDecoyRate = 100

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
		estimator.traceScores[crossingCount] = int(scoreUnitsPerNat * math.Log(likelihoodRatio))
	}
	return estimator
}

// computeNamedProbability returns the probability that the estimator names the
// true sender, over all uniform assignments of the decoy traces to peers. The
// sender receives decoy traces like any other peer.
func (estimator *estimator) computeNamedProbability(evidence *evidence) float64 {
	if evidence.senderTraceCounts[0] > 0 {
		return 1 // A trace without a crossing is proof.
	}
	traceScore := 0
	var decoyRates candidateCounts // Per peer.
	for crossingCount, score := range estimator.traceScores {
		if rate := evidence.decoys[crossingCount] / estimator.suspectCount; score > 0 && rate <= maxDecoyRate {
			traceScore += score * evidence.senderTraceCounts[crossingCount]
			decoyRates[crossingCount] = rate
		}
	}
	if traceScore == 0 {
		return 1 / estimator.suspectCount
	}
	distribution := estimator.computeDecoyScores(decoyRates, traceScore)
	probability, higherShare := 0.0, 1.0
	for total, equalShare := range distribution {
		higherShare -= equalShare
		if total < traceScore || distribution[total-traceScore] == 0 {
			continue
		}
		isTopScore := math.Exp(-estimator.suspectCount * max(0, higherShare))
		if tieCount := estimator.suspectCount * equalShare; tieCount > 0 {
			isTopScore *= -math.Expm1(-tieCount) / tieCount
		}
		probability += distribution[total-traceScore] * isTopScore
	}
	return probability
}

// computeDecoyScores returns the distribution of the score that decoy traces
// give one peer, up to extraCount entries past its 99.99th percentile. It is
// compound Poisson, computed by Panjer's recursion.
func (estimator *estimator) computeDecoyScores(rates candidateCounts, extraCount int) []float64 {
	totalRate := 0.0
	for _, rate := range rates {
		totalRate += rate
	}
	distribution := append(estimator.distribution[:0], math.Exp(-totalRate))
	for cumulative := distribution[0]; extraCount > 0; {
		if cumulative >= 0.9999 {
			extraCount--
		}
		total, sum := len(distribution), 0.0
		for crossingCount, score := range estimator.traceScores {
			if score > 0 && score <= total {
				sum += float64(score) * rates[crossingCount] * distribution[total-score]
			}
		}
		distribution = append(distribution, sum/float64(total))
		cumulative += distribution[total]
	}
	estimator.distribution = distribution
	return distribution
}
