package gossip

import (
	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// exchangeBitmaps takes a frame's availability bitmap, and forwards what is new.
func (gossip *Gossip) exchangeBitmaps(now clock.Instant, neighbor *link, frame *wire.Frame) {
	if frame.Bitmap == nil {
		gossip.sendBitmap(now, neighbor)
		return
	}
	if err := gossip.Availability.Install(now, &neighbor.bitmaps, frame.Bitmap); err != nil {
		gossip.Counters.Increment(counter.BitmapRejected)
	}
	gossip.forwardBitmaps(now)
}

func (gossip *Gossip) forwardBitmaps(now clock.Instant) {
	for _, neighbor := range gossip.links {
		gossip.sendBitmap(now, neighbor)
	}
}

// sendBitmap does not wait for the link's turn, and a frame has room for one bitmap.
func (gossip *Gossip) sendBitmap(now clock.Instant, neighbor *link) {
	if !neighbor.announcer.hasHello || neighbor.pending != nil && neighbor.pending.Bitmap != nil {
		return
	}
	neighbor.bitmaps.IsBetweenDirectories = gossip.isDirectoryPeer(neighbor.peer)
	if encoded := gossip.Availability.TakeUnsent(now.Network, &neighbor.bitmaps); encoded != nil {
		gossip.getFrame(neighbor).Bitmap = encoded
	}
}
