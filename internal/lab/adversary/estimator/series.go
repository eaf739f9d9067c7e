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

// scoreSeries returns the scores that addSeries gives to each series of several single tips, under the digest of each tip.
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

// addSeries adds the evidence of tips. Those that shared a tree with a merge count once.
func (a *analysis) addSeries(total scores, tips []*broadcast) {
	for index, sent := range tips {
		if a.hasMerge() && index > 0 && sent.firstRound == tips[index-1].firstRound {
			continue
		}
		a.addArrivalPattern(total, sent)
		if a.addAllAttempts(total, sent); a.hasMerge() {
			a.addDowntime(total, sent)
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
