package gossip

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// A node can hold entries that its neighbors can never deliver: a channel that only
// a minority partition had, and whose start retention removed before the heal. With
// cumulative acknowledgements alone, nothing after such an entry would ever spread.
// So a neighbor declines the channel: it acknowledges the entries, and says that it has
// not taken them. Acceptance then needs the evidence that it needs after a refusal in strict mode.

// declineChannel settles the orphans of the channel tag that neighbor has announced from its log.
func (gossip *Gossip) declineChannel(neighbor *link, tag message.Tag) {
	for _, stream := range [...]wire.Stream{wire.StreamLive, wire.StreamHistory} {
		offers := neighbor.receiver.queues[stream].getOffers()
		for index, queued := range offers {
			if queued.want == nil || queued.want.state != wantHeld {
				continue
			}
			if held := gossip.Inbox.GetOrphan(queued.want.key); held == nil || held.Tag != tag {
				continue
			}
			frame := gossip.getFrame(neighbor)
			frame.DeclinedEnd = max(frame.DeclinedEnd, queued.position+1)
			offers[index].want = nil
			gossip.dropOffer(queued.want)
		}
	}
}

// distrustAcknowledgements records that neighbor may acknowledge the entries before end without taking them.
func (gossip *Gossip) distrustAcknowledgements(neighbor *link, end inbox.Position) {
	stored := gossip.Log.Progress()
	end = min(end, gossip.Log.End())
	if neighbor.isUniform && end > max(stored.FloodEnd, stored.SpreadEnd) {
		stored.FloodEnd = end
		gossip.Log.SetProgress(stored)
	}
}
