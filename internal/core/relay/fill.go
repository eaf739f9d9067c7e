package relay

import (
	"math"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/shape"
)

// fillHalfLife trades noise against how fast the estimate follows a change. A
// relay in a large network has a duty about every three seconds.
const fillHalfLife = 6 * time.Second

const (
	// Colluders can lower the cells at honest leaves to about minVisibleShare without losing a tree at
	// their own leaves. Allowing for that keeps a sender from undercounting the arrivals of its trees.
	minVisibleShare = 0.7
	// That allowance overestimates a healthy network. Up to maxLeafHopSuccess, it leaves a burst three trees.
	maxLeafHopSuccess = 0.977
)

// fillEstimator infers the share of cells that survive one hop from how full
// this node's batches are: layer l receives hopSuccess^(l-1) of its mean.
type fillEstimator struct {
	updatedAt       clock.Local
	received        float64
	expectedByLayer [shape.MaxLayerCount + 1]float64
	hopSuccess      float64
	hasEstimate     bool
}

func (estimator *fillEstimator) record(now clock.Local, layer, cellCount int, meanCellCount float64) {
	if layer == 1 {
		return // its cells have crossed no relay
	}
	decay := math.Exp2(-float64(now.Sub(estimator.updatedAt)) / float64(fillHalfLife))
	estimator.updatedAt = now
	estimator.received = estimator.received*decay + float64(cellCount)
	for index := range estimator.expectedByLayer {
		estimator.expectedByLayer[index] *= decay
	}
	estimator.expectedByLayer[layer] += meanCellCount

	low, high := 0.0, 1.0
	for range 10 {
		if middle := (low + high) / 2; estimator.predictCellCount(middle) < estimator.received {
			low = middle
		} else {
			high = middle
		}
	}
	estimator.hopSuccess, estimator.hasEstimate = high, true
}

func (estimator *fillEstimator) predictCellCount(hopSuccess float64) float64 {
	count, survival := 0.0, 1.0
	for _, expected := range estimator.expectedByLayer[1:] {
		count += expected * survival
		survival *= hopSuccess
	}
	return count
}

// recordFill measures a batch. Colluders that withhold their cover and drop only as first hops empty
// the first layers as much as a heavy loss in every hop would. Only the leaves show that most trees
// still arrive, and a sender must know that, because each arrival is evidence against it.
func (relay *Relay) recordFill(now clock.Instant, closed *batch) {
	parameters, memberCount := closed.generation.Parameters, closed.generation.GetThinningMemberCount()
	switch size := relay.getExpectedBatchSize(now.Network, closed); {
	case closed.layer <= parameters.GetFullLayerCount():
		relay.fill.record(now.Local, closed.layer, len(closed.cells), size)
	case closed.layer == parameters.Fanout.LayerCount():
		// Only cover is expected, so that a low load cannot lower the estimate.
		size *= parameters.GetCoverShare(closed.layer, memberCount) / parameters.GetReachingShare(closed.layer, memberCount)
		relay.leafFill.record(now.Local, closed.layer, len(closed.cells), minVisibleShare*size)
	}
}
