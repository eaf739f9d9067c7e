package gossip

import (
	"fmt"
	"maps"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// Acknowledgements are cumulative, so a live orphan whose predecessors are deep in the history
// would stop the live stream, for all channels, once its window is full. The receiver therefore
// settles such an offer and extends the history stream over it. That is no false evidence of
// spread: the live stream's acknowledgements count only after the whole history is settled.
//
// The inbox keeps the bodies of few orphans, so each further message of such a channel would be
// downloaded twice. The receiver therefore names the channel, and the neighbor skips its messages
// in the live stream and extends the history stream itself.

// maxPostponedTagCount is the number of orphans that an inbox holds.
const maxPostponedTagCount = 2048

// isHistoryEnding reports whether the neighbor has stopped skipping postponed channels, or soon
// will. The short rest of the history then goes first, so that their messages are no orphans.
func (gossip *Gossip) isHistoryEnding(now clock.Local, neighbor *link) bool {
	r := &neighbor.receiver
	return gossip.hasLostPostponedBody && now.Sub(gossip.prolongedAt) < repairTimeout &&
		r.hasUnsettledHistory() && r.historyEnd <= r.queues[wire.StreamHistory].getSettled()+streamWindow
}

// extendHistory makes the history stream cover the live positions before end.
func (r *receiver) extendHistory(end uint64) {
	r.marks = slices.DeleteFunc(r.marks, func(pending mark) bool { return pending.history >= r.liveStart })
	r.historyEnd = max(r.historyEnd, end)
}

// hasUnsettledHistory reports whether the history stream may still supply messages.
func (r *receiver) hasUnsettledHistory() bool {
	return r.queues[wire.StreamHistory].getSettled() < r.historyEnd
}

// postponeOrphans settles the live offers of orphans that have been held for repairTimeout or have lost
// their bodies, and of their successors, while the link's history is unsettled.
func (gossip *Gossip) postponeOrphans(now clock.Local, neighbor *link) {
	r := &neighbor.receiver
	if !r.hasUnsettledHistory() || gossip.isHistoryEnding(now, neighbor) {
		return
	}
	offers := r.queues[wire.StreamLive].getOffers()
	for index, queued := range offers {
		if queued.want == nil || queued.want.state != wantHeld || !gossip.markIfPostponed(now, queued.want) {
			continue
		}
		offers[index].want = nil
		gossip.dropOffer(queued.want)
		if queued.position >= r.historyEnd {
			gossip.getFrame(neighbor).HistoryEnd = queued.position + 1
		}
		r.extendHistory(queued.position + 1)
	}
}

// markIfPostponed updates and returns IsPostponed of the orphan of a held want.
func (gossip *Gossip) markIfPostponed(now clock.Local, held *want) bool {
	orphan := gossip.Inbox.GetOrphan(held.key)
	if orphan == nil {
		return false
	}
	predecessor := gossip.Inbox.GetOrphan(gossip.Inbox.GetKey(orphan.Predecessor))
	if now.Sub(held.changedAt) > repairTimeout || !orphan.HasBody() || predecessor != nil && predecessor.IsPostponed {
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

// updatePostponedTags runs once per sweep.
func (gossip *Gossip) updatePostponedTags(now clock.Local) {
	searchedTags := gossip.listSearchedTags()
	for _, orphan := range gossip.Inbox.ListOrphans() {
		// A message that the neighbors skip waits for the whole history, even if a search succeeds.
		if orphan.IsPostponed && (!orphan.HasBody() || !searchedTags[orphan.Tag]) {
			gossip.postponedAt[wire.GetTagPrefix(orphan.Tag)] = now
			gossip.hasLostPostponedBody = gossip.hasLostPostponedBody || !orphan.HasBody()
		}
	}
	if len(gossip.postponedAt) == 0 {
		gossip.hasLostPostponedBody = false
		return
	}
	maps.DeleteFunc(gossip.postponedAt, func(_ wire.TagPrefix, at clock.Local) bool { return now.Sub(at) > repairTimeout })
	gossip.postponedTags = slices.Sorted(maps.Keys(gossip.postponedAt))
	gossip.postponedTags = gossip.postponedTags[:min(len(gossip.postponedTags), maxPostponedTagCount)]
}

// prolongPostponement keeps a channel postponed while the history supplies its messages.
func (gossip *Gossip) prolongPostponement(now clock.Local, supplied *message.Message) {
	if tag := wire.GetTagPrefix(supplied.Tag()); gossip.postponedAt[tag] != 0 {
		gossip.postponedAt[tag], gossip.prolongedAt = now, now
	}
}

func (gossip *Gossip) getPostponement(neighbor *link) *wire.Postponement {
	frame := gossip.getFrame(neighbor)
	if frame.Postponement == nil {
		frame.Postponement = &wire.Postponement{}
	}
	return frame.Postponement
}

// sendPostponedTags tells the neighbor as many changes of postponedTags as fit into the frame.
func (gossip *Gossip) sendPostponedTags(neighbor *link) {
	r := &neighbor.receiver
	if slices.Equal(r.postponedTags, gossip.postponedTags) {
		return
	}
	sent := gossip.getPostponement(neighbor)
	for _, tag := range slices.Concat(r.postponedTags, gossip.postponedTags) {
		index, isKnown := slices.BinarySearch(r.postponedTags, tag)
		if _, isPostponed := slices.BinarySearch(gossip.postponedTags, tag); isKnown == isPostponed || len(sent.ToggledTags) == wire.MaxToggledTagCount {
			continue
		}
		if sent.ToggledTags = append(sent.ToggledTags, tag); isKnown {
			r.postponedTags = slices.Delete(r.postponedTags, index, index+1)
		} else {
			r.postponedTags = slices.Insert(r.postponedTags, index, tag)
		}
	}
}

func (a *announcer) updatePostponedTags(received *wire.Postponement) {
	if received == nil {
		return
	}
	if a.postponedTags == nil {
		a.postponedTags = map[wire.TagPrefix]bool{}
	}
	for _, tag := range received.ToggledTags {
		if a.postponedTags[tag] {
			delete(a.postponedTags, tag)
		} else if len(a.postponedTags) < maxPostponedTagCount {
			a.postponedTags[tag] = true
		}
	}
}

// skipIfPostponed reports whether the message at position of stream is left to the history stream.
// That ends when the neighbor is within a window of the log's end,
// because the history could otherwise grow for ever.
func (gossip *Gossip) skipIfPostponed(neighbor *link, stream wire.Stream, position uint64) bool {
	a := &neighbor.announcer
	if len(a.postponedTags) == 0 || stream == wire.StreamHistory || gossip.Log.End() <= a.getHeldEnd()+streamWindow {
		return false
	}
	// An error costs at most a second download.
	body, _ := gossip.readBody(neighbor, wire.Request{Stream: stream, Position: position})
	if body == nil || !a.postponedTags[wire.GetTagPrefix(body.Tag())] {
		return false
	}
	if stream == wire.StreamLive {
		a.historyEnd = position + 1
		gossip.getPostponement(neighbor).SkippedEnd = a.historyEnd
	}
	return true
}
