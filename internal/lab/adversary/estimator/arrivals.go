package estimator

import (
	"math"
	"slices"
)

// The plain trees of a burst leave in consecutive rounds, and bursts follow each other at a fixed distance.
// So colluders can tell the rounds in which a message was sent but not seen, and match that
// pattern with the rounds in which their first hops dropped each peer's tree.
const (
	// maxPatternBurstCount bounds the bursts that a pattern explains.
	maxPatternBurstCount = 8
	// minPatternShare is the least probability of a pattern that is scored.
	minPatternShare = 0.02
	// maxCopySurvival keeps a missing tree from excluding a sender for certain.
	maxCopySurvival = 0.95
)

// arrivalModel is what addArrivalPattern needs of the whole log.
type arrivalModel struct {
	// burstSize is 0 with a merge.
	burstSize int
	// rootDropShare of the root copies are dropped by first hops. Each other one reaches a
	// colluding leaf with sightingShare, and any leaf with releaseShare.
	rootDropShare, sightingShare, releaseShare float64
}

// expectedTree is a round in which a pattern has a tree.
type expectedTree struct {
	round  uint64
	isSeen bool
	// copyShare is the probability that a root copy is seen, unless its first hop drops it.
	copyShare float64
}

// computeLikelihood takes the number of root copies, and the share of them that pass the first layer.
func (tree expectedTree) computeLikelihood(copyCount int, passShare float64) float64 {
	unseenProbability := math.Pow(1-passShare*tree.copyShare, float64(copyCount))
	if tree.isSeen {
		return 1 - unseenProbability
	}
	return unseenProbability
}

// burstPattern is one sequence of bursts, and the likelihood of a broadcast's sightings under it.
type burstPattern struct {
	trees      []expectedTree
	likelihood float64
}

// measureSightingRate uses the round after a sighting if its burst has a later one, because that round had a tree.
func (view *network) measureSightingRate(broadcasts []broadcast) float64 {
	seenCount, treeCount := 1.0, 2.0
	for _, sent := range broadcasts {
		for index, round := range sent.rounds {
			isLaterInBurst := func(other uint64) bool {
				return other > round+1 && other < round+uint64(view.Roster.Parameters.MaxBurstSize)
			}
			if slices.ContainsFunc(sent.rounds[index:], isLaterInBurst) {
				if treeCount++; sent.rounds[index+1] == round+1 {
					seenCount++
				}
			}
		}
	}
	return seenCount / treeCount
}

func (a *analysis) fitArrivalModel(broadcasts []broadcast) {
	if a.hasMerge() {
		return
	}
	copyCount := float64(a.fanout[0])
	for _, round := range a.treeRounds {
		for cellCount, share := range a.dropShares[round] {
			for dropCount, probability := range a.treeDrops[cellCount] {
				a.rootDropShare += share * probability * float64(dropCount) / copyCount / float64(len(a.treeRounds))
			}
		}
	}
	a.sightingShare = min((1-math.Pow(1-a.measureSightingRate(broadcasts), 1/copyCount))/(1-a.rootDropShare), maxCopySurvival)
	honestLeavesShare := math.Pow(1-a.estimatePoolShare(), float64(a.getCopyWidth(a.fanout.LayerCount())))
	a.releaseShare = min(a.sightingShare/(1-honestLeavesShare), maxCopySurvival)
	a.burstSize = a.fitBurstSize(broadcasts)
}

// estimatePoolShare returns the colluders' mean share of the pools, which the monitor can lower.
func (view *network) estimatePoolShare() float64 {
	rootCount := 1.0
	for _, round := range view.Rounds {
		rootCount += float64(len(round.ListCells(1)))
	}
	return min(rootCount/float64(len(view.treeRounds))/view.treeCount, 1-float64(len(view.suspects))/float64(view.peerCount))
}

// fitBurstSize returns the likeliest size of a tip's bursts.
func (a *analysis) fitBurstSize(broadcasts []broadcast) int {
	best, bestScore := 1, math.Inf(-1)
	for burstSize := 1; burstSize <= int(a.Roster.Parameters.MaxBurstSize); burstSize++ {
		score := 0.0
		for index := range min(len(broadcasts), maxFittedAttemptCount) {
			if _, likelihood := a.listPatterns(&broadcasts[index], burstSize); likelihood > 0 {
				score += math.Log(likelihood)
			}
		}
		if score > bestScore {
			best, bestScore = burstSize, score
		}
	}
	return best
}

