package gossip

import (
	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// bitmapState is the node's side of forwarding bitmaps.
type bitmapState struct {
	// now is the time of the latest event.
	now clock.Instant
	// forwardedCount is availability.Tracker.CountAdded at the latest forwardBitmaps.
	forwardedCount uint64
	// floodAt is when a deferred bitmap is next due.
	floodAt clock.Local
}

// exchangeBitmaps takes a frame's availability bitmap, and forwards what is new.
func (gossip *Gossip) exchangeBitmaps(now clock.Instant, neighbor *link, frame *wire.Frame) {
	if frame.Bitmap != nil && gossip.Availability.Install(now, &neighbor.bitmaps, frame.Bitmap) != nil {
		gossip.Counters.Increment(counter.BitmapRejected)
	}
	if gossip.bitmaps.now = now; gossip.bitmaps.forwardedCount != gossip.Availability.CountAdded() {
		gossip.forwardBitmaps(now)
	} else {
		gossip.sendBitmapIfDue(now, neighbor)
	}
}

func (gossip *Gossip) forwardBitmaps(now clock.Instant) {
	addedCount := gossip.Availability.CountAdded()
	if addedCount != gossip.bitmaps.forwardedCount {
		mayLack := func(l *link) bool {
			return !l.routes.isAbsent && gossip.Availability.FindUnsent(now.Network, &l.bitmaps) != nil
		}
		for _, neighbor := range gossip.listIdleLinks(bitmapFanout, mayLack) {
			gossip.sendBitmap(now.Network, neighbor)
		}
	}
	gossip.bitmaps = bitmapState{now, addedCount, clock.Never}
	for _, neighbor := range gossip.links {
		gossip.sendBitmapIfDue(now, neighbor)
	}
}

func (gossip *Gossip) sendBitmapIfDue(now clock.Instant, neighbor *link) {
	if gossip.isBusy() && !gossip.isDirectory() {
		unsent := gossip.Availability.FindUnsent(now.Network, &neighbor.bitmaps)
		if unsent == nil {
			return
		}
		if dueAt := now.ToLocal(unsent.GetActivation().Add(-bitmapFloodLead)); now.Local < dueAt {
			gossip.bitmaps.floodAt = min(gossip.bitmaps.floodAt, gossip.roundUpToAnnounceTick(dueAt))
			return
		}
	}
	gossip.sendBitmap(now.Network, neighbor)
}

// piggybackBitmap adds a bitmap to a frame that leaves anyway.
func (gossip *Gossip) piggybackBitmap(now clock.Local, neighbor *link) {
	if neighbor.pending != nil && !neighbor.pending.IsEmpty() {
		gossip.sendBitmap(gossip.bitmaps.now.Network.Add(now.Sub(gossip.bitmaps.now.Local)), neighbor)
	}
}

// sendBitmap does not wait for the link's turn, and a frame has room for one bitmap.
func (gossip *Gossip) sendBitmap(now clock.Network, neighbor *link) {
	if !neighbor.announcer.hasHello || neighbor.pending != nil && neighbor.pending.Bitmap != nil {
		return
	}
	neighbor.bitmaps.IsBetweenDirectories = gossip.isDirectoryPeer(neighbor.peer)
	if encoded := gossip.Availability.TakeUnsent(now, &neighbor.bitmaps); encoded != nil {
		gossip.getFrame(neighbor).Bitmap = encoded
	}
}
