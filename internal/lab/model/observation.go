package model

// suspectClass holds the suspects whose drops explain an observation equally well.
type suspectClass struct{ share, likelihoodRatio float64 }

// observation is one outcome of an attempt.
type observation struct {
	probability float64
	// retryShare is the probability that another attempt follows.
	retryShare float64
	// The arrays are indexed by tier. classes leave out the suspects that the observation rules out.
	posteriorShares [tierCount]float64
	classes         [tierCount][]suspectClass
}

// newCertainObservation returns an observation that every attempt has, whatever first hops drop.
func newCertainObservation(classes ...suspectClass) observation {
	return observation{probability: 1, posteriorShares: [tierCount]float64{1}, classes: [tierCount][]suspectClass{classes}}
}

// scale returns the observation if it also needs an independent event of probability.
func (seen observation) scale(probability, retryShare float64) observation {
	seen.probability, seen.retryShare = seen.probability*probability, retryShare
	return seen
}

// computeMeanRatio returns the mean likelihood ratio of the suspects in group.
func (seen observation) computeMeanRatio(group tier) (ratio float64) {
	for _, class := range seen.classes[group] {
		ratio += class.share * class.likelihoodRatio / seen.posteriorShares[group]
	}
	return ratio
}

// dilute returns the observation if it belongs to the broadcast only once in candidateCount times.
func (seen observation) dilute(candidateCount float64) observation {
	seen.probability *= candidateCount
	for group, classes := range seen.classes {
		var diluted []suspectClass
		ruledOut := suspectClass{seen.posteriorShares[group], 1 - 1/candidateCount}
		for _, class := range classes {
			diluted = append(diluted, suspectClass{class.share, ruledOut.likelihoodRatio + class.likelihoodRatio/candidateCount})
			ruledOut.share -= class.share
		}
		seen.classes[group] = append(diluted, ruledOut)
	}
	return seen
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
