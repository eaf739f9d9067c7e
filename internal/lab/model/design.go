package model

import (
	"math"

	"treecast/internal/format/roster"
)

// Network describes the peers and their traffic. Adversarial peers are always
// online, so AdversaryShare and OfflineShare are disjoint.
type Network struct {
	PeerCount      int     `json:"peers"`
	AdversaryShare float64 `json:"adversary"`
	OfflineShare   float64 `json:"offline"`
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

// relayShares are the probabilities for one sampled relay. They sum to 1.
type relayShares struct{ honest, adversarial, offline float64 }

func (network Network) getRelayShares() relayShares {
	sampledShare := 1 - network.OfflineShare*network.ExcludedShare
	return relayShares{
		honest:      network.getHonestShare() / sampledShare,
		adversarial: network.AdversaryShare / sampledShare,
		offline:     network.OfflineShare * (1 - network.ExcludedShare) / sampledShare,
	}
}

// Design is a set of protocol parameters in a network. Every node emits one
// tree per round. Its methods require a valid Network and valid Parameters.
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

// ComputeSuccess returns the probability that one attempt is released, when the
// adversary either drops or relays everything.
func (design Design) ComputeSuccess(adversaryDrops bool) float64 {
	shares := design.Network.getRelayShares()
	if adversaryDrops {
		return design.Parameters.Fanout.PathProbability(shares.honest)
	}
	return design.Parameters.Fanout.PathProbability(1 - shares.offline)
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
	cellCount := float64(design.Network.PeerCount * design.Parameters.Fanout.Width(layer))
	batchSize := min(float64(design.Parameters.BatchSize), cellCount/float64(design.Parameters.MinPoolSize))
	return batchSize * design.Network.getHonestShare()
}
