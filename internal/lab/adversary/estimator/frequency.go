package estimator

import (
	"math"
	"slices"
)

// Senders are uneven, so of two equally likely suspects the more frequent one is the likelier
// sender. Each peer's share of the channels is inferred from the evidence of all of them: a few
// named channels show it, and so do many broadcasts that each say little.
const (
	// foldCount is the number of parts into which the channels are divided. A channel's prior
	// comes from the other parts, so that its own evidence does not count twice.
	foldCount = 16
	// The hypotheses for a share descend from maxSenderShare by the factor shareStep.
	maxSenderShare = 0.4
	shareStep      = 2.5
	// maxProduct keeps a product of likelihood ratios far from overflow and underflow.
	maxProduct = 1e200
)

// shareEvidence holds a log-likelihood ratio for each peer and each hypothesis for its share.
type shareEvidence [][]float64

// listShareHypotheses ends below the share of a uniform sender.
func (view *network) listShareHypotheses() (shares []float64) {
	for share := maxSenderShare; share*shareStep*float64(len(view.suspects)) > 1; share /= shareStep {
		shares = append(shares, share)
	}
	return append(shares, maxSenderShare/math.Pow(shareStep, float64(len(shares))))
}

// weighShares returns the evidence of the channels of one fold.
func (a *analysis) weighShares(channels [][]broadcast, fold int, shares []float64) shareEvidence {
	evidence, products := make(shareEvidence, a.peerCount), make([][]float64, a.peerCount)
	for _, peer := range a.suspects {
		evidence[peer], products[peer] = make([]float64, len(shares)), slices.Repeat([]float64{1}, len(shares))
	}
	total, ratios := make(scores, a.peerCount), make([]float64, a.peerCount)
	for index := fold; index < len(channels); index += foldCount {
		clear(total)
		for offset := range channels[index] {
			for _, kind := range countingEvidence {
				evidenceSources[kind](a, total, &channels[index][offset])
			}
		}
		topScore, mean := total[a.rankSuspects(total, 0)[0]], 0.0
		for _, peer := range a.suspects {
			ratios[peer] = math.Exp(float64(total[peer] - topScore))
			mean += ratios[peer] / float64(len(a.suspects))
		}
		for _, peer := range a.suspects {
			for hypothesis, share := range shares {
				product := &products[peer][hypothesis]
				*product *= 1 - share + share*ratios[peer]/mean
				if *product > maxProduct || *product < 1/maxProduct {
					evidence[peer][hypothesis] += math.Log(*product)
					*product = 1
				}
			}
		}
	}
	for _, peer := range a.suspects {
		for hypothesis, product := range products[peer] {
			evidence[peer][hypothesis] += math.Log(product)
		}
	}
	return evidence
}

// learnPriors returns, by fold, the log of each peer's expected share. A priori, the number of
// peers with at least some share is inversely proportional to it, as under Zipf's law.
func (a *analysis) learnPriors(channels [][]broadcast) (priors [foldCount]scores) {
	var evidence [foldCount]shareEvidence
	shares := a.listShareHypotheses()
	runParallel(foldCount, func(fold int) { evidence[fold] = a.weighShares(channels, fold, shares) })
	runParallel(foldCount, func(fold int) {
		priors[fold] = make(scores, a.peerCount)
		logWeights := make([]float64, len(shares))
		for _, peer := range a.suspects {
			for hypothesis, share := range shares {
				logWeights[hypothesis] = -math.Log(share)
				for other := range evidence {
					if other != fold {
						logWeights[hypothesis] += evidence[other][peer][hypothesis]
					}
				}
			}
			priors[fold][peer] = float32(math.Log(computeWeightedMean(shares, logWeights)))
		}
	})
	return priors
}

func computeWeightedMean(values, logWeights []float64) float64 {
	top, sum, weightSum := slices.Max(logWeights), 0.0, 0.0
	for index, value := range values {
		weight := math.Exp(logWeights[index] - top)
		sum += weight * value
		weightSum += weight
	}
	return sum / weightSum
}
