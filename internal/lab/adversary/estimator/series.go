package estimator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"treecast/internal/lab/adversary/observation"
)

// Single tips have no common tag, but their evidence adds up once colluders take them for one desk's.
// A series is a run of single tips with one payload size, which stands for what their content has in common.
// If all tips of a log have one size, only their times link them.

// maxSeriesGap is the longest interval between the first releases of two consecutive tips of a series.
const maxSeriesGap = 30 * time.Second

// listSeries partitions the released single tips of broadcasts.
func (view *network) listSeries(broadcasts []broadcast) (series [][]*broadcast) {
	var tips []*broadcast
	for index := range broadcasts {
		if sent := &broadcasts[index]; sent.Sequence == 1 && !sent.hasSuccessor && sent.firstRound != 0 {
			tips = append(tips, sent)
		}
	}
	slices.SortStableFunc(tips, func(a, b *broadcast) int {
		return cmp.Or(cmp.Compare(a.PayloadSize, b.PayloadSize), cmp.Compare(a.firstRound, b.firstRound))
	})
	maxGapRoundCount := uint64(maxSeriesGap / view.RoundDuration())
	for index, sent := range tips {
		if index == 0 || sent.PayloadSize != tips[index-1].PayloadSize || sent.firstRound-tips[index-1].firstRound > maxGapRoundCount {
			series = append(series, nil)
		}
		series[len(series)-1] = append(series[len(series)-1], sent)
	}
	return series
}

// scoreSeries returns the scores that addSeries gives to each series of several single tips, under the digest of each tip.
func (a *analysis) scoreSeries(broadcasts []broadcast, addSeries func(scores, []*broadcast)) map[observation.Digest]scores {
	series := slices.DeleteFunc(a.listSeries(broadcasts), func(tips []*broadcast) bool { return len(tips) == 1 })
	totals := make([]scores, len(series))
	runParallel(len(series), func(index int) {
		totals[index] = make(scores, a.peerCount)
		addSeries(totals[index], series[index])
	})
	scoresByDigest := map[observation.Digest]scores{}
	for index, tips := range series {
		for _, sent := range tips {
			scoresByDigest[sent.Digest] = totals[index]
		}
	}
	return scoresByDigest
}

// listSizeLikelihoods returns the likelihood of the sightings of sent, by the size of its first burst and by sender.
// Size 0 stands for a window. A first burst that fails is invisible, and a full burst or a window follows it.
func (a *analysis) listSizeLikelihoods(sent *broadcast) [][]float64 {
	window, windowScores, fullSize := *sent, make(scores, a.peerCount), a.burstSizes[0]
	window.isMerged = true
	a.addWindows(windowScores, &window)
	windowLikelihood := a.computeWindowLikelihood(sent.listSightings(), a.getWindowStart(sent.firstRound)) / a.sightingShare
	likelihoods := [][]float64{make([]float64, a.peerCount)}
	for peer, score := range windowScores {
		likelihoods[0][peer] = windowLikelihood * math.Exp(float64(score))
	}
	for size := 1; size <= fullSize; size++ {
		patterns, likelihoodSum := a.listPatterns(sent, append([]int{size}, a.burstSizes[1:]...))
		likelihoods = append(likelihoods, a.computePatternRatios(patterns, likelihoodSum))
		for peer := range a.peerCount {
			likelihoods[size][peer] *= likelihoodSum
		}
	}
	for size := 1; size <= fullSize; size++ {
		failureShare := math.Pow(1-(1-a.rootDropShare)*a.releaseShare, float64(size*a.fanout[0]))
		for peer := range a.peerCount {
			likelihoods[size][peer] += failureShare * (likelihoods[0][peer] + likelihoods[fullSize][peer]) / 2
		}
	}
	return likelihoods
}

// addShrinkingBursts sums the likelihood of tips over all sequences of first bursts whose sizes never grow.
func (a *analysis) addShrinkingBursts(total scores, tips []*broadcast) {
	// sizeShares[peer][size] is the weight of the sequences that end with that size if peer is the sender.
	sizeShares := make([][]float64, a.peerCount)
	for _, peer := range a.suspects {
		sizeShares[peer] = append(make([]float64, a.burstSizes[0]), 1)
	}
	for _, sent := range tips {
		likelihoods := a.listSizeLikelihoods(sent)
		for _, peer := range a.suspects {
			shares, reachableShare, sum := sizeShares[peer], 0.0, math.SmallestNonzeroFloat64
			for size := range slices.Backward(shares) {
				reachableShare += shares[size]
				shares[size] = reachableShare * likelihoods[size][peer]
				sum += shares[size]
			}
			for size := range shares {
				shares[size] /= sum
			}
			total[peer] += float32(math.Log(sum))
		}
	}
}

// hasBurst reports whether the first two sightings of sent are too close for a retry. A window is released only once.
func (a *analysis) hasBurst(sent *broadcast) bool {
	return len(sent.rounds) > 1 && sent.rounds[1]-sent.rounds[0] < uint64(a.Roster.Parameters.MaxBurstSize)
}

// addSeries adds the evidence of tips. Those that were released together count as one window.
func (a *analysis) addSeries(total scores, tips []*broadcast) {
	if a.mergeLayer == 0 || len(tips) == 1 {
		for _, sent := range tips {
			a.addArrivalPattern(total, sent)
			a.addAllAttempts(total, sent)
			a.addCoverEnds(total, sent)
		}
		return
	}
	tips = slices.CompactFunc(slices.Clone(tips), func(one, other *broadcast) bool {
		return one.announcedRound == other.announcedRound && !a.hasBurst(one) && !a.hasBurst(other)
	})
	a.addShrinkingBursts(total, tips)
	for _, sent := range tips {
		guessed := *sent
		guessed.isMerged = !a.hasBurst(sent)
		a.addDowntime(total, &guessed)
		a.addAllAttempts(total, &guessed)
		a.addCoverEnds(total, &guessed)
	}
}

// addLinkedTips adds the evidence of all tips in the series of sent.
func (a *analysis) addLinkedTips(total scores, sent *broadcast) {
	if shared, isLinked := a.seriesScores[sent.Digest]; isLinked {
		total.addAll(shared)
	} else {
		a.addSeries(total, []*broadcast{sent})
	}
}
