package gossip

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/wire"
)

// A neighbor that has announced a message from its log needs no announcement of
// it, so the dialer of a link skips those positions of its live stream. The
// neighbor still acknowledges them only after a sync of its whole log, so the
// evidence of spread is the same. The acceptor skips nothing, because a dialer judges
// its outbound neighbors by what they announce. It only starts no frame for such positions.

// heldSet is a ring of one bit for each of the next streamWindow live positions.
type heldSet [streamWindow / 64]uint64

// markHeld records that the neighbor has announced the message at position.
func (a *announcer) markHeld(position inbox.Position) {
	if uint64(position)-a.next[wire.StreamLive] < streamWindow {
		a.held[position%streamWindow/64] |= 1 << (position % 64)
	}
}

// takeHeld reports whether position is marked, and frees its bit.
func (a *announcer) takeHeld(position uint64) bool {
	word, bit := &a.held[position%streamWindow/64], uint64(1)<<(position%64)
	isHeld := *word&bit != 0
	*word &^= bit
	return isHeld
}

// holdsAllBefore reports whether every unannounced live position before end is marked.
func (a *announcer) holdsAllBefore(end uint64) bool {
	position, limit := a.next[wire.StreamLive], min(end, a.next[wire.StreamLive]+streamWindow)
	for position < limit && a.held[position%streamWindow/64]&(1<<(position%64)) != 0 {
		position++
	}
	return position == end
}

// markLoggedOffers marks the messages that this node has logged since the
// neighbor announced them in queue.
func (a *announcer) markLoggedOffers(queue *offerQueue) {
	for _, queued := range queue.getOffers() {
		if queued.want != nil && queued.want.isLogged {
			a.markHeld(queued.want.position)
		}
	}
}
