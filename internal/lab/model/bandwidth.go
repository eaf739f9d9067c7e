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

// slotStepMs is the granularity of the slot lengths that fitSlots chooses.
const slotStepMs = 50

// computeCellBits returns the wire size of one cell sent to a relay of layer,
// including parity datagrams.
func computeCellBits(parameters roster.Parameters, layer int) float64 {
	prefixBytes := wire.Packet{Cell: &wire.Cell{}}.Size()
	cellBytes := prefixBytes + onion.GetHeaderSize(parameters.Fanout, layer) + wire.CellBodySize
	layout := datagram.GetLayout(cellBytes, int(parameters.ParityFragments))
	return float64(8 * layout.DatagramCount() * (layout.DatagramSize + udpOverheadBytes))
}

// ComputeCellMbps returns a peer's mean cell traffic in each direction, in
// Mbit/s, when every peer is online and relays. Broadcasts replace cover, so it
// does not depend on the load or on the attempt count.
func ComputeCellMbps(parameters roster.Parameters) float64 {
	treeBits := 0.0
	for layer := 1; layer <= parameters.Fanout.LayerCount(); layer++ {
		treeBits += float64(parameters.Fanout.Width(layer)) * computeCellBits(parameters, layer)
	}
	return treeBits / float64(parameters.RoundMs) / 1000
}

// fitSlots returns parameters with the shortest SlotMs and BranchSlotMs in which
// every relay can forward a batch of batchSize at uplinkMbps before the guard time. Batch
// sizes are Poisson, so the slots cover the mean plus three standard deviations.
func fitSlots(parameters roster.Parameters, batchSize, uplinkMbps float64) roster.Parameters {
	roundUp := func(milliseconds float64) uint32 {
		return slotStepMs * uint32(math.Ceil(max(0, milliseconds)/slotStepMs))
	}
	fanout := parameters.Fanout
	peakBatchSize := batchSize + 3*math.Sqrt(batchSize)
	computeUploadMs := func(layer int) float64 {
		return peakBatchSize * computeCellBits(parameters, layer+1) / uplinkMbps / 1000
	}
	// Layer 1 forwards the largest cells. The leaves of a one-layer tree forward none.
	sendMs := roundUp(computeUploadMs(min(1, fanout.LayerCount()-1)))
	parameters.SlotMs, parameters.BranchSlotMs = parameters.GuardMs+sendMs, 0
	for layer := 1; layer < fanout.LayerCount(); layer++ {
		if childCount := float64(fanout.ChildCount(layer)); childCount > 1 {
			missingMs := childCount*computeUploadMs(layer) - float64(sendMs)
			parameters.BranchSlotMs = max(parameters.BranchSlotMs, roundUp(missingMs/(childCount-1)))
		}
	}
	return parameters
}
