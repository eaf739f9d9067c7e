package leak

import (
	"math"
	"math/rand/v2"
)

// Estimate is a share that may have been sampled.
type Estimate struct {
	Share float64 `json:"share"`
	// Margin is the half-width of the 95% confidence interval, or 0 if Share is calculated.
	Margin float64 `json:"margin"`
}

// maxSampledBurstCount ends the retries of a tip that almost never arrives.
const maxSampledBurstCount = 20

// SampleNamedShares is the slow reference for Exposure. It samples each attempt's outcome and each retry in trialCount
// channels, and returns the named share after 1 to tipCount tips. getOnlineShare takes the number of tips.
func (attack *Attack) SampleNamedShares(tipCount, trialCount int, random *rand.Rand, getOnlineShare func(tipCount int) float64) []Estimate {
	eventScores, burstSizes := attack.getEventScores(), attack.attacker.tree.BurstSizes
	kernels := make([]*scores, len(attack.outcomes))
	for view, seen := range attack.outcomes {
		kernels[view] = new(scores)
		seen.addTo(kernels[view], 1)
		kernels[view] = kernels[view].convolve(eventScores)
	}
	// addTip takes the quantile of the first attempt's outcome.
	addTip := func(distribution *scores, quantile float64) *scores {
		for burst, isDelivered := 0, false; !isDelivered && burst < maxSampledBurstCount; burst++ {
			for range burstSizes[min(burst, len(burstSizes)-1)] {
				view := 0
				for ; view < len(kernels)-1 && quantile >= attack.outcomes[view].probability; view++ {
					quantile -= attack.outcomes[view].probability
				}
				distribution = distribution.convolve(kernels[view])
				isDelivered = view != viewFailure && random.Float64() >= attack.withheldShare || isDelivered
				quantile = random.Float64()
			}
		}
		return distribution
	}
	trials, estimates := make([]*scores, trialCount), make([]Estimate, tipCount)
	for index := range estimates {
		suspectCount, mean, meanSquare := max(getOnlineShare(index+1)*attack.attacker.network.countHonestDesks(), 1), 0.0, 0.0
		for trial, stratum := range random.Perm(trialCount) {
			if index == 0 {
				trials[trial] = &scores{zeroScoreIndex: 1}
			}
			trials[trial] = addTip(trials[trial], (float64(stratum)+random.Float64())/float64(trialCount))
			share := trials[trial].computeNamedShare(suspectCount)
			mean, meanSquare = mean+share/float64(trialCount), meanSquare+share*share/float64(trialCount)
		}
		estimates[index] = Estimate{mean, 1.96 * math.Sqrt(max(meanSquare-mean*mean, 0)/float64(trialCount))}
	}
	return estimates
}
