package model

import (
	"math"

	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/datagram"
)

// udpOverheadBytes is the size of the IPv4 and UDP headers.
const udpOverheadBytes = 20 + 8

const (
	// stepMs is the granularity of the slots and rounds that the model chooses.
	stepMs = 10
	// minSendMs covers the cells for the farthest children, which need the whole guard.
	minSendMs = 15
	// batchDeviationCount is how far above its mean a batch still leaves within its slot. A larger one
	// is late only if its path is among the slowest too.
	batchDeviationCount = 1.5

	// These three are measured in the simulator. pathProbeRate is the monitor's probes per relay and second,
	// controlMbps the probes, bitmaps and keepalives, and gossipOverhead the announcements, headers
	// and acknowledgments per payload byte.
	pathProbeRate  = 0.11
	controlMbps    = 0.08
	gossipOverhead = 0.14
)

func roundUpToStep(milliseconds float64) uint32 {
	return stepMs * uint32(math.Ceil(max(0, milliseconds)/stepMs))
}

// computeCellBits returns the wire size of one cell sent to a relay of layer,
// including parity datagrams.
func computeCellBits(parameters roster.Parameters, layer int) float64 {
	cellBytes := wire.Packet{Cell: &wire.Cell{}}.Size() + onion.GetHeaderSize(parameters, layer)
	layout := datagram.GetLayout(cellBytes, int(parameters.ParityFragments))
	return float64(8 * layout.DatagramCount() * (layout.DatagramSize + udpOverheadBytes))
}

// computeRoundBits returns the cells that one node causes per round, at broadcastRate.
func (design Design) computeRoundBits(broadcastRate float64) (bits float64) {
	parameters := design.Parameters
	treeCount, peerCount, roundSeconds := float64(parameters.TreesPerRound), design.Network.PeerCount, roster.ToDuration(parameters.RoundMs).Seconds()
	attemptRate := broadcastRate * design.settle().computeMeanAttemptCount(true) / float64(peerCount)
	tipShare := min(attemptRate*roundSeconds/treeCount, 1)
	for layer := 1; layer <= parameters.Fanout.LayerCount(); layer++ {
		tipCellCount := parameters.GetMeanArrivalCount(layer, peerCount) / parameters.GetReachingShare(layer, peerCount)
		cellCount := treeCount * tipCellCount * (tipShare + (1-tipShare)*parameters.GetCoverShare(layer, peerCount))
		bits += (cellCount + pathProbeRate*roundSeconds) * computeCellBits(parameters, layer)
	}
	return bits
}

// ComputeCellMbps returns a peer's mean cell traffic in each direction, in Mbit/s, at the
// network's load and full pace, when every peer is online and relays.
func (design Design) ComputeCellMbps() float64 {
	return design.computeRoundBits(design.Network.BroadcastRate) / float64(design.Parameters.RoundMs) / 1000
}

// ComputeQuietMbps returns all of a peer's traffic in each direction, while the network is quiet.
func (design Design) ComputeQuietMbps() float64 {
	intervalMs := design.Parameters.RoundMs * uint32(design.Parameters.GetQuietStride())
	return design.computeRoundBits(0)/float64(intervalMs)/1000 + controlMbps
}

// ComputeIngressRatio returns an honest peer's ingress per payload byte, or 0 without a load.
// Droppers that the monitor has left out still send their trees, which the others carry.
func (design Design) ComputeIngressRatio(payloadSize int) float64 {
	network := design.Network
	payloadMbps := network.BroadcastRate * float64(8*payloadSize) / 1e6
	if payloadMbps == 0 {
		return 0
	}
	return 1 + gossipOverhead + (design.ComputeCellMbps()*network.getCrowding()+controlMbps)/payloadMbps
}

// getCrowding returns the factor by which batches grow once the monitor has left out the droppers.
func (network Network) getCrowding() float64 {
	return 1 / (1 - network.AdversaryShare*network.DetectedShare/(1-network.OfflineShare))
}

// fitSlots returns parameters with the shortest SlotMs and BranchSlotMs in which
// a relay can forward a batch of mean batchSize at uplinkMbps before the guard time.
func fitSlots(parameters roster.Parameters, batchSize, uplinkMbps float64) roster.Parameters {
	fanout := parameters.Fanout
	peakBatchSize := batchSize + batchDeviationCount*math.Sqrt(batchSize)
	computeUploadMs := func(layer int) float64 {
		return peakBatchSize * computeCellBits(parameters, layer+1) / uplinkMbps / 1000
	}
	// Layer 1 forwards the largest cells. The leaves of a one-layer tree forward none.
	sendMs := roundUpToStep(computeUploadMs(min(1, fanout.LayerCount()-1)))
	parameters.SlotMs, parameters.BranchSlotMs = parameters.GetForwardingGuardMs()+sendMs, 0
	// With a merge, batch_size counts the cells that a relay sends.
	for layer := 1; layer < fanout.LayerCount() && parameters.MergeLayer == 0; layer++ {
		if childCount := float64(fanout.ChildCount(layer)); childCount > 1 {
			missingMs := childCount*computeUploadMs(layer) - float64(sendMs)
			parameters.BranchSlotMs = max(parameters.BranchSlotMs, roundUpToStep(missingMs/(childCount-1)))
		}
	}
	return parameters
}
