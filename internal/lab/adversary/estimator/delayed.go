package estimator

import (
	"math"
	"math/bits"
	"slices"

	"treecast/internal/lab/adversary/observation"
)

// Copies that are delayed and not merged are released in several rounds. A timer gives away the
// rounds of their emission, so the releases can be counted against the first hops' drops.
const (
	// delayedSurvival is about the probability that a copy is released once it has passed its first hop.
	delayedSurvival = 0.85
	// sightingShare is about the probability that one of a release's leaves colludes.
	sightingShare = 0.52
)

// findBurstStarts takes a timer's phase from the broadcasts whose first copy had no delay.
func (a *analysis) findBurstStarts(broadcasts []broadcast, channels [][]broadcast) {
	a.burstStarts = map[*observation.Message]uint64{}
	spacing := a.measureSpacing(broadcasts)
	for _, channel := range channels {
		phase := math.Inf(1)
		for _, sent := range channel {
			if sent.firstRound != 0 {
				phase = min(phase, float64(sent.firstRound)-spacing*float64(sent.Sequence))
			}
		}
		for _, sent := range channel {
			if sent.isMerged && sent.firstRound != 0 {
				a.burstStarts[sent.Message] = uint64(math.Ceil(phase + spacing*float64(sent.Sequence) - 0.1))
			}
		}
	}
}

// weighReleases returns the likelihood of the sightings if the copies in the bit set arrivals were released.
func (a *analysis) weighReleases(sent *broadcast, start uint64, arrivals uint, releases []uint64) (likelihood float64) {
	window := uint64(a.Roster.Parameters.MergeWindow)
	if arrivals != 0 {
		for delay := range window {
			release := start + uint64(bits.TrailingZeros(arrivals)) + delay
			likelihood += a.weighReleases(sent, start, arrivals&(arrivals-1), append(releases, release)) / float64(window)
		}
		return likelihood
	}
	likelihood = 1
	for round := start; round < start+window+uint64(a.Roster.Parameters.MinCopyCount)-1; round++ {
		count := countMatches(releases, func(release uint64) bool { return release == round })
		missShare := math.Pow(1-sightingShare, float64(count))
		if round <= sent.firstRound {
			missShare = float64(1 - min(count, 1)) // gossip shows the first release
		}
		if round == sent.firstRound || slices.Contains(sent.rounds, round) {
			missShare = 1 - missShare
		}
		likelihood *= missShare
	}
	return likelihood
}

// addDelayedCopies favors the peers whose dropped trees explain the releases of the first burst.
func (a *analysis) addDelayedCopies(total scores, sent *broadcast) {
	start, exists := a.burstStarts[sent.Message]
	copyCount := int(a.Roster.Parameters.MinCopyCount)
	if !exists || a.passWeights[start] == nil || a.passWeights[start+uint64(copyCount)-1] == nil {
		return
	}
	ratios, mean := make([]float64, a.peerCount), 0.0
	for arrivals := range uint(1) << copyCount {
		likelihood := a.weighReleases(sent, start, arrivals, nil)
		for _, peer := range a.suspects {
			ratio := likelihood
			for index := range copyCount {
				survival := delayedSurvival * float64(a.passWeights[start+uint64(index)][peer]) / fullWeight
				if arrivals>>index&1 == 0 {
					survival = 1 - survival
				}
				ratio *= survival
			}
			ratios[peer] += ratio
			mean += ratio / float64(len(a.suspects))
		}
	}
	for _, peer := range a.suspects {
		if mean > 0 {
			total[peer] += float32(math.Log(ratios[peer]/mean + 10*outlierShare))
		}
	}
}
