package model

import (
	"math"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// Network describes the peers and their traffic. Adversarial peers are always
// online, so AdversaryShare and OfflineShare are disjoint.
type Network struct {
	PeerCount      int     `json:"peers"`
	AdversaryShare float64 `json:"adversary"`
	OfflineShare   float64 `json:"offline"`
	// NatShare is the share of honest peers that cannot relay. Adversarial peers all can.
	NatShare float64 `json:"nat"`
	// HopLoss is the share of cells that a working relay misses, as late or incomplete.
	HopLoss float64 `json:"hop_loss"`
	// ExcludedShare is the share of offline peers that relay pools leave out.
	ExcludedShare float64 `json:"excluded"`
	// DetectedShare is the share of adversarial peers that the monitor leaves out once
	// they drop everything. It applies to latency alone: exposure assumes no monitor.
	DetectedShare float64 `json:"detected"`
	// RevealedShare is the share of honest leaves whose release the adversary
	// locates by observing gossip.
	RevealedShare float64 `json:"revealed"`
	// BroadcastRate is the network's load in broadcasts per second.
	BroadcastRate float64 `json:"rate"`
	// ZipfExponent skews that load: the sender of rank r has weight r^-ZipfExponent.
	ZipfExponent float64 `json:"zipf"`
	// GossipSeconds is the time from a release to delivery at 99% of peers.
	GossipSeconds float64 `json:"gossip_s"`
}

// Validate checks the range of each field.
func (network Network) Validate() error {
	return checkLimits(
		limit{"peers", float64(network.PeerCount), 100, 10_000_000},
		limit{"adversary", network.AdversaryShare, 0, 0.9},
		limit{"offline", network.OfflineShare, 0, 0.9},
		limit{"adversary plus offline", network.AdversaryShare + network.OfflineShare, 0, 0.9},
		limit{"nat", network.NatShare, 0, 0.9},
		limit{"hop-loss", network.HopLoss, 0, 0.5},
		limit{"excluded", network.ExcludedShare, 0, 1},
		limit{"detected", network.DetectedShare, 0, 1},
		limit{"revealed", network.RevealedShare, 0, 1},
		limit{"rate", network.BroadcastRate, 0, 10_000},
		limit{"zipf", network.ZipfExponent, 0, 2},
		limit{"gossip-s", network.GossipSeconds, 0, 600},
	)
}

// getHonestShare returns the share of peers that are honest and online.
func (network Network) getHonestShare() float64 {
	return 1 - network.AdversaryShare - network.OfflineShare
}

// getOnlineShare returns the share of the honest peers that are online.
func (network Network) getOnlineShare() float64 {
	return network.getHonestShare() / (1 - network.AdversaryShare)
}

// getRelayShare returns the share of all peers that can relay.
func (network Network) getRelayShare() float64 {
	return 1 - network.NatShare*(1-network.AdversaryShare)
}

// relayShares are the probabilities for one sampled relay. They sum to 1.
type relayShares struct{ honest, adversarial, offline float64 }

func (network Network) getRelayShares() relayShares {
	honestShare := network.getHonestShare() * (1 - network.NatShare)
	offlineShare := network.OfflineShare * (1 - network.ExcludedShare) * (1 - network.NatShare)
	sampledShare := honestShare + network.AdversaryShare + offlineShare
	return relayShares{honestShare / sampledShare, network.AdversaryShare / sampledShare, offlineShare / sampledShare}
}

// getHopSuccess returns the probability that one relay forwards a cell, when the adversary
// either drops or relays everything.
func (network Network) getHopSuccess(adversaryDrops bool) float64 {
	shares := network.getRelayShares()
	if adversaryDrops {
		return shares.honest * (1 - network.HopLoss)
	}
	return (1 - shares.offline) * (1 - network.HopLoss)
}

// Design is a set of protocol parameters in a network.
// Its methods require a valid Network and valid Parameters.
type Design struct {
	Network    Network
	Parameters roster.Parameters
	// BurstFailureTarget sets the burst size: the least attempt count that fails
	// with at most this probability, capped by Parameters.MaxBurstSize.
	BurstFailureTarget float64
}

// settle returns the design after the monitor has left out the droppers that it detects.
func (design Design) settle() Design {
	network := &design.Network
	if detected := network.AdversaryShare * network.DetectedShare; detected > 0 {
		network.ExcludedShare = (network.OfflineShare*network.ExcludedShare + detected) / (network.OfflineShare + detected)
		network.AdversaryShare, network.OfflineShare, network.DetectedShare = network.AdversaryShare-detected, network.OfflineShare+detected, 0
	}
	return design
}

// removeDirectory returns the design with pools that leave out nobody.
func (design Design) removeDirectory() Design {
	design.Network.ExcludedShare, design.Network.DetectedShare = 0, 0
	return design
}

// ComputeSuccess returns the probability that one attempt is released, when the
// adversary either drops or relays everything.
func (design Design) ComputeSuccess(adversaryDrops bool) float64 {
	return design.Parameters.Fanout.PathProbability(design.Network.getHopSuccess(adversaryDrops))
}

// computeWindowSuccess is ComputeSuccess for a window.
func (design Design) computeWindowSuccess(adversaryDrops bool) (success float64) {
	parameters, hopSuccess := design.Parameters, design.Network.getHopSuccess(adversaryDrops)
	stemSuccess := math.Pow(hopSuccess, float64(parameters.MergeLayer-1))
	tailSuccess := hopSuccess * parameters.Fanout[parameters.MergeLayer:].PathProbability(hopSuccess)
	minCount, maxCount := parameters.GetMinCopyCount(), parameters.GetMaxCopyCount()
	for count := minCount; count <= maxCount; count++ {
		success += tailSuccess * computeAtLeastOne(stemSuccess, count*parameters.Fanout[0]) / float64(maxCount-minCount+1)
	}
	return success
}

// computeCovertSuccess is computeWindowSuccess against colluders that drop delayed copies and
// cells of which several copies merge, and withhold the releases that they can read.
func (design Design) computeCovertSuccess() (success float64) {
	parameters, hopSuccess, colluderShare := design.Parameters, design.Network.getHopSuccess(false), design.Network.getRelayShares().adversarial
	delayedShare := 1 - 1/float64(parameters.MergeWindow)
	stemSuccess := math.Pow(hopSuccess, float64(parameters.MergeLayer-1)) * (1 - delayedShare*computeAtLeastOne(colluderShare, 2))
	tailSuccess := hopSuccess * parameters.Fanout[parameters.MergeLayer:].PathProbability(hopSuccess) * (1 - parameters.Fanout.ComputeWithheldShare(colluderShare))
	minCount, maxCount := parameters.GetMinCopyCount(), parameters.GetMaxCopyCount()
	for count := minCount; count <= maxCount; count++ {
		copyCount := count * parameters.Fanout[0]
		mergeSuccess := (1-colluderShare)*computeAtLeastOne(stemSuccess, copyCount) + colluderShare*shape.ComputeBinomial(copyCount, 1, stemSuccess)
		success += tailSuccess * mergeSuccess / float64(maxCount-minCount+1)
	}
	return success
}

// ComputeBurstSize returns the attempts per burst, when the adversary either
// drops or relays everything.
func (design Design) ComputeBurstSize(adversaryDrops bool) int {
	failure := 1 - design.ComputeSuccess(adversaryDrops)
	size := 1
	for size < int(design.Parameters.MaxBurstSize) && math.Pow(failure, float64(size)) > design.BurstFailureTarget {
		size++
	}
	return size
}

// computeMeanAttemptCount returns the attempts sent per broadcast. Bursts are
// never cancelled, so the attempts after the first success count too.
func (design Design) computeMeanAttemptCount(adversaryDrops bool) float64 {
	burstSize := design.ComputeBurstSize(adversaryDrops)
	return float64(burstSize) / computeAtLeastOne(design.ComputeSuccess(adversaryDrops), burstSize)
}

// computeMixSize returns the mean number of cells from honest senders that are
// addressed to one relay of layer. The adversary subtracts its own cells from a
// batch, and offline peers send none.
func (design Design) computeMixSize(layer int) float64 {
	parameters, peerCount := design.Parameters, design.Network.PeerCount
	treeCount := float64(peerCount * int(parameters.TreesPerRound))
	plannedCount := treeCount * parameters.GetMeanWidth(layer, peerCount)
	poolSize := max(plannedCount/float64(parameters.BatchSize), float64(parameters.MinPoolSize))
	return treeCount * design.computeWidth(layer, 0) / poolSize * design.Network.getHonestShare()
}

// computeWidth returns the mean cells of one tree in layer, if messageShare of the trees carry a
// one-shot broadcast. The others are cover, which thins out and whose windows merge.
func (design Design) computeWidth(layer int, messageShare float64) float64 {
	parameters := design.Parameters
	coverShare := parameters.GetCoverShare(layer, design.Network.PeerCount)
	if parameters.MergeLayer != 0 && layer > int(parameters.MergeLayer) {
		coverShare *= 1 - parameters.GetMergedShare() + 1/float64(parameters.Fanout[0]*int(parameters.MergeWindow))
	}
	return (messageShare + (1-messageShare)*coverShare) * float64(parameters.Fanout.Width(layer))
}
