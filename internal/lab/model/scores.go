package model

import "math"

// Log-likelihood ratios are kept on a grid of scoreStep nats, from minScore to maxScore. A suspect
// below the grid is never named, and a sender above it always is.
const (
	scoreStep  = 0.05
	minScore   = -10
	maxScore   = 18
	scoreCount = int((maxScore - minScore) / scoreStep)
)

// scoreDistribution holds the share of the honest peers with each score. Multiplied by the
// exponential of the score, it is the distribution of the sender's.
type scoreDistribution struct {
	shares [scoreCount]float64
	// eligibleShare is the share that uptime has not ruled out.
	eligibleShare float64
	// weight is the probability of the observations, divided by that of drawing them independently.
	weight float64
}

func newScoreDistribution(eligibleShare float64) *scoreDistribution {
	distribution := &scoreDistribution{eligibleShare: eligibleShare, weight: 1}
	distribution.shares[int(-minScore/scoreStep)] = 1
	return distribution
}

// takeLeading removes and returns the suspects with the highest scores that have posteriorShare together.
func (distribution *scoreDistribution) takeLeading(posteriorShare float64) (leading scoreDistribution) {
	for index := scoreCount - 1; index >= 0 && posteriorShare > 0; index-- {
		ratio := likelihoodRatios[index]
		leading.shares[index] = min(distribution.shares[index], posteriorShare/ratio)
		posteriorShare -= distribution.shares[index] * ratio
		distribution.shares[index] -= leading.shares[index]
	}
	return leading
}

// likelihoodRatios holds the exponential of each score.
var likelihoodRatios = func() (ratios [scoreCount]float64) {
	for index := range ratios {
		ratios[index] = math.Exp(minScore + float64(index)*scoreStep)
	}
	return ratios
}()

// addAttempt adds the observations of one attempt, whose tierLeading has leadingShare of the posterior.
func (distribution *scoreDistribution) addAttempt(leadingShare float64, observations []observation) {
	leading := distribution.takeLeading(leadingShare)
	for _, seen := range observations {
		if distribution.addObservation(seen, tierOthers); leadingShare > 0 {
			leading.addObservation(seen, tierLeading)
		}
	}
	for index, share := range leading.shares {
		distribution.shares[index] += share
	}
	// Each observation takes the tiers to have their shares from before the attempt, so after several the posterior need not sum to 1.
	if leadingShare > 0 && len(observations) > 1 {
		totals := [tierCount]float64{1 - leadingShare, leadingShare}
		for _, seen := range observations {
			for group := range tierCount {
				totals[group] *= seen.computeMeanRatio(group)
			}
		}
		total := totals[tierOthers] + totals[tierLeading]
		distribution.addObservation(newCertainObservation(suspectClass{1, 1 / total}), tierOthers)
		distribution.weight *= total
	}
}

// addObservation takes all suspects to be in group. It splits each class between two steps of the
// grid so that its mean likelihood ratio is kept.
func (distribution *scoreDistribution) addObservation(seen observation, group tier) {
	var next [scoreCount]float64
	addShifted := func(stepCount int, factor float64) {
		if factor > 0 && max(stepCount, -stepCount) < scoreCount {
			shares := distribution.shares[max(-stepCount, 0):min(scoreCount, scoreCount-stepCount)]
			shifted := next[max(stepCount, 0):][:len(shares)]
			for index, share := range shares {
				shifted[index] += factor * share
			}
		}
	}
	for _, class := range seen.classes[group] {
		if class.share /= seen.posteriorShares[group]; class.likelihoodRatio > 0 {
			stepCount := math.Floor(math.Log(class.likelihoodRatio) / scoreStep)
			upperShare := (class.likelihoodRatio/math.Exp(stepCount*scoreStep) - 1) / math.Expm1(scoreStep)
			addShifted(int(stepCount), class.share*(1-upperShare))
			addShifted(int(stepCount)+1, class.share*upperShare)
		}
	}
	distribution.shares = next
}

// computeNamedProbability returns the probability that the sender has the highest score among
// honestCount peers. Ties are broken uniformly. It includes the importance weight.
func (distribution *scoreDistribution) computeNamedProbability(honestCount float64) float64 {
	// A sender that has left the grid counts as named, which errs by at most e^minScore.
	missedShare, noneHigher := 0.0, 1.0
	for index, higherShare := scoreCount-1, 0.0; index >= 0; index-- {
		share := distribution.shares[index]
		higherShare += share * distribution.eligibleShare
		noneAsHigh := math.Exp(honestCount * math.Log1p(-min(higherShare, 1)))
		if tieCount := honestCount * share * distribution.eligibleShare; tieCount > 1e-9 {
			missedShare += share * likelihoodRatios[index] * (1 - (noneHigher-noneAsHigh)/tieCount)
		}
		noneHigher = noneAsHigh
	}
	return distribution.weight * max(1-missedShare, 0)
}

// mean accumulates the trials of an Estimate.
type mean struct{ count, sum, squareSum float64 }

func (trials *mean) add(value float64) {
	trials.count++
	trials.sum += value
	trials.squareSum += value * value
}

func (trials *mean) getEstimate() Estimate {
	share := trials.sum / trials.count
	return Estimate{share, 1.96 * math.Sqrt(max(0, trials.squareSum/trials.count-share*share)/trials.count)}
}
