package model

import (
	"math"
	"math/rand/v2"

	"treecast/internal/format/shape"
)

// maxCrossingCount is the most honest relays that the adversary crosses on one
// trace. Each crossing divides the evidence by the mix size.
const maxCrossingCount = 3

// candidateCounts holds expected numbers of suspects, indexed by the number of
// honest relays that their traces cross.
type candidateCounts [maxCrossingCount + 1]float64

// addScaled adds factor times other, whose traces gain crossingCount crossings.
func (counts *candidateCounts) addScaled(other candidateCounts, factor float64, crossingCount int) {
	for index := crossingCount; index < len(counts); index++ {
		counts[index] += factor * other[index-crossingCount]
	}
}

// layerView is what the adversary sees of one layer under one root copy.
type layerView struct {
	// hasAdversary is set if an adversarial relay received the cell. That relay
	// links the layer's input ciphertext to its output ciphertext.
	hasAdversary bool
	// knownCount is the number of honest relays known to carry the cell: parents
	// of adversarial relays, or leaves that gossip reveals.
	knownCount int
	// matchCount is the number of known relays that have an adversarial parent.
	matchCount int
}

// outcome says whether an attempt is released under either extreme behavior.
type outcome struct{ releasedIfRelaying, releasedIfDropping bool }

// tracer samples relay trees, and follows each one from the released message
// back to its sender as an adversary that relays everything would.
type tracer struct {
	random *rand.Rand
	// tailSource is reset for each copy of a window, so that all draw the same relays from the merge on.
	tailSource *rand.PCG
	tailRandom *rand.Rand
	// mergeLayer is 0 unless an attempt is a window of minCopyCount to maxCopyCount trees.
	mergeLayer, minCopyCount, maxCopyCount int
	fanout                                 shape.Fanout
	shares                                 relayShares
	revealedShare                          float64
	// decoysByLayer holds the false suspects that crossing one honest relay yields.
	decoysByLayer []candidateCounts

	// State of the attempt being sampled.
	views   []layerView
	outcome outcome
}

func newTracer(design Design, random *rand.Rand) *tracer {
	tailSource := rand.NewPCG(0, 0)
	return &tracer{
		random:        random,
		tailSource:    tailSource,
		tailRandom:    rand.New(tailSource),
		fanout:        design.Parameters.Fanout,
		shares:        design.Network.getRelayShares(),
		revealedShare: design.Network.RevealedShare,
		decoysByLayer: computeDecoys(design),
		views:         make([]layerView, design.Parameters.Fanout.LayerCount()+1),
	}
}

// computeDecoys returns, for each layer, the expected number of senders to which
// the other cells in an honest relay's batch can be traced.
func computeDecoys(design Design) []candidateCounts {
	fanout, shares := design.Parameters.Fanout, design.Network.getRelayShares()
	parentIsAdversarial := shares.adversarial / (1 - shares.offline)
	computeNoAdversarialSibling := func(layer int) float64 {
		return math.Pow(1-shares.adversarial, float64(getCopyWidth(fanout, layer)-1))
	}
	decoys := make([]candidateCounts, fanout.LayerCount()+1)
	// suspects[layer] are the senders to which an adversarial relay of that layer
	// traces one cell. In layer 1 it sees the sender.
	suspects := make([]candidateCounts, fanout.LayerCount()+1)
	suspects[1][0] = 1
	for layer := 2; layer <= fanout.LayerCount(); layer++ {
		// An adversarial sibling would have identified the cell as another one.
		visibleCellCount := design.computeMixSize(layer) * math.Pow(1-shares.offline, float64(layer-2)) *
			shares.adversarial * computeNoAdversarialSibling(layer)
		decoys[layer].addScaled(suspects[layer-1], visibleCellCount, 0)

		parentLayerIsHonest := (1 - parentIsAdversarial) * computeNoAdversarialSibling(layer-1)
		suspects[layer].addScaled(suspects[layer-1], 1-parentLayerIsHonest, 0)
		suspects[layer].addScaled(suspects[layer-2], parentLayerIsHonest*parentIsAdversarial, 1)
		suspects[layer].addScaled(decoys[layer-1], parentLayerIsHonest, 1)
	}
	return decoys
}

// sampleAttempt samples one tree or window and adds what it reveals to evidence.
func (tracer *tracer) sampleAttempt(evidence *evidence) outcome {
	tracer.outcome = outcome{}
	treeCount, tailSeed := 1, uint64(0)
	if tracer.mergeLayer != 0 {
		treeCount = tracer.minCopyCount + tracer.random.IntN(tracer.maxCopyCount-tracer.minCopyCount+1)
		tailSeed = tracer.random.Uint64()
	}
	for range treeCount * tracer.fanout[0] {
		tracer.tailSource.Seed(tailSeed, tailSeed)
		clear(tracer.views)
		tracer.sampleRelay(1, false, true)
		tracer.traceCopy(evidence)
	}
	return tracer.outcome
}

// sampleRelay samples one relay and its subtree, and reports whether the relay
// is adversarial.
func (tracer *tracer) sampleRelay(layer int, parentIsAdversarial, pathIsHonest bool) bool {
	random := tracer.random
	if tracer.mergeLayer != 0 && layer >= tracer.mergeLayer {
		random = tracer.tailRandom
	}
	draw := random.Float64()
	if draw < tracer.shares.offline {
		return false
	}
	isAdversarial := draw < tracer.shares.offline+tracer.shares.adversarial
	pathIsHonest = pathIsHonest && !isAdversarial
	isKnown := false
	if layer == tracer.fanout.LayerCount() {
		tracer.outcome.releasedIfRelaying = true
		tracer.outcome.releasedIfDropping = tracer.outcome.releasedIfDropping || pathIsHonest
		isKnown = random.Float64() < tracer.revealedShare
	}
	for range tracer.fanout.ChildCount(layer) {
		isKnown = tracer.sampleRelay(layer+1, isAdversarial, pathIsHonest) || isKnown
	}
	view := &tracer.views[layer]
	if isAdversarial {
		view.hasAdversary = true
	} else if isKnown {
		view.knownCount++
		if parentIsAdversarial {
			view.matchCount++
		}
	}
	return isAdversarial
}

// traceCopy walks the sampled root copy from its leaves to the sender.
func (tracer *tracer) traceCopy(evidence *evidence) {
	crossingCount := 0
	for layer := tracer.fanout.LayerCount(); layer >= 1; layer-- {
		view := tracer.views[layer]
		// Only the true ciphertext was sent to two of the known relays.
		if view.hasAdversary || view.matchCount >= 2 {
			continue
		}
		crossingCount++
		evidence.decoys.addScaled(tracer.decoysByLayer[layer], float64(view.knownCount), crossingCount)
		if view.matchCount == 0 || crossingCount > maxCrossingCount {
			return
		}
	}
	evidence.senderTraceCounts[crossingCount]++
}
