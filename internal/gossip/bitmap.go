package gossip

import (
	"time"

	"treecast/internal/clock"
	"treecast/internal/counter"
	"treecast/internal/wire"
)

// bitmapInterval is the least time between two requests for the availability
// bitmap on one link, and twice that between two answers. A neighbor that
// advertises a bitmap and withholds it thus delays it by one request timeout.
const bitmapInterval = 2 * time.Second

// isBitmapAwaited reports whether the neighbor would pull the bitmap with this
// serial, and has not been told of it. Senders all switch to it within seconds, so
// it does not wait for the link's turn.
func (neighbor *link) isBitmapAwaited(serial uint64) bool {
	return !neighbor.isOutbound && serial > max(neighbor.bitmapSerial, neighbor.announcer.lastStatus.BitmapSerial)
}

// exchangeBitmap pulls the availability bitmap from one outbound neighbor at a
// time, and serves it as a delta from the one in the neighbor's Status.
func (gossip *Gossip) exchangeBitmap(now clock.Instant, neighbor *link, frame *wire.Frame) {
	tracker := gossip.Availability
	if frame.Status != nil {
		neighbor.bitmapSerial = frame.Status.BitmapSerial
	}
	if frame.Bitmap != nil && neighbor.isBitmapRequested {
		neighbor.isBitmapRequested, gossip.nextBitmapRequestAt = false, now.Local
		if err := tracker.Install(now.Network, frame.Bitmap); err != nil {
			gossip.Counters.Increment(counter.BitmapRejected)
		}
		gossip.markActive(now.Local)
	}
	if frame.IsBitmapRequested && tracker.GetSerial(now.Network) != 0 && now.Local.Sub(neighbor.bitmapServedAt) >= bitmapInterval/2 {
		neighbor.bitmapServedAt = now.Local
		gossip.getFrame(neighbor).Bitmap = tracker.EncodeNewest(now.Network, neighbor.bitmapSerial)
	}
	if frame.Status != nil && neighbor.isOutbound && tracker.IsNeeded(now.Network, frame.Status.BitmapSerial) &&
		now.Local >= gossip.nextBitmapRequestAt && now.Local.Sub(neighbor.bitmapRequestedAt) >= bitmapInterval {
		neighbor.isBitmapRequested, neighbor.bitmapRequestedAt = true, now.Local
		gossip.nextBitmapRequestAt = now.Local.Add(gossip.getRequestTimeout())
		gossip.getFrame(neighbor).IsBitmapRequested = true
	}
}
