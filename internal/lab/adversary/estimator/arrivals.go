package estimator

import (
	"math"
	"slices"
)

// The trees of a burst leave in consecutive rounds, and bursts follow each other at a fixed distance.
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
	burstSizes []int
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
			if !sent.isMerged && slices.ContainsFunc(sent.rounds[index:], isLaterInBurst) {
				if treeCount++; sent.rounds[index+1] == round+1 {
					seenCount++
				}
			}
		}
	}
	return seenCount / treeCount
}

func (a *analysis) fitArrivalModel(broadcasts []broadcast) {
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
	a.burstSizes = a.fitBurstSizes(broadcasts)
}

// listBurstSizes returns the trees of each burst of a single tip. treeLimit shortens the last one.
func listBurstSizes(burstSize, treeLimit int) (sizes []int) {
	for treeCount := min(maxPatternBurstCount*burstSize, treeLimit); treeCount > 0; treeCount -= burstSize {
		sizes = append(sizes, min(burstSize, treeCount))
	}
	return sizes
}

// fitBurstSizes returns the likeliest sizes of a tip's bursts.
func (a *analysis) fitBurstSizes(broadcasts []broadcast) []int {
	treeLimits, best, bestScore := []int{math.MaxInt}, []int{1}, math.Inf(-1)
	for _, treeLimit := range slices.Compact(treeLimits) {
		for burstSize := 1; burstSize <= min(int(a.Roster.Parameters.MaxBurstSize), treeLimit); burstSize++ {
			sizes, score := listBurstSizes(burstSize, treeLimit), 0.0
			for index := range min(len(broadcasts), maxFittedAttemptCount) {
				if _, likelihood := a.listPatterns(&broadcasts[index], sizes); likelihood > 0 {
					score += math.Log(likelihood)
				}
			}
			if score > bestScore {
				best, bestScore = sizes, score
			}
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
func (a *analysis) listPatterns(sent *broadcast, burstSizes []int) (patterns []burstPattern, likelihoodSum float64) {
	sightings := sent.listSightings()
	if sent.isMerged || len(sightings) == 0 {
		return nil, 0
	}
	first, last := sightings[0], sightings[len(sightings)-1]
	pauseRoundCount := uint64(a.countRetryRounds(first)-1) - (first - a.getWindowStart(first))
	for offset := range uint64(burstSizes[0]) {
		pattern, start := burstPattern{likelihood: 1}, first-offset
		for _, size := range burstSizes {
			if start > last {
				break
			}
			end := start + uint64(size)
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
			later := sightings[laterIndex:]
			likelihood := pattern.likelihood * max(a.computeWindowLikelihood(later, start), a.computeOverlapLikelihood(later, start))
			patterns, likelihoodSum = append(patterns, burstPattern{pattern.trees, likelihood}), likelihoodSum+likelihood
			nextIndex, _ := slices.BinarySearch(sightings, start)
			pattern.likelihood *= math.Pow(outlierShare, float64(nextIndex-laterIndex)) // sightings between two bursts
		}
	}
	return patterns, likelihoodSum
}

// computeWindowLikelihood returns the likelihood of sightings if a broadcast goes on in windows from the round start.
func (a *analysis) computeWindowLikelihood(sightings []uint64, start uint64) float64 {
	likelihood, release := 1.0, start
	for _, round := range sightings {
		period := uint64(a.countRetryRounds(round))
		for ; a.mergeLayer != 0 && release < round; release += period {
			likelihood *= 1 - a.sightingShare
		}
		if a.mergeLayer != 0 && release == round {
			likelihood, release = likelihood*a.sightingShare, release+period
		} else {
			likelihood *= outlierShare
		}
	}
	return likelihood
}

// computeOverlapLikelihood is computeWindowLikelihood for bursts of several windows. Their rounds are random,
// so it takes each round from the first release on to be equally likely.
func (a *analysis) computeOverlapLikelihood(sightings []uint64, start uint64) float64 {
	windowCount := a.Roster.GetChannelBudget().GetBurstLimit(1)
	if a.mergeLayer == 0 || windowCount < 2 || len(sightings) == 0 || sightings[0] < start {
		return 0
	}
	sightingRate := a.sightingShare * float64(windowCount) / float64(windowCount+a.countRetryRounds(sightings[0]))
	return math.Pow(sightingRate, float64(len(sightings)))
}

// addArrivalPattern favors the peers whose trees were dropped in just those rounds of a burst that had no sighting.
func (a *analysis) addArrivalPattern(total scores, sent *broadcast) {
	patterns, likelihoodSum := a.listPatterns(sent, a.burstSizes)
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
