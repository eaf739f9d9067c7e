package gossip

import (
	"errors"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// A node can hold entries that its neighbors can never deliver: a channel that only
// a minority partition had, and whose start retention removed before the heal. With
// cumulative acknowledgements alone, nothing after such an entry would ever spread.
// So a neighbor declines the channel, and its acknowledgements on that link exclude
// it from then on. SpreadEnd stops before it, and IsSpreadPastDeclines takes over.

// declines is the declined channels of one link.
type declines struct {
	sent, received []message.Tag
	// exactEnd is how far the neighbor held the log when it first declined.
	exactEnd inbox.Position
}

// declineChannel settles the orphans that neighbor has announced from its log in the channel tag.
func (gossip *Gossip) declineChannel(neighbor *link, tag message.Tag) {
	d := &neighbor.declines
	for _, stream := range [...]wire.Stream{wire.StreamLive, wire.StreamHistory} {
		offers := neighbor.receiver.queues[stream].getOffers()
		for index, queued := range offers {
			if queued.want == nil || queued.want.state != wantHeld {
				continue
			}
			if held := gossip.Inbox.GetOrphan(queued.want.key); held == nil || held.Tag != tag {
				continue
			}
			if !slices.Contains(d.sent, tag) {
				if len(d.sent) == wire.MaxDeclineCount {
					return
				}
				frame := gossip.getFrame(neighbor)
				frame.Declines, d.sent = append(frame.Declines, tag), append(d.sent, tag)
			}
			offers[index].want = nil
			gossip.dropOffer(queued.want)
		}
	}
}

// declineRetryInterval is the least time between two passes of retryDeclinedRepair.
const declineRetryInterval = 5 * time.Second

// declineRetry is a pass over the orphans.
type declineRetry struct {
	nextIndex int
	dueAt     clock.Local
}

// retryDeclinedRepair starts one repair for a declined orphan whose predecessor may lie in a
// time gap. The neighbors that denied it may have been colluders, or absent like this node,
// and no link announces it again.
func (gossip *Gossip) retryDeclinedRepair(now clock.Local) {
	retry, orphans := &gossip.declineRetry, gossip.Inbox.ListOrphans()
	if now < retry.dueAt || 2*len(gossip.repairs) >= maxRepairCount {
		return
	}
	for retry.nextIndex < len(orphans) {
		held := orphans[retry.nextIndex]
		if retry.nextIndex++; held.WasDeclined && gossip.isWithinTimeGap(held.Predecessor.Hour) {
			gossip.startRepair(now, gossip.Inbox.GetKey(held.Fingerprint), nil)
			return
		}
	}
	*retry = declineRetry{dueAt: now.Add(declineRetryInterval)}
}

// handleDeclines must run before the frame's Status is applied.
func (neighbor *link) handleDeclines(tags []message.Tag) error {
	d := &neighbor.declines
	if len(d.received)+len(tags) > wire.MaxDeclineCount {
		return errors.New("declined channels exceed the limit")
	}
	if len(d.received) == 0 {
		d.exactEnd = neighbor.announcer.getHeldEnd()
	}
	d.received = append(d.received, tags...)
	return nil
}

// getExactHeldEnd returns the position before which the neighbor holds every entry.
func (neighbor *link) getExactHeldEnd() inbox.Position {
	if len(neighbor.declines.received) > 0 {
		return neighbor.declines.exactEnd
	}
	return neighbor.announcer.getHeldEnd()
}

// IsSpreadPastDeclines reports whether the entry at position, which is in the channel
// tag, has the evidence of SpreadEnd from neighbors that have not declined tag.
func (gossip *Gossip) IsSpreadPastDeclines(position inbox.Position, tag message.Tag) bool {
	return position < gossip.progress.acknowledgedEnd && gossip.countLinks(func(l *link) bool {
		return l.isWitness() && position < l.announcer.getHeldEnd() && !slices.Contains(l.declines.received, tag)
	}) >= gossip.dialer.getQuorum()
}
