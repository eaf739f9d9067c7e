package model

import "math"

// suspectClass holds the suspects whose drops explain an observation equally well.
type suspectClass struct{ share, likelihoodRatio float64 }

// observation is one outcome of an attempt.
type observation struct {
	probability float64
	// retryShare is the probability that another attempt follows.
	retryShare float64
	// classes leave out the suspects that the observation rules out.
	classes []suspectClass
}

// newObservation takes the likelihood by a suspect's dropped cells among cellCount, for the
// eligibleShare of the suspects that the observation does not rule out.
func newObservation(cellCount int, dropShare, eligibleShare float64, getLikelihood func(int) float64) observation {
	var seen observation
	for dropCount := range cellCount + 1 {
		share := eligibleShare * computeBinomial(cellCount, dropCount, dropShare)
		if likelihood := getLikelihood(dropCount); likelihood > 0 && share > 1e-9 {
			seen.classes = append(seen.classes, suspectClass{share, likelihood})
			seen.probability += share * likelihood
		}
	}
	for index := range seen.classes {
		seen.classes[index].likelihoodRatio /= seen.probability
	}
	return seen
}

// scale returns the observation if it also needs an independent event of probability.
func (seen observation) scale(probability, retryShare float64) observation {
	return observation{seen.probability * probability, retryShare, seen.classes}
}

// dilute returns the observation if it belongs to the broadcast only once in candidateCount times.
func (seen observation) dilute(candidateCount float64) observation {
	diluted := observation{probability: seen.probability * candidateCount, retryShare: seen.retryShare}
	ruledOut := suspectClass{1, 1 - 1/candidateCount}
	for _, class := range seen.classes {
		ratio := ruledOut.likelihoodRatio + class.likelihoodRatio/candidateCount
		diluted.classes = append(diluted.classes, suspectClass{class.share, ratio})
		ruledOut.share -= class.share
	}
	diluted.classes = append(diluted.classes, ruledOut)
	return diluted
}

func countSubsets(count, size int) float64 {
	if size < 0 || size > count {
		return 0
	}
	subsetCount := 1.0
	for index := range min(size, count-size) {
		subsetCount *= float64(count-index) / float64(index+1)
	}
	return subsetCount
}

func computeBinomial(trialCount, successCount int, probability float64) float64 {
	if successCount > trialCount {
		return 0
	}
	failureCount := float64(trialCount - successCount)
	return countSubsets(trialCount, successCount) * math.Pow(probability, float64(successCount)) *
		math.Pow(1-probability, failureCount)
}
