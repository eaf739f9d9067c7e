package gossip

import (
	"time"

	"treecast/internal/clock"
	"treecast/internal/counter"
	"treecast/internal/wire"
)

// bitmapInterval is the least time between two requests for the availability
// bitmap on one link, and twice that between two answers. A neighbor that
// advertises a bitmap and withholds it delays it by one request timeout. Until it
// delivers one, requests to it no longer hold up those to others.
const bitmapInterval = 2 * time.Second

// comparisonInterval is the mean time between two comparisons of a node's bitmap with
// that of one outbound neighbor. The times are random, so that a directory cannot avoid them.
const comparisonInterval = 30 * time.Second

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
		neighbor.isBitmapOwed = tracker.GetSerial(now.Network) < neighbor.requestedSerial
		gossip.markActive(now.Local)
	}
	if frame.IsBitmapRequested && tracker.GetSerial(now.Network) != 0 && now.Local.Sub(neighbor.bitmapServedAt) >= bitmapInterval/2 {
		neighbor.bitmapServedAt = now.Local
		gossip.getFrame(neighbor).Bitmap = tracker.EncodeNewest(now.Network, neighbor.bitmapSerial)
	}
	if frame.Status == nil || !neighbor.isOutbound || now.Local < gossip.nextBitmapRequestAt {
		return
	}
	serial := frame.Status.BitmapSerial
	isComparisonDue := now.Local >= neighbor.comparisonAt && serial != 0 && serial == tracker.GetSerial(now.Network)
	if now.Local.Sub(neighbor.bitmapRequestedAt) >= bitmapInterval && (isComparisonDue || tracker.IsNeeded(now.Network, serial)) {
		if isComparisonDue {
			neighbor.comparisonAt = now.Local.Add(time.Duration(gossip.Random.Int64N(int64(2 * comparisonInterval))))
		}
		if !neighbor.isBitmapOwed {
			gossip.nextBitmapRequestAt = now.Local.Add(gossip.getRequestTimeout())
		}
		neighbor.isBitmapRequested, neighbor.isBitmapOwed, neighbor.bitmapRequestedAt, neighbor.requestedSerial = true, true, now.Local, serial
		gossip.getFrame(neighbor).IsBitmapRequested = true
	}
}
