package model

import (
	"math"

	"treecast/internal/format/roster"
)

// A colluding first hop drops its cell, and knows whose it was. This file lists everything that
// colluders can then observe of one attempt, each with the exact likelihood of a suspect's drops.
// The root copies of a window count as a random subset of its cells, which is exact if fanout[0]
// or merge_window is 1.

// DropPolicy is what colluders drop. The monitor is assumed to catch none of it.
type DropPolicy struct {
	FirstHops FirstHopPolicy
	// DropsDelayed makes the delay layer drop the copies whose next relay is honest.
	DropsDelayed bool
	// DropsAtParents makes the parents of the merge relay drop every copy.
	DropsAtParents bool
	// MergeThreshold makes a merge relay drop a cell that has at most so many copies, or, if it is
	// negative, at least as many as its absolute value.
	MergeThreshold int
}

func (policy DropPolicy) dropsAtMerge(copyCount int) bool {
	return copyCount <= policy.MergeThreshold || policy.MergeThreshold < 0 && copyCount >= -policy.MergeThreshold
}

// window is one merged attempt under one policy.
type window struct {
	parameters    roster.Parameters
	policy        DropPolicy
	colluderShare float64
	// tailSuccess is the probability of a release once the merge relay has forwarded its cell.
	// It includes skipped windows, which look like a loss in the tail.
	tailSuccess float64
	// mixSize is the cells of honest senders in a batch.
	mixSize float64
	firstHopDrops
	// A copy that has passed its first hop reaches a colluding parent of the merge relay, which
	// sees its round, with knownShare, and an honest one with hiddenShare.
	knownShare, hiddenShare float64
}

func newWindow(design Design, policy DropPolicy) window {
	parameters, share := design.Parameters, design.Network.getRelayShares().adversarial
	survival := math.Pow(design.Network.getHopSuccess(false), float64(parameters.MergeLayer))
	attempt := window{
		parameters: parameters, policy: policy, colluderShare: share,
		tailSuccess:   parameters.GetSentShare() * parameters.Fanout[parameters.MergeLayer:].PathProbability(design.Network.getHopSuccess(false)),
		mixSize:       design.computeMixSize(int(parameters.MergeLayer)),
		firstHopDrops: policy.FirstHops.computeDrops(int(parameters.MergeWindow)*parameters.Fanout[0], share),
		knownShare:    survival * share, hiddenShare: survival * (1 - share),
	}
	if policy.DropsDelayed {
		attempt.hiddenShare *= 1 - share
	}
	return attempt
}

// computeLikelihood returns the probability that knownCount given cells reach colluding parents and
// hiddenCount others reach honest ones, if dropCount of the other cells were dropped.
func (attempt window) computeLikelihood(knownCount, hiddenCount, dropCount int) (likelihood float64) {
	parameters, otherCount := attempt.parameters, attempt.cellCount-knownCount
	lostShare := 1 - attempt.knownShare - attempt.hiddenShare
	for roundCount := parameters.GetMinCopyCount(); roundCount <= parameters.GetMaxCopyCount(); roundCount++ {
		copyCount := roundCount * parameters.Fanout[0]
		for passedCount := hiddenCount; passedCount <= copyCount-knownCount; passedCount++ {
			likelihood += countSubsets(otherCount-dropCount, passedCount) *
				countSubsets(dropCount, copyCount-knownCount-passedCount) / countSubsets(attempt.cellCount, copyCount) *
				countSubsets(passedCount, hiddenCount) * math.Pow(lostShare, float64(passedCount-hiddenCount))
		}
	}
	return likelihood * math.Pow(attempt.knownShare, float64(knownCount)) *
		math.Pow(attempt.hiddenShare, float64(hiddenCount)) /
		float64(parameters.GetMaxCopyCount()-parameters.GetMinCopyCount()+1)
}

// countArrivals returns the copies that reach the merge relay.
func (attempt window) countArrivals(knownCount, hiddenCount int) int {
	if attempt.policy.DropsAtParents {
		return hiddenCount
	}
	return knownCount + hiddenCount
}

// observeCopies returns the observation of knownCount rounds, with minHidden to maxHidden other copies.
func (attempt window) observeCopies(knownCount, minHidden, maxHidden int) observation {
	getLikelihood := func(dropCount int) (likelihood float64) {
		for hiddenCount := minHidden; hiddenCount <= maxHidden; hiddenCount++ {
			if attempt.countArrivals(knownCount, hiddenCount) > 0 {
				likelihood += attempt.computeLikelihood(knownCount, hiddenCount, dropCount)
			}
		}
		return likelihood * countSubsets(attempt.cellCount, knownCount)
	}
	return attempt.newObservation(knownCount, getLikelihood)
}

