package leak

import (
	"math"

	"treecast/internal/format/shape"
)

const (
	// maxAttemptCount ends the search for a limit.
	maxAttemptCount = 256
	// An outcome is decisive if it gives the sender a mean score of decisiveNats, and has at most maxDecisiveShare of the attempts.
	decisiveNats     = 0.15
	maxDecisiveShare = 0.1
)

// Exposure gives the share of the senders that an Attack names. All suspects' scores depend on the same outcomes, so it
// averages over the number of decisive ones. It takes the others to be independent, which overstates the share.
type Exposure struct {
	*Attack
	// decisive is the distribution of the score from one decisive outcome, and decisiveShare its probability.
	decisive      *scores
	decisiveShare float64
	// powers[i] is the distribution of the score from all other evidence of 2^i attempts.
	powers []*scores
}

// getEventScores returns the distribution of the score from everything but the outcome of one attempt.
func (attack *Attack) getEventScores() *scores {
	all := events{weakNats: attack.crossedNats + attack.deadlineNats}
	all.include(&attack.attacker.chains)
	all.include(&attack.attacker.releases)
	return all.toScores()
}

func (seen outcome) addTo(distribution *scores, probability float64) {
	for index, ratio := range seen.ratios {
		distribution.addRatio(probability*seen.classes[index].share*ratio, ratio)
	}
}

// NewExposure returns the exposure under attack. It is not safe for concurrent use.
func (attack *Attack) NewExposure() *Exposure {
	exposure, ordinary := &Exposure{Attack: attack, decisive: new(scores)}, new(scores)
	for _, seen := range attack.outcomes {
		if seen.probability <= maxDecisiveShare && seen.computeMean(math.Log) > decisiveNats*seen.probability {
			seen.addTo(exposure.decisive, seen.probability)
			exposure.decisiveShare += seen.probability
		} else {
			seen.addTo(ordinary, seen.probability)
		}
	}
	for index := range exposure.decisive {
		exposure.decisive[index] /= max(exposure.decisiveShare, minProbability)
	}
	ordinary[zeroScoreIndex] += exposure.decisiveShare
	exposure.powers = []*scores{ordinary.convolve(attack.getEventScores())}
	return exposure
}

// EstimateNamedShare returns how often the best guess names the sender of attemptCount linked attempts, if
// their times leave onlineShare of the honest desks as suspects.
func (exposure *Exposure) EstimateNamedShare(attemptCount int, onlineShare float64) (namedShare float64) {
	distribution := &scores{zeroScoreIndex: 1}
	for index := 0; attemptCount>>index > 0; index++ {
		if index == len(exposure.powers) {
			exposure.powers = append(exposure.powers, exposure.powers[index-1].convolve(exposure.powers[index-1]))
		}
		if attemptCount>>index&1 == 1 {
			distribution = exposure.powers[index].convolve(distribution)
		}
	}
	const minRemainingShare = 2e-4 // It counts as named.
	suspectCount, remainingShare := max(onlineShare*exposure.attacker.network.countHonestDesks(), 1), 1.0
	for count := 0; count <= attemptCount && remainingShare > minRemainingShare; count++ {
		if count > 0 {
			distribution = distribution.convolve(exposure.decisive)
		}
		share := shape.ComputeBinomial(attemptCount, count, exposure.decisiveShare)
		namedShare, remainingShare = namedShare+share*distribution.computeNamedShare(suspectCount), remainingShare-share
	}
	return namedShare + max(remainingShare, 0)
}

// FindAttemptLimit returns the attempt count, as a real number, at which EstimateNamedShare reaches namedShare.
func (exposure *Exposure) FindAttemptLimit(namedShare, onlineShare float64) float64 {
	// The share grows about as count^growthExponent, which gives each next count.
	const firstCount, growthExponent = 16, 1.8
	lowCount, highCount, lowShare, highShare := 0, maxAttemptCount+1, 0.0, 1.0
	for count := firstCount; highCount-lowCount > 1; {
		share := exposure.EstimateNamedShare(count, onlineShare)
		if share <= namedShare {
			lowCount, lowShare = count, share
		} else {
			highCount, highShare = count, share
		}
		count = int(max(min(math.Round(float64(count)*math.Pow(namedShare/share, 1/growthExponent)), float64(highCount-1)), float64(lowCount+1)))
	}
	return float64(lowCount) + (namedShare-lowShare)/(highShare-lowShare)
}

// Limit is the most that one sender may link.
type Limit struct {
	// Exposure is that of the attack which permits the fewest tips, and TipCount their number.
	*Exposure
	TipCount float64
	// AttemptCount is the least number of attempts that any attack permits.
	AttemptCount float64
}

// FindLimit returns the Limit at which the strongest attack names namedShare of the senders, among onlineShare of the honest desks.
func FindLimit(tree Tree, network Network, namedShare, onlineShare float64) Limit {
	limit := Limit{TipCount: math.Inf(1), AttemptCount: math.Inf(1)}
	for _, attack := range NewAttacker(tree, network).FindAttacks() {
		exposure := attack.NewExposure()
		attemptCount := exposure.FindAttemptLimit(namedShare, onlineShare)
		limit.AttemptCount = min(limit.AttemptCount, attemptCount)
		if tipCount := attemptCount / attack.AttemptCount; tipCount < limit.TipCount {
			limit.Exposure, limit.TipCount = exposure, tipCount
		}
	}
	return limit
}
