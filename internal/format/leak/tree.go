// Package leak calculates how often colluders name the sender of linked tips. Its attacker adds up, in one score per
// suspect, the evidence from drops, from chains of colluders, and from traces to the release. Nodes derive their leak
// budget from it, and docs/model.md states its assumptions.
package leak

import "math"

const (
	// naturalHopSuccess is the share of cells that a working relay forwards in time. A higher value makes failures more informative.
	naturalHopSuccess = 0.995
	// mixedCellShare of the honest senders' cells are left in a batch after losses and the colluders' drops.
	mixedCellShare = 0.9
)

// Tree describes the cells of one attempt.
type Tree struct {
	// RootCellCount cells leave the sender. A uniformly random number of them, from MinCopyCount to MaxCopyCount, are copies.
	RootCellCount, MinCopyCount, MaxCopyCount int
	// DecoyLayer is the layer in which the other root cells end.
	DecoyLayer int
	// MergeLayer is the first layer that all copies share, or 0 if each reaches its own leaves.
	MergeLayer int
	// Layers[0] is layer 1.
	Layers []Layer
	// BurstSizes has the attempts of each burst of a tip. The last size repeats.
	BurstSizes []int
	// SkipShare of the attempts are cover, and so fail whatever colluders do.
	SkipShare float64
}

// Layer describes the relays of one layer.
type Layer struct {
	// Width relays get the ciphertext of one copy.
	Width int
	// IsOutbound: Network.OutboundColluderShare applies to the layer.
	IsOutbound bool
	// BatchSize is the mean number of distinct cells at one relay, if every desk sends cover and every relay is listed.
	BatchSize float64
	// GroupSize is the number of relays, or of pairs, among which the sender chooses for a given parent.
	GroupSize float64
	// CoverShare of the cover trees reach this layer.
	CoverShare float64
	// ControlShare is the probability that one colluder keeps the layer's honest relays from forwarding the cell, by filling their
	// batches or their edges. It then decides alone which relays of the next layer get the cell.
	ControlShare float64
}

// Network describes the desks and the colluders among them.
type Network struct {
	// DeskCount includes the colluders. HonestShare of the desks are honest, and OnlineShare are also online.
	DeskCount, HonestShare, OnlineShare float64
	// ColluderShare is a share of the public relays, and OutboundColluderShare one of the relays that serve the outbound layers.
	ColluderShare, OutboundColluderShare float64
	// OfflineShare is a share of all relays.
	OfflineShare float64
	// EligibleShare of the relays are listed in the bitmap. The monitor may have left out those that help colluders most.
	EligibleShare float64
	// HiddenLeafShare of the honest leaves release a tip without gossip showing colluders where.
	HiddenLeafShare float64
}

func (network Network) getColluderShare(layer Layer) float64 {
	if layer.IsOutbound {
		return network.OutboundColluderShare
	}
	return network.ColluderShare
}

// getDrawnShare returns the probability that a relay drawn for layer, counted from 1, colludes.
func (tree Tree) getDrawnShare(network Network, layer int) float64 {
	return min(network.getColluderShare(tree.Layers[max(layer, 1)-1])/network.EligibleShare, 1)
}

func (network Network) countHonestDesks() float64 { return network.DeskCount * network.HonestShare }

// getMixSize returns the number of honest senders' cells among which an honest relay of layer hides one. That is the
// cell itself and a Poisson number of others, whose geometric mean is about 0.5 above the mean batch.
func (network Network) getMixSize(layer Layer) float64 {
	return max(layer.BatchSize*mixedCellShare*network.OnlineShare/network.EligibleShare+0.5, 1)
}

// layerShares are the probabilities that a layer has no colluder, that it has one but an honest relay forwards the cell too, and that colluders control it.
type layerShares struct{ honest, mixed, held float64 }

func (network Network) getLayerShares(layer Layer) layerShares {
	raise := func(share float64) float64 { return math.Pow(share, float64(layer.Width)) }
	colluderShare := network.getColluderShare(layer)
	colluding := min((1-raise(1-colluderShare))/network.EligibleShare, 1)
	held := min((raise(colluderShare+network.OfflineShare)-raise(network.OfflineShare))/network.EligibleShare, colluding)
	held += (colluding - held) * layer.ControlShare
	return layerShares{1 - colluding, colluding - held, held}
}

// getStemLength returns the number of layers in which the copies are separate.
func (tree Tree) getStemLength() int {
	if tree.MergeLayer == 0 {
		return len(tree.Layers)
	}
	return tree.MergeLayer - 1
}

func (tree Tree) getMeanCopyCount() float64 { return float64(tree.MinCopyCount+tree.MaxCopyCount) / 2 }

// computeSurvival returns the probability that a cell crosses layers if nobody drops it on purpose.
func computeSurvival(layers []Layer) float64 {
	survival := 1.0
	for _, layer := range layers {
		survival *= 1 - math.Pow(1-naturalHopSuccess, float64(layer.Width))
	}
	return survival
}

// computeWithheldShare returns the probability that colluders read a tip at a leaf and keep it from the honest leaves.
func (tree Tree) computeWithheldShare(network Network) float64 {
	// heldShare is the probability that no honest relay forwards the cell. Before a merge, colluders need every copy for that.
	heldShare := 0.0
	for count := tree.MinCopyCount; count <= tree.MaxCopyCount && tree.MergeLayer != 0; count++ {
		heldShare += math.Pow(tree.getDrawnShare(network, tree.getStemLength()), float64(count)) / float64(tree.MaxCopyCount-tree.MinCopyCount+1)
	}
	for _, layer := range tree.Layers[min(tree.getStemLength(), len(tree.Layers)-1):] {
		shares := network.getLayerShares(layer)
		heldShare = shares.held + shares.mixed*heldShare
	}
	if tree.MergeLayer == 0 {
		return math.Pow(heldShare, float64(tree.MinCopyCount))
	}
	return heldShare
}

// computeAttemptCount returns the mean attempts of a tip, if each fails with probability retryShare.
func (tree Tree) computeAttemptCount(retryShare float64) (attemptCount float64) {
	reachedShare, lastIndex := 1.0, len(tree.BurstSizes)-1
	for _, size := range tree.BurstSizes[:lastIndex] {
		attemptCount += reachedShare * float64(size)
		reachedShare *= math.Pow(retryShare, float64(size))
	}
	size := float64(tree.BurstSizes[lastIndex])
	return attemptCount + reachedShare*size/max(1-math.Pow(retryShare, size), 0.01)
}
