package roster

import (
	"fmt"
	"math"
	"slices"

	"treecast/internal/format/shape"
)

// A tree with a merge_layer has this shape:
//
//	layer    1  2 | 3 ...      | merge_layer, and any later layers
//	copies   separate stems     -> pair => pair              =>: each twin sends to both twins
//	decoys   end in layer 2
//
// A random number of its fanout[0] root cells are copies, and the others are decoys. From merge_layer on,
// each position of the tree is a pair of twins, which get the same cells and have the same children.

const (
	// DecoyLayer is where decoys end. A first hop cannot tell them from copies without a colluder there.
	DecoyLayer = 2
	// PairSize is the number of twins in a pair.
	PairSize = 2
	// maxArrivalFactor times batch_size bounds the cells that a relay receives. It sets the pool of the leaves, which send none.
	maxArrivalFactor = 3
	// maxRootCellCount bounds the first hops that one member can flood.
	maxRootCellCount = 16
)

// HasDecoys reports whether the copies of a tree leave in one round among decoys, and merge in a pair.
func (parameters Parameters) HasDecoys() bool {
	return parameters.MergeLayer != 0
}

// GetMinCopyCount returns the fewest copies of a tree with decoys.
func (parameters Parameters) GetMinCopyCount() int { return int(parameters.MinCopyCount) }

// GetMaxCopyCount returns the most copies of such a tree.
func (parameters Parameters) GetMaxCopyCount() int { return int(parameters.MaxCopyCount) }

// CanSplitTrees reports whether a tree can carry two bodies, each with at most half of its stems.
func (parameters Parameters) CanSplitTrees() bool {
	return parameters.HasDecoys() && parameters.GetMaxSplitCopyCount() >= parameters.GetMinCopyCount()
}

// GetMaxSplitCopyCount returns the most copies of each body of a split tree.
func (parameters Parameters) GetMaxSplitCopyCount() int { return parameters.GetMaxCopyCount() / 2 }

// GetMinAcknowledgmentCount returns the first hops that must acknowledge their root cells, or the sender counts the round as
// late. Fewer colluders cannot hide a late round, and colluders hold all the others in under one round of 20,000.
func (parameters Parameters) GetMinAcknowledgmentCount() int { return max(parameters.Fanout[0]/4, 2) }

// IsPairLayer reports whether each position of a tree in layer is a pair.
func (parameters Parameters) IsPairLayer(layer int) bool {
	return parameters.HasDecoys() && layer >= int(parameters.MergeLayer)
}

// CountTwins returns the relays of one position in layer: PairSize or 1.
func (parameters Parameters) CountTwins(layer int) int {
	if parameters.IsPairLayer(layer) {
		return PairSize
	}
	return 1
}

// CountRelays returns the most relays that one tree has in layer.
func (parameters Parameters) CountRelays(layer int) int {
	if parameters.IsPairLayer(layer) {
		return PairSize * parameters.Fanout.Width(layer) / parameters.Fanout[0]
	}
	return parameters.Fanout.Width(layer)
}

// GetMeanCopyCount returns the mean number of root cells that are copies.
func (parameters Parameters) GetMeanCopyCount() float64 {
	return float64(parameters.GetMinCopyCount()+parameters.GetMaxCopyCount()) / 2
}

// GetMeanArrivalCount is GetMeanWidth with the duplicates that the relays of layer discard.
func (parameters Parameters) GetMeanArrivalCount(layer, memberCount int) float64 {
	width := parameters.GetMeanWidth(layer, memberCount)
	if layer == int(parameters.MergeLayer) {
		return width * parameters.GetMeanCopyCount()
	}
	return width * float64(parameters.CountTwins(layer-1))
}

// GetPoolWidth returns the cells of one tree that batch_size divides into the pool of layer. With a merge,
// those are the cells that the layer sends, because the length of a slot depends on them.
func (parameters Parameters) GetPoolWidth(layer, memberCount int) float64 {
	if !parameters.HasDecoys() {
		return parameters.GetMeanWidth(layer, memberCount)
	}
	width := parameters.GetMeanArrivalCount(layer, memberCount) / maxArrivalFactor
	if layer < parameters.Fanout.LayerCount() {
		width = max(width, parameters.GetMeanArrivalCount(layer+1, memberCount))
	}
	return width
}

// ComputeTreeSuccess returns the probability that some leaf gets a tree, if each relay works with probability hopSuccess.
func (parameters Parameters) ComputeTreeSuccess(hopSuccess float64) float64 {
	if !parameters.HasDecoys() {
		return parameters.Fanout.PathProbability(hopSuccess)
	}
	minCount, maxCount := parameters.GetMinCopyCount(), parameters.GetMaxCopyCount()
	stemFailure, mergeFailure := 1-math.Pow(hopSuccess, float64(parameters.MergeLayer-1)), 0.0
	for copyCount := minCount; copyCount <= maxCount; copyCount++ {
		mergeFailure += math.Pow(stemFailure, float64(copyCount)) / float64(maxCount-minCount+1)
	}
	pairs := slices.Concat(shape.Fanout{1}, parameters.Fanout[parameters.MergeLayer:])
	return (1 - mergeFailure) * pairs.PathProbability(1-math.Pow(1-hopSuccess, PairSize))
}

func (parameters Parameters) validateCopies() error {
	rootCellCount := uint32(parameters.Fanout[0])
	if parameters.MinCopyCount < 1 || parameters.MinCopyCount > parameters.MaxCopyCount || parameters.MaxCopyCount > rootCellCount || rootCellCount > maxRootCellCount {
		return fmt.Errorf("min_copy_count is %d, max_copy_count is %d, and fanout begins with %d; expected them in ascending order, from 1 to %d",
			parameters.MinCopyCount, parameters.MaxCopyCount, rootCellCount, maxRootCellCount)
	}
	if layer := parameters.ThinningLayer; layer != 0 && layer <= DecoyLayer {
		return fmt.Errorf("thinning_layer is %d; expected 0, or a layer after %d, in which decoys end", layer, DecoyLayer)
	}
	return nil
}
