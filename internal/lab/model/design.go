package model

import (
	"math"

	"treecast/internal/format/leak"
	"treecast/internal/format/roster"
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
	// they drop everything. It applies to latency and traffic: exposure assumes none.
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

// NewPromisedNetwork returns the conditions for which the promises are made.
func NewPromisedNetwork(peerCount int) Network {
	return Network{
		PeerCount: peerCount, AdversaryShare: roster.ColluderShare, OfflineShare: 0.1, HopLoss: 0.005, ExcludedShare: 0.97, DetectedShare: 1,
		RevealedShare: 1, BroadcastRate: 200, ZipfExponent: 0.5, GossipSeconds: 1.1,
	}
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

func (network Network) countRelays() int {
	return int(network.getRelayShare() * float64(network.PeerCount))
}

// getAbsentShare returns the share of the relays that the bitmap leaves out.
func (network Network) getAbsentShare() float64 { return network.OfflineShare * network.ExcludedShare }

// toLeakNetwork lets the monitor leave out as many relays as are offline, whichever it chooses.
func (network Network) toLeakNetwork() leak.Network {
	colluderShare := network.AdversaryShare / network.getRelayShare()
	return leak.Network{
		DeskCount: float64(network.PeerCount), HonestShare: 1 - network.AdversaryShare, OnlineShare: network.getHonestShare(),
		ColluderShare: colluderShare, OutboundColluderShare: colluderShare, OfflineShare: network.OfflineShare,
		EligibleShare: 1 - network.OfflineShare, HiddenLeafShare: 1 - network.RevealedShare,
	}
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
	parameters, hopSuccess := design.Parameters, design.Network.getHopSuccess(adversaryDrops)
	success := parameters.ComputeTreeSuccess(hopSuccess)
	if parameters.MergeLayer != 0 {
		// A sender adds the twin of the relay that it draws, even if the bitmap leaves that twin out.
		pairLayerCount := float64(parameters.Fanout.LayerCount() + 1 - int(parameters.MergeLayer))
		success *= math.Pow(1-(1-hopSuccess)*hopSuccess*design.Network.getAbsentShare(), pairLayerCount)
	}
	return success
}

// computeCovertSuccess is ComputeSuccess against colluders that drop every copy and merged cell that no probe resembles,
// and withhold the tips that they can read.
func (design Design) computeCovertSuccess() float64 {
	tree, policy := design.getLeakTree(), leak.Policy{}
	if tree.MergeLayer != 0 {
		policy.StemDropCount, policy.Threshold = leak.MaxStemDropCount, tree.MaxCopyCount
	}
	attacker := leak.NewAttacker(tree, design.Network.toLeakNetwork())
	return design.ComputeSuccess(false) * (1 - attacker.NewAttack(policy).FailureShare) * (1 - attacker.GetWithheldShare())
}

// getBurstSize returns the attempts of a tip's burst after failedBurstCount failed ones, as package outbox chooses them.
func (design Design) getBurstSize(failedBurstCount int, traffic Traffic, adversaryDrops bool) int {
	parameters, hopSuccess := design.Parameters, design.Network.getHopSuccess(adversaryDrops)
	if parameters.MergeLayer == 0 {
		return parameters.ComputeBurstSize(hopSuccess)
	}
	size := min(max(failedBurstCount, 1), int(parameters.MaxBurstSize))
	if traffic == TrafficChannel || traffic == TrafficConversation {
		return size
	}
	// A single tip overlaps only as many attempts as it takes for one to be released.
	return int(min(float64(size), math.Round(1/parameters.ComputeTreeSuccess(hopSuccess))))
}

// computeMeanAttemptCount returns the attempts sent per single tip. Bursts are
// never cancelled, so the attempts after the first success count too.
func (design Design) computeMeanAttemptCount(adversaryDrops bool) float64 {
	burstSize := design.getBurstSize(0, TrafficOneShot, adversaryDrops)
	return float64(burstSize) / computeAtLeastOne(design.ComputeSuccess(adversaryDrops), burstSize)
}

func (design Design) getLeakTree() leak.Tree {
	return design.Parameters.NewLeakTree(design.Network.PeerCount)
}

// findLimit returns the longest conversation of which colluders name at most namedShare of the senders.
func (design Design) findLimit(namedShare float64) leak.Limit {
	return leak.FindLimit(design.getLeakTree(), design.Network.toLeakNetwork(), namedShare, roster.ConversationShare)
}

// estimateRetriedShare returns how often colluders name the sender of a single tip with burstCount bursts, if they
// have made each as large as they can.
func (design Design) estimateRetriedShare(exposure *leak.Exposure, burstCount int) float64 {
	attemptCount, maxSize := 0, int(design.Parameters.MaxBurstSize)
	for failedCount := range burstCount {
		if design.Parameters.MergeLayer == 0 {
			attemptCount += maxSize
		} else {
			attemptCount += design.getBurstSize(failedCount, TrafficChannel, true)
		}
	}
	return exposure.EstimateNamedShare(attemptCount, design.Network.getOnlineShare())
}