// computeArrivalShare returns the probability of a count at the merge relay that isCounted accepts,
// if dropCount of all cells were dropped.
func (attempt window) computeArrivalShare(dropCount int, isCounted func(int) bool) (share float64) {
	attempt.hiddenShare += attempt.knownShare * float64(attempt.countArrivals(1, 0))
	attempt.knownShare = 0
	for count := 1; count <= attempt.parameters.GetMaxCopyCount()*attempt.parameters.Fanout[0]; count++ {
		if isCounted(count) {
			share += attempt.computeLikelihood(0, count, dropCount)
		}
	}
	return share
}

// getLayerShare returns the probability that layer has a colluder below the merge relay.
func (attempt window) getLayerShare(layer int) float64 {
	return computeAtLeastOne(attempt.colluderShare, getCopyWidth(attempt.parameters.Fanout, layer))
}

// computeLinkShare returns the probability that colluders follow a release back to the input of layer.
// The parent of the leaves recognizes them in gossip. An earlier branching relay can mark a release
// instead, so no layer from GetSignalLayer on needs a colluder.
func (attempt window) computeLinkShare(layer int) float64 {
	share := 1.0
	for ; layer < attempt.parameters.GetSignalLayer(); layer++ {
		share *= attempt.getLayerShare(layer)
	}
	return share
}

// computeCrossingShare is computeLinkShare for the traces that cross exactly one honest layer.
func (attempt window) computeCrossingShare(layer int) (share float64) {
	signalLayer := attempt.parameters.GetSignalLayer()
	for honestLayer := layer; honestLayer < signalLayer; honestLayer++ {
		traceShare := (1 - attempt.getLayerShare(honestLayer)) * attempt.computeLinkShare(honestLayer+1)
		for earlierLayer := layer; earlierLayer < honestLayer; earlierLayer++ {
			traceShare *= attempt.getLayerShare(earlierLayer)
		}
		if honestLayer == signalLayer-1 {
			traceShare *= attempt.getLayerShare(signalLayer)
		}
		share += traceShare
	}
	return share
}

// listLinkedObservations returns what colluders see if they follow a release back to the merge.
// Behind an honest relay, every other window of its batch is a candidate too.
func (attempt window) listLinkedObservations() (observations []observation) {
	parameters, mergeLayer := attempt.parameters, int(attempt.parameters.MergeLayer)
	maxCount, length := parameters.GetMaxCopyCount()*parameters.Fanout[0], float64(parameters.MergeWindow)
	tailSuccess := attempt.tailSuccess
	directShare := tailSuccess * attempt.computeLinkShare(mergeLayer)
	tailCrossingShare := tailSuccess * attempt.colluderShare * attempt.computeCrossingShare(mergeLayer+1)
	mergeCrossingShare := tailSuccess*attempt.computeCrossingShare(mergeLayer) - tailCrossingShare
	tailWindowCount := attempt.mixSize / (1 + float64(attempt.cellCount)*(1-parameters.GetMergedShare()))
	mergeWindowCount := attempt.mixSize / length / float64(parameters.Fanout[0])
	for knownCount := range maxCount + 1 {
		for hiddenCount := range maxCount - knownCount + 1 {
			seen := attempt.observeCopies(knownCount, hiddenCount, hiddenCount)
			observations = append(observations, seen.scale(directShare, 0))
			observations = append(observations, seen.scale(tailCrossingShare, 0).dilute(1+tailWindowCount))
		}
		if knownCount > 0 {
			seen := attempt.observeCopies(knownCount, 0, maxCount-knownCount)
			observations = append(observations, seen.scale(mergeCrossingShare, 0).dilute(1+mergeWindowCount))
		}
	}
	return observations
}

// listOutcomes returns the success and the failure of the window, which a timer makes visible.
func (attempt window) listOutcomes() []observation {
	// A merge relay whose cell is linked to the release gains more by forwarding it.
	droppingShare := attempt.colluderShare - attempt.computeLinkShare(int(attempt.parameters.MergeLayer))
	computeSuccess := func(dropCount int) float64 {
		arrivalShare := attempt.computeArrivalShare(dropCount, func(int) bool { return true })
		droppedShare := droppingShare * attempt.computeArrivalShare(dropCount, attempt.policy.dropsAtMerge)
		return attempt.tailSuccess * (arrivalShare - droppedShare)
	}
	computeFailure := func(dropCount int) float64 { return 1 - computeSuccess(dropCount) }
	withheldShare := attempt.parameters.Fanout.ComputeWithheldShare(attempt.colluderShare)
	return []observation{
		attempt.newObservation(0, computeSuccess).scale(1, withheldShare),
		attempt.newObservation(0, computeFailure).scale(1, 1),
	}
}
