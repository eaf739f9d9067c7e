package model

import "treecast/internal/format/shape"

// FirstHopPolicy says whose cells colluding first hops drop. A suspect with one or two dropped
// cells rarely fails, but adds to the failures that hide those of a suspect with many. So first hops
// learn more if they select the suspects that give them an early cell, and spare the others.
type FirstHopPolicy struct {
	// A suspect loses its cells if one of the first SelectionCellCount of the attempt reaches a colluder.
	SelectionCellCount int
	// An adaptive policy applies LeadingCellCount instead to the likeliest suspects, which
	// together have LeadingShare of the posterior.
	LeadingShare     float64
	LeadingCellCount int
}

// listDropShares returns the distribution of a suspect's dropped cells among cellCount.
func listDropShares(cellCount, selectionCellCount int, colluderShare float64) []float64 {
	shares := make([]float64, cellCount+1)
	unselectedShare := shape.ComputeBinomial(selectionCellCount, 0, colluderShare)
	for hitCount := range shares {
		sparedShare := unselectedShare * shape.ComputeBinomial(cellCount-selectionCellCount, hitCount, colluderShare)
		shares[hitCount] += shape.ComputeBinomial(cellCount, hitCount, colluderShare) - sparedShare
		shares[0] += sparedShare
	}
	return shares
}

// tier is a group of suspects that first hops treat alike.
type tier int

const (
	tierOthers tier = iota
	tierLeading
	tierCount
)

// firstHopDrops is the effect of a FirstHopPolicy on one attempt. Its arrays are indexed by tier.
type firstHopDrops struct {
	cellCount       int
	posteriorShares [tierCount]float64
	dropShares      [tierCount][]float64
}

func (policy FirstHopPolicy) computeDrops(cellCount int, colluderShare float64) firstHopDrops {
	return firstHopDrops{
		cellCount:       cellCount,
		posteriorShares: [...]float64{1 - policy.LeadingShare, policy.LeadingShare},
		dropShares: [...][]float64{
			listDropShares(cellCount, policy.SelectionCellCount, colluderShare),
			listDropShares(cellCount, policy.LeadingCellCount, colluderShare),
		},
	}
}

// newObservation takes the likelihood by a suspect's dropped cells, given that none of them is
// among knownCount cells that were seen to pass. It takes all cells as equally likely to be dropped.
func (drops firstHopDrops) newObservation(knownCount int, getLikelihood func(dropCount int) float64) observation {
	seen := observation{posteriorShares: drops.posteriorShares}
	for dropCount := range drops.cellCount - knownCount + 1 {
		likelihood := getLikelihood(dropCount)
		eligibleShare := countSubsets(drops.cellCount-dropCount, knownCount) / countSubsets(drops.cellCount, knownCount)
		for group := range tierCount {
			if share := drops.posteriorShares[group] * drops.dropShares[group][dropCount] * eligibleShare; likelihood > 0 && share > 1e-9 {
				seen.classes[group] = append(seen.classes[group], suspectClass{share, likelihood})
				seen.probability += share * likelihood
			}
		}
	}
	for _, classes := range seen.classes {
		for index := range classes {
			classes[index].likelihoodRatio /= seen.probability
		}
	}
	return seen
}
