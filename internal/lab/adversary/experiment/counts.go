package experiment

import "treecast/internal/lab/checker"

// guessCount is one estimator's result on a set of broadcasts.
type guessCount struct {
	estimator               string
	namedCount, sampleCount int
	// squareSum adds up the squared sizes of the channels or series, whose broadcasts are named together.
	squareSum int
}

// toShare uses Kish's effective sample size.
func (count guessCount) toShare() checker.NamedShare {
	return checker.NewNamedShare(count.estimator, count.namedCount, count.sampleCount, float64(count.sampleCount*count.sampleCount)/float64(count.squareSum))
}

// EstimatorCounts has one element for each estimator, in their fixed order.
type EstimatorCounts []guessCount

// FindBest returns the share of the estimator that has named the most senders. It is zero without samples.
func (counts EstimatorCounts) FindBest() checker.NamedShare {
	var best guessCount
	for _, count := range counts {
		if best.sampleCount == 0 || count.namedCount > best.namedCount {
			best = count
		}
	}
	if best.sampleCount == 0 {
		return checker.NamedShare{}
	}
	return best.toShare()
}

func addCounts(sums, added EstimatorCounts) EstimatorCounts {
	if sums == nil {
		sums = make(EstimatorCounts, len(added))
	}
	for index, count := range added {
		sum := sums[index]
		sums[index] = guessCount{count.estimator, sum.namedCount + count.namedCount, sum.sampleCount + count.sampleCount, sum.squareSum + count.squareSum}
	}
	return sums
}

// Counts holds what P4 bounds, in a form that adds up over runs. The best estimator is chosen only
// afterwards, because the best of each small run would be far above any estimator's true share.
type Counts struct {
	All, Retried    EstimatorCounts
	ByChannelLength map[int]EstimatorCounts
}

// Add adds the counts of another run.
func (sums *Counts) Add(added Counts) {
	sums.All, sums.Retried = addCounts(sums.All, added.All), addCounts(sums.Retried, added.Retried)
	if sums.ByChannelLength == nil {
		sums.ByChannelLength = map[int]EstimatorCounts{}
	}
	for length, counts := range added.ByChannelLength {
		sums.ByChannelLength[length] = addCounts(sums.ByChannelLength[length], counts)
	}
}
