package gossip

import (
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Windows bound the offers, requests, bodies and pushes of a link. These limits bound the work that a neighbor can
// cause without them, in one sweepInterval. An honest neighbor sends about 10 frames without a body in that time.
const (
	// Beyond maxPullingFrameCount frames that add no message, only the sweep looks for what to request from the link.
	maxPullingFrameCount = 32
	// Beyond maxMissCount requests for messages that the log lacks, the link's requests wait. Each searches the keys of all hours.
	maxMissCount = 8
	// A link is closed once its frames without requests and bodies cost more than maxFrameCost. That covers the frames of one silenceTimeout.
	maxFrameCost = 2048
	// A plain frame costs 1. A bitmap is expanded and parsed, and an epoch or a loss has signatures.
	bitmapCost, epochCost = 8, 64
)

// Each new link gets heads, offers and bodies without waiting, so a member can open
// only maxInboundBurstCount at once, and then one per redialDelay.
const (
	maxInboundBurstCount = 4
	inboundPeerCapacity  = 4096
)

// workMeter counts what a link has caused since the last sweep.
type workMeter struct{ idleFrameCount, missCount, frameCost int }

func (meter *workMeter) allowsPull() bool { return meter.idleFrameCount <= maxPullingFrameCount }

// chargeWork counts a frame before it is processed, and reports whether its link may stay open.
func (gossip *Gossip) chargeWork(neighbor *link, frame *wire.Frame) bool {
	meter := &neighbor.work
	if meter.idleFrameCount++; frame.Bitmap != nil {
		meter.frameCost += bitmapCost
	}
	if frame.Epoch != nil || frame.Loss != nil {
		meter.frameCost += epochCost
	}
	if len(frame.Requests) == 0 && len(frame.Bodies) == 0 && (frame.DirectoryMessage == nil || !gossip.isDirectoryPeer(neighbor.peer)) {
		meter.frameCost++
	}
	return meter.frameCost <= maxFrameCost
}

// admitInbound counts a new inbound link of peer, unless it has opened too many.
func (gossip *Gossip) admitInbound(now clock.Local, peer roster.Index) bool {
	refilledAt, _ := gossip.inboundRefilledAt.Get(peer)
	refilledAt = max(refilledAt, now).Add(redialDelay)
	if refilledAt.Sub(now) > maxInboundBurstCount*redialDelay {
		return false
	}
	gossip.inboundRefilledAt.Set(peer, refilledAt)
	return true
}
