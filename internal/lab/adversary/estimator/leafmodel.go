package estimator

import (
	"math"
	"slices"

	"treecast/internal/format/shape"
)

// leafModel holds the probabilities from which, with the tree's shape, the outcomes of an attempt follow.
type leafModel struct {
	hopSuccess float64
	// colluderShare of the leaves collude, and recognizedShare of the others announce in time.
	colluderShare, recognizedShare float64
}

// leafCounts is an outcome of an attempt, in the terms of arrival.
type leafCounts struct{ copyCount, colluderCount, honestCount int }

// outcomeTable holds a probability for each leafCounts of one shape.
type outcomeTable struct {
	sideLength    int
	probabilities []float64
	// success is their sum. They leave out the attempts that reach no leaf.
	success float64
}

func newOutcomeTable(fanout shape.Fanout) outcomeTable {
	sideLength := fanout.Width(fanout.LayerCount()) + 1
	return outcomeTable{sideLength: sideLength, probabilities: make([]float64, (fanout[0]+1)*sideLength*sideLength)}
}

// getIndex is linear, so the index of a sum of counts is the sum of their indexes.
func (table outcomeTable) getIndex(counts leafCounts) int {
	return (counts.copyCount*table.sideLength+counts.colluderCount)*table.sideLength + counts.honestCount
}

func (table outcomeTable) getLikelihood(seen arrival) (likelihood float64) {
	start := table.getIndex(leafCounts{seen.copyCount, seen.colluderCount, 0})
	if seen.colluderCount >= table.sideLength || start >= len(table.probabilities) {
		return 0 // several trees carried the message
	}
	for honestCount, probability := range table.probabilities[start:][:table.sideLength] {
		if seen.honestWeights != nil {
			probability *= seen.honestWeights[honestCount]
		}
		likelihood += probability
	}
	return likelihood
}

// convolveDistributions returns the distribution of the sum of two independent counts, cut off at length.
func convolveDistributions(first, second []float64, length int) []float64 {
	sum := make([]float64, length)
	for firstCount, probability := range first {
		for secondCount := 0; probability > 0 && secondCount < min(len(second), length-firstCount); secondCount++ {
			sum[firstCount+secondCount] += probability * second[secondCount]
		}
	}
	return sum
}

// distributeLeaves returns the distribution of the number of leaves that one root copy reaches.
func distributeLeaves(fanout shape.Fanout, hopSuccess float64) []float64 {
	reached := []float64{1 - hopSuccess, hopSuccess}
	for _, childCount := range slices.Backward(fanout[1:]) {
		sum := []float64{hopSuccess}
		for range childCount {
			sum = convolveDistributions(sum, reached, len(sum)+len(reached)-1)
		}
		sum[0] += 1 - hopSuccess
		reached = sum
	}
	return reached
}

// buildTables returns the distribution of an attempt's outcome by the number of its dropped root copies.
func (model leafModel) buildTables(fanout shape.Fanout) []outcomeTable {
	oneCopy, reached := newOutcomeTable(fanout), distributeLeaves(fanout, model.hopSuccess)
	for leafCount, leafProbability := range reached {
		for colluderCount := range leafCount + 1 {
			probability := leafProbability * shape.ComputeBinomial(leafCount, colluderCount, model.colluderShare)
			for honestCount := range leafCount - colluderCount + 1 {
				index := oneCopy.getIndex(leafCounts{min(colluderCount, 1), colluderCount, honestCount})
				oneCopy.probabilities[index] +=
					probability * shape.ComputeBinomial(leafCount-colluderCount, honestCount, model.recognizedShare)
			}
		}
	}
	tables := make([]outcomeTable, fanout[0]+1)
	tables[fanout[0]] = newOutcomeTable(fanout)
	tables[fanout[0]].probabilities[0] = 1
	for dropCount := fanout[0] - 1; dropCount >= 0; dropCount-- {
		sum := convolveDistributions(oneCopy.probabilities, tables[dropCount+1].probabilities,
			len(oneCopy.probabilities))
		tables[dropCount] = outcomeTable{sideLength: oneCopy.sideLength, probabilities: sum}
	}
	for dropCount := range tables {
		table, failure := &tables[dropCount], math.Pow(reached[0], float64(fanout[0]-dropCount))
		table.probabilities[0], table.success = max(table.probabilities[0]-failure, 0), 1-failure
	}
	return tables
}

// listNeighbors returns the models that differ by step in one probability.
func (model leafModel) listNeighbors(step float64) (neighbors []leafModel) {
	for _, value := range []*float64{&model.hopSuccess, &model.colluderShare, &model.recognizedShare} {
		original := *value
		for _, changed := range []float64{original - step, original + step} {
			if *value = changed; changed > 0 && changed < 1 {
				neighbors = append(neighbors, model)
			}
		}
		*value = original
	}
	return neighbors
}
