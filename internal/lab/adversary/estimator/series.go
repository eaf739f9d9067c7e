package estimator

import (
	"cmp"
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

// scoreSeries returns analysis.seriesScores.
func (a *analysis) scoreSeries(broadcasts []broadcast) map[observation.Digest]scores {
	series := slices.DeleteFunc(a.listSeries(broadcasts), func(tips []*broadcast) bool { return len(tips) == 1 })
	totals := make([]scores, len(series))
	runParallel(len(series), func(index int) {
		totals[index] = make(scores, a.peerCount)
		a.addSeries(totals[index], series[index])
	})
	scoresByDigest := map[observation.Digest]scores{}
	for index, tips := range series {
		for _, sent := range tips {
			scoresByDigest[sent.Digest] = totals[index]
		}
	}
	return scoresByDigest
}

// hasBurst reports whether the first two sightings of sent are too close for a retry. A window is released only once.
func (a *analysis) hasBurst(sent *broadcast) bool {
	return len(sent.rounds) > 1 && sent.rounds[1]-sent.rounds[0] < uint64(a.Roster.Parameters.MaxBurstSize)
}

// addSeries scores each tip as a burst of trees or as a window. Tips that were released together count as one window.
func (a *analysis) addSeries(total scores, tips []*broadcast) {
	var scoredRelease uint64
	for _, sent := range tips {
		switch {
		case a.mergeLayer == 0 || len(tips) == 1 || a.hasBurst(sent):
			a.addArrivalPattern(total, sent)
			a.addAllAttempts(total, sent)
			a.addCoverEnds(total, sent)
		case sent.announcedRound != scoredRelease:
			window := *sent
			window.isMerged, scoredRelease = true, sent.announcedRound
			a.addWindows(total, &window)
			a.addDowntime(total, &window)
			a.addAllAttempts(total, &window)
			a.addCoverEnds(total, &window)
		}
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
