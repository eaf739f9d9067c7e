package gossip

import (
	"fmt"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// Acknowledgements are cumulative, so a live orphan whose predecessors are deep in the history
// would stop the live stream, for all channels, once its window is full. The receiver therefore
// settles such an offer and extends the history stream over it. That is no false evidence of
// spread: the live stream's acknowledgements count only after the whole history is settled.

// hasUnsettledHistory reports whether the history stream may still supply messages.
func (r *receiver) hasUnsettledHistory() bool {
	return r.queues[wire.StreamHistory].getSettled() < r.historyEnd
}

// postponeOrphans settles the live offers of orphans that have been held for repairTimeout, and
// of their successors, while the link's history is unsettled.
func (gossip *Gossip) postponeOrphans(now clock.Local, neighbor *link) {
	r := &neighbor.receiver
	if !r.hasUnsettledHistory() {
		return
	}
	offers := r.queues[wire.StreamLive].getOffers()
	for index, queued := range offers {
		if queued.want == nil || queued.want.state != wantHeld || !gossip.markIfPostponed(now, queued.want) {
			continue
		}
		offers[index].want = nil
		gossip.dropOffer(queued.want)
		r.marks = slices.DeleteFunc(r.marks, func(pending mark) bool { return pending.history >= r.liveStart })
		if queued.position >= r.historyEnd {
			r.historyEnd = queued.position + 1
			gossip.getFrame(neighbor).HistoryEnd = r.historyEnd
		}
	}
}

// markIfPostponed updates and returns IsPostponed of the orphan of a held want.
func (gossip *Gossip) markIfPostponed(now clock.Local, held *want) bool {
	orphan := gossip.Inbox.GetOrphan(held.key)
	if orphan == nil {
		return false
	}
	predecessor := gossip.Inbox.GetOrphan(gossip.Inbox.GetKey(orphan.Predecessor))
	if now.Sub(held.changedAt) > repairTimeout || predecessor != nil && predecessor.IsPostponed {
		orphan.IsPostponed = true
	}
	return orphan.IsPostponed
}

// handleHistoryEnd must run before the frame's Status is applied.
func (gossip *Gossip) handleHistoryEnd(now clock.Local, neighbor *link, end uint64) error {
	a := &neighbor.announcer
	if end > a.next[wire.StreamLive] {
		return fmt.Errorf("history end %d is past the announced position %d", end, a.next[wire.StreamLive])
	}
	if end > a.historyEnd {
		a.historyEnd = end
		gossip.markActive(now)
	}
	return nil
}
