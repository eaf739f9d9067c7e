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
	// uniformShare of the first estimate of the shares is spread evenly over the peers.
	uniformShare = 0.1
	// minLearnedProbability is the weakest trace from which shares are learned.
	minLearnedProbability = 0.03
	// minOtherLikelihood bounds the likelihood ratio of one channel.
	minOtherLikelihood = 1e-9
)

// learningEvidence leaves out weak traces. A tree that colluders follow or
// do not drop carries at most one of the many broadcasts of its time, but would count for each.
var learningEvidence = []evidenceKind{evidenceStrongTraces, evidenceCopyCounts, evidenceUptime, evidenceRetryDeadline}

// addStrongTraces is addAllAttempts for the traces of at least minLearnedProbability.
func (a *analysis) addStrongTraces(total scores, sent *broadcast) {
	for _, traced := range sent.attempts {
		traced.joint.addTo(total, float32(math.Log1p(a.treeCount*minLearnedProbability)))
		for index, found := range traced.byCrossing {
			if found.probability >= minLearnedProbability {
				a.addSuspects(total, traced.byCrossing[index:index+1])
			}
		}
	}
}

// shareEvidence holds a log-likelihood ratio for each peer and each hypothesis for its share.
type shareEvidence [][]float64

// listShareHypotheses ends below the share of a uniform sender.
func (view *network) listShareHypotheses() (shares []float64) {
	for share := maxSenderShare; share*shareStep*float64(len(view.suspects)) > 1; share /= shareStep {
		shares = append(shares, share)
	}
	return append(shares, maxSenderShare/math.Pow(shareStep, float64(len(shares))))
}

// visitLikelihoods calls visit with each peer's likelihood, at most 1, of having sent each channel of one fold.
func (a *analysis) visitLikelihoods(channels [][]broadcast, fold int, visit func(likelihoods []float64)) {
	total, likelihoods := make(scores, a.peerCount), make([]float64, a.peerCount)
	for index := fold; index < len(channels); index += foldCount {
		clear(total)
		for offset := range channels[index] {
			for _, kind := range learningEvidence {
				evidenceSources[kind](a, total, &channels[index][offset])
			}
		}
		topScore := total[a.rankSuspects(total, 0)[0]]
		for _, peer := range a.suspects {
			likelihoods[peer] = math.Exp(float64(total[peer] - topScore))
		}
		visit(likelihoods)
	}
}

// estimateShares returns each peer's mean posterior under a uniform prior. A hypothesis for one peer is
// tested against these shares of the others. Against equal ones, every peer that is often online would seem frequent.
func (a *analysis) estimateShares(channels [][]broadcast) []float64 {
	var posteriorSums [foldCount][]float64
	runParallel(foldCount, func(fold int) {
		posteriorSums[fold] = make([]float64, a.peerCount)
		a.visitLikelihoods(channels, fold, func(likelihoods []float64) {
			sum := 0.0
			for _, likelihood := range likelihoods {
				sum += likelihood
			}
			for peer, likelihood := range likelihoods {
				posteriorSums[fold][peer] += likelihood / sum
			}
		})
	})
	shares := make([]float64, a.peerCount)
	for _, peer := range a.suspects {
		shares[peer] = uniformShare / float64(len(a.suspects))
		for _, sums := range posteriorSums {
			shares[peer] += (1 - uniformShare) * sums[peer] / float64(max(len(channels), 1))
		}
	}
	return shares
}

// weighShares returns the evidence of the channels of one fold.
func (a *analysis) weighShares(channels [][]broadcast, fold int, shares, estimates []float64) shareEvidence {
	evidence, products := make(shareEvidence, a.peerCount), make([][]float64, a.peerCount)
	for _, peer := range a.suspects {
		evidence[peer], products[peer] = make([]float64, len(shares)), slices.Repeat([]float64{1}, len(shares))
	}
	a.visitLikelihoods(channels, fold, func(likelihoods []float64) {
		mean := 0.0
		for peer, likelihood := range likelihoods {
			mean += estimates[peer] * likelihood
		}
		for _, peer := range a.suspects {
			otherMean := max(mean-estimates[peer]*likelihoods[peer], minOtherLikelihood) / (1 - estimates[peer])
			ratio := likelihoods[peer] / otherMean
			for hypothesis, share := range shares {
				product := &products[peer][hypothesis]
				*product *= 1 - share + share*ratio
				if *product > maxProduct || *product < 1/maxProduct {
					evidence[peer][hypothesis] += math.Log(*product)
					*product = 1
				}
			}
		}
	})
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
	shares, estimates := a.listShareHypotheses(), a.estimateShares(channels)
	runParallel(foldCount, func(fold int) { evidence[fold] = a.weighShares(channels, fold, shares, estimates) })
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
