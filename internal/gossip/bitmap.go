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

// exchangeBitmap pulls the availability bitmap from one outbound neighbor at a
// time, and serves it.
func (gossip *Gossip) exchangeBitmap(now clock.Instant, neighbor *link, frame *wire.Frame) {
	tracker := gossip.Availability
	if frame.Bitmap != nil && neighbor.isBitmapRequested {
		neighbor.isBitmapRequested, gossip.nextBitmapRequestAt = false, now.Local
		if err := tracker.Install(now.Network, frame.Bitmap); err != nil {
			gossip.Counters.Increment(counter.BitmapRejected)
		}
		gossip.markActive(now.Local)
	}
	if bitmap := tracker.GetNewest(now.Network); frame.IsBitmapRequested && bitmap != nil &&
		now.Local.Sub(neighbor.bitmapServedAt) >= bitmapInterval/2 {
		neighbor.bitmapServedAt = now.Local
		gossip.getFrame(neighbor).Bitmap = bitmap.Bytes()
	}
	if frame.Status != nil && neighbor.isOutbound && tracker.IsNeeded(now.Network, frame.Status.BitmapSerial) &&
		now.Local >= gossip.nextBitmapRequestAt && now.Local.Sub(neighbor.bitmapRequestedAt) >= bitmapInterval {
		neighbor.isBitmapRequested, neighbor.bitmapRequestedAt = true, now.Local
		gossip.nextBitmapRequestAt = now.Local.Add(gossip.getRequestTimeout())
		gossip.getFrame(neighbor).IsBitmapRequested = true
	}
}