// listSightings returns the rounds in which sent was released. Gossip dates the first release, even if all of its leaves were honest.
func (sent *broadcast) listSightings() []uint64 {
	index, isListed := slices.BinarySearch(sent.rounds, sent.announcedRound)
	if isListed || sent.announcedRound == 0 {
		return sent.rounds
	}
	return slices.Insert(slices.Clone(sent.rounds), index, sent.announcedRound)
}

// listPatterns returns the patterns whose first burst has the first sighting of sent, and the sum of their likelihoods.
func (a *analysis) listPatterns(sent *broadcast, burstSize int) (patterns []burstPattern, likelihoodSum float64) {
	sightings := sent.listSightings()
	if len(sightings) == 0 {
		return nil, 0
	}
	first, last := sightings[0], sightings[len(sightings)-1]
	pauseRoundCount := uint64(a.countRetryRounds(first) - 1)
	for offset := range uint64(burstSize) {
		pattern, start := burstPattern{likelihood: 1}, first-offset
		for range maxPatternBurstCount {
			if start > last {
				break
			}
			end := start + uint64(burstSize)
			for round := start; round < end; round++ {
				tree := expectedTree{round, slices.Contains(sightings, round), a.sightingShare}
				if round <= sent.announcedRound && sent.announcedRound < end {
					tree.copyShare = a.releaseShare // gossip shows the first release
				}
				pattern.trees = append(pattern.trees, tree)
				pattern.likelihood *= tree.computeLikelihood(a.fanout[0], 1-a.rootDropShare)
			}
			start = end + pauseRoundCount
			laterIndex, _ := slices.BinarySearch(sightings, end)
			likelihood := pattern.likelihood * math.Pow(outlierShare, float64(len(sightings)-laterIndex))
			patterns, likelihoodSum = append(patterns, burstPattern{pattern.trees, likelihood}), likelihoodSum+likelihood
			nextIndex, _ := slices.BinarySearch(sightings, start)
			pattern.likelihood *= math.Pow(outlierShare, float64(nextIndex-laterIndex)) // sightings between two bursts
		}
	}
	return patterns, likelihoodSum
}

// addArrivalPattern favors the peers whose trees were dropped in just those rounds of a burst that had no sighting.
func (a *analysis) addArrivalPattern(total scores, sent *broadcast) {
	patterns, likelihoodSum := a.listPatterns(sent, a.burstSize)
	if likelihoodSum == 0 {
		return
	}
	a.addDowntime(total, sent)
	for peer, ratio := range a.computePatternRatios(patterns, likelihoodSum) {
		total[peer] += float32(math.Log(ratio))
	}
}

// computePatternRatios returns each peer's likelihood ratio for a result of listPatterns.
func (a *analysis) computePatternRatios(patterns []burstPattern, likelihoodSum float64) []float64 {
	ratioSums := slices.Repeat([]float64{outlierShare}, a.peerCount)
	for _, pattern := range patterns {
		if pattern.likelihood < minPatternShare*likelihoodSum {
			continue
		}
		ratios := slices.Repeat([]float64{pattern.likelihood / likelihoodSum}, a.peerCount)
		for _, tree := range pattern.trees {
			ratiosByCellCount := a.listArrivalRatios(tree)
			for peer, cellCount := range a.dropsByRound[tree.round] {
				ratios[peer] *= ratiosByCellCount[cellCount]
			}
		}
		for peer, ratio := range ratios {
			ratioSums[peer] += ratio
		}
	}
	return ratioSums
}

// listArrivalRatios returns the likelihood ratio of tree by its sender's dropped cells.
func (a *analysis) listArrivalRatios(tree expectedTree) []float64 {
	ratios, mean := make([]float64, len(a.treeDrops)), tree.computeLikelihood(a.fanout[0], 1-a.rootDropShare)
	for cellCount, shares := range a.treeDrops {
		for dropCount, share := range shares {
			ratios[cellCount] += share * tree.computeLikelihood(a.fanout[0]-dropCount, 1) / mean
		}
	}
	return ratios
}
