package model

import "math"

// ComputeBurstFailure returns the probability that attemptCount attempts all
// fail when the adversary drops everything. With domainCount 0, relays fail
// independently. Otherwise the relays are spread over domainCount equal failure
// domains, each of which is down for the whole burst with probability
// analysis.Faulty, and relays are sampled without regard to their domain.
func (analysis Analysis) ComputeBurstFailure(attemptCount, domainCount int) (float64, error) {
	if err := checkLimits(
		limit{"attempts", float64(attemptCount), 1, 1000},
		limit{"domains", float64(domainCount), 0, 1_000_000},
	); err != nil {
		return 0, err
	}
	computeFailure := func(downShare float64) float64 {
		success := analysis.parameters.ComputeTreeSuccess((1 - downShare) * (1 - analysis.Adversary))
		return math.Pow(1-success, float64(attemptCount))
	}
	if domainCount == 0 || analysis.Faulty == 0 || analysis.Faulty == 1 {
		return computeFailure(analysis.Faulty), nil
	}
	// The count of domains that are down is binomial. Its probabilities are kept
	// as logarithms because the first ones underflow for large domain counts.
	logOdds := math.Log(analysis.Faulty / (1 - analysis.Faulty))
	logProbability := float64(domainCount) * math.Log1p(-analysis.Faulty)
	failure := 0.0
	for downCount := 0; downCount <= domainCount; downCount++ {
		failure += math.Exp(logProbability) * computeFailure(float64(downCount)/float64(domainCount))
		logProbability += logOdds + math.Log(float64(domainCount-downCount)/float64(downCount+1))
	}
	return failure, nil
}
