package roster

import (
	"fmt"
	"math"
	"slices"
)

const (
	// MergedCoverShare is the share of cover trees that merge. A relay of the merge layer can
	// recognize a merged tree, so both kinds need cover.
	MergedCoverShare = 0.5
	// minCoverShare ends the halving of cover. Colluders can send all of their trees to the
	// leaves, and below this share a fifth of the members would overflow the last pools.
	minCoverShare = 1.0 / 8
	// minMergeLayer leaves a sender two hops after the first to steer each copy to one relay.
	minMergeLayer = 4
)

func (parameters Parameters) validateLayers() error {
	fanout, mergeLayer := parameters.Fanout, int(parameters.MergeLayer)
	if int(parameters.ThinningLayer) >= fanout.LayerCount() {
		return fmt.Errorf("thinning_layer is %d; expected 0, or a layer before the last of fanout %s",
			parameters.ThinningLayer, fanout)
	}
	if mergeLayer != 0 && (mergeLayer < minMergeLayer || mergeLayer >= fanout.LayerCount() || slices.Max(fanout[1:mergeLayer]) > 1) {
		return fmt.Errorf("merge_layer is %d; expected 0, or a layer from %d on that is before the last of fanout %s "+
			"and that no branching relay precedes", mergeLayer, minMergeLayer, fanout)
	}
	return nil
}

// Override applies setValues, which must be repeatable. merge_layer and thinning_layer refer to
// a fanout, so if setValues changes the fanout, they are 0 unless it sets them too.
func (parameters *Parameters) Override(setValues func() error) error {
	previousFanout := slices.Clone(parameters.Fanout)
	if err := setValues(); err != nil || slices.Equal(parameters.Fanout, previousFanout) {
		return err
	}
	parameters.MergeLayer = 0
	parameters.ThinningLayer = 0
	return setValues()
}

// GetFullLayerCount returns the number of first layers that mix every root copy of every tree.
func (parameters Parameters) GetFullLayerCount() int {
	count := parameters.Fanout.LayerCount()
	if parameters.MergeLayer != 0 {
		count = int(parameters.MergeLayer) - 1
	}
	if parameters.ThinningLayer != 0 {
		count = min(count, int(parameters.ThinningLayer))
	}
	return count
}

// getCapacityShare returns the share of all trees that carry a message at max_broadcast_rate.
func (parameters Parameters) getCapacityShare(memberCount int) float64 {
	broadcastCount := float64(parameters.MaxBroadcastRate) * ToDuration(parameters.RoundMs).Seconds()
	return min(broadcastCount/float64(memberCount*int(parameters.TreesPerRound)), 1)
}

// GetCoverShare returns the share of cover trees that reach layer. It halves with each layer
// after thinning_layer, but stays above the share of messages at the network's capacity.
func (parameters Parameters) GetCoverShare(layer, memberCount int) float64 {
	if parameters.ThinningLayer == 0 {
		return 1
	}
	halvingCount := max(layer-int(parameters.ThinningLayer), 0)
	return max(math.Ldexp(1, -halvingCount), minCoverShare, parameters.getCapacityShare(memberCount))
}

// GetMeanWidth returns the mean number of cells of one tree in layer, at half the network's capacity.
func (parameters Parameters) GetMeanWidth(layer, memberCount int) float64 {
	coverShare := parameters.GetCoverShare(layer, memberCount)
	reachingShare := coverShare + (1-coverShare)*parameters.getCapacityShare(memberCount)/2
	width := reachingShare * float64(parameters.Fanout.Width(layer))
	if parameters.MergeLayer != 0 && layer > int(parameters.MergeLayer) {
		width *= 1 - MergedCoverShare + MergedCoverShare/float64(parameters.Fanout[0])
	}
	return width
}
