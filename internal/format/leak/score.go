package leak

import "math"

// A suspect's score is its log-likelihood ratio, on a grid of scoreStep nats. A score beyond the grid stays at its end.
const (
	scoreStep      = 0.1
	zeroScoreIndex = 60
	scoreCount     = 256
	// minProbability is the probability of a score below which a convolution ignores it.
	minProbability = 1e-10
)

// scores is the distribution of the sender's score. An innocent suspect has each score exp(-score) times as often.
type scores [scoreCount]float64

// addRatio splits probability between two steps, so that an innocent suspect's total probability is unchanged.
func (distribution *scores) addRatio(probability, ratio float64) {
	if probability <= 0 || ratio <= 0 {
		return
	}
	position := min(max(math.Log(ratio)/scoreStep+zeroScoreIndex, 0), scoreCount-2)
	index := int(position)
	upperShare := math.Expm1((float64(index)-position)*scoreStep) / math.Expm1(-scoreStep)
	distribution[index] += probability * (1 - upperShare)
	distribution[index+1] += probability * upperShare
}

// convolve returns the distribution of the sum of two independent scores.
func (distribution *scores) convolve(other *scores) *scores {
	var sums [2 * scoreCount]float64
	for shift, probability := range other {
		if probability < minProbability {
			continue
		}
		shifted := (*scores)(sums[shift:])
		for index := range distribution {
			shifted[index] += distribution[index] * probability
		}
	}
	result := scores(sums[zeroScoreIndex:])
	for _, probability := range sums[:zeroScoreIndex] {
		result[0] += probability
	}
	for _, probability := range sums[zeroScoreIndex+scoreCount:] {
		result[scoreCount-1] += probability
	}
	return &result
}

// computeNamedShare returns the probability that the sender has the highest score among suspectCount independent suspects.
func (distribution *scores) computeNamedShare(suspectCount float64) (namedShare float64) {
	higherCount := 0.0
	for index := scoreCount - 1; index >= 0 && higherCount < 20; index-- {
		tieCount := suspectCount * distribution[index] * math.Exp(float64(zeroScoreIndex-index)*scoreStep)
		if tieCount > 0 {
			namedShare += distribution[index] * math.Exp(-higherCount) * -math.Expm1(-tieCount) / tieCount
		}
		higherCount += tieCount
	}
	return namedShare
}
