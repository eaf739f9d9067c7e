package leak

import (
	"cmp"
	"slices"

	"treecast/internal/format/shape"
)

// minClassShare is the share of the suspects below which a class is ignored.
const minClassShare = 1e-6

// class holds the suspects whose root cells the colluding first hops have seen and treated alike.
type class struct {
	share float64
	// passedShares[n] is the probability that n copies have passed their first hops, if the sender is in the class.
	passedShares []float64
}

// hits counts a suspect's root cells at colluding first hops. A cell is known to be a copy or a decoy if every relay up to
// DecoyLayer colludes.
type hits struct{ unknownCount, copyCount, decoyCount int }

// choice holds the suspects with equal hits, as they are if the first hops drop all of their cells, and if they drop none.
type choice struct {
	share             float64
	attacked, spared  []float64
	meanAttackedCount float64
}

// computeHypergeometric returns the probability that drawCount of totalCount items include hitCount of markedCount.
func computeHypergeometric(totalCount, markedCount, drawCount, hitCount int) float64 {
	if hitCount > markedCount || drawCount-hitCount > totalCount-markedCount {
		return 0
	}
	return shape.ComputeBinomial(markedCount, hitCount, 0.5) * shape.ComputeBinomial(totalCount-markedCount, drawCount-hitCount, 0.5) /
		shape.ComputeBinomial(totalCount, drawCount, 0.5)
}

// newChoice takes the probability of the numbers of unknown and known cells in seen.
func (tree Tree) newChoice(seen hits, share float64) choice {
	created := choice{attacked: make([]float64, tree.MaxCopyCount+1), spared: make([]float64, tree.MaxCopyCount+1)}
	knownCount, totalWeight := seen.copyCount+seen.decoyCount, 0.0
	for count := tree.MinCopyCount; count <= tree.MaxCopyCount; count++ {
		created.spared[count] = computeHypergeometric(tree.RootCellCount, count, knownCount, seen.copyCount)
		totalWeight += created.spared[count]
	}
	for count, weight := range created.spared {
		if weight == 0 {
			continue
		}
		created.spared[count] /= totalWeight
		remainingCount := count - seen.copyCount
		for lostCount := range min(remainingCount, seen.unknownCount) + 1 {
			probability := created.spared[count] * computeHypergeometric(tree.RootCellCount-knownCount, remainingCount, seen.unknownCount, lostCount)
			created.attacked[remainingCount-lostCount] += probability
			created.meanAttackedCount += probability * float64(remainingCount-lostCount)
		}
	}
	created.share = share * totalWeight / float64(tree.MaxCopyCount-tree.MinCopyCount+1)
	return created
}

// listChoices returns a choice for all hits, starting with those that leave the fewest copies.
func (tree Tree) listChoices(network Network) (choices []choice) {
	drawnShare, knownShare := tree.getDrawnShare(network, 1), 0.0
	if tree.MinCopyCount < tree.RootCellCount {
		knownShare = 1
		for layer := 2; layer <= tree.DecoyLayer; layer++ {
			knownShare *= tree.getDrawnShare(network, layer)
		}
	}
	for hitCount := range tree.RootCellCount + 1 {
		for knownCount := range hitCount + 1 {
			share := shape.ComputeBinomial(tree.RootCellCount, hitCount, drawnShare) * shape.ComputeBinomial(hitCount, knownCount, knownShare)
			for copyCount := 0; copyCount <= knownCount && share >= minClassShare; copyCount++ {
				if next := tree.newChoice(hits{hitCount - knownCount, copyCount, knownCount - copyCount}, share); next.share >= minClassShare {
					choices = append(choices, next)
				}
			}
		}
	}
	slices.SortStableFunc(choices, func(a, b choice) int { return cmp.Compare(a.meanAttackedCount, b.meanAttackedCount) })
	return choices
}

// listClasses lets the first hops attack the first attackedShare of the suspects in choices, and spare the others.
// That makes failures rare, so that each one says more.
func listClasses(choices []choice, attackedShare float64) (classes []class) {
	for _, option := range choices {
		share := min(option.share, attackedShare)
		attackedShare -= share
		classes = append(classes, class{share, option.attacked}, class{option.share - share, option.spared})
	}
	return slices.DeleteFunc(classes, func(candidate class) bool { return candidate.share <= 0 })
}
