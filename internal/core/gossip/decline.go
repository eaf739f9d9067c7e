package gossip

import (
	"cmp"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// A node can hold entries that its neighbors can never deliver: a channel that only
// a minority partition had, and whose start retention removed before the heal. With
// cumulative acknowledgements alone, nothing after such an entry would ever spread.
// So a neighbor declines the channel: it acknowledges the entries, and says that it has
// not taken them. Acceptance then needs the evidence that it needs after a refusal in strict mode.

// blockTimeout is how long one orphan can be the first unsettled offer of a queue. It applies
// where no repair reaches a verdict, as when the inbox has no room for the orphan.
const blockTimeout = declineTimeout + 2*repairTimeout

// declinableQueues are those in which an orphan does not settle its offer.
var declinableQueues = [...]wire.Stream{wire.StreamLive, wire.StreamHistory, comparisonQueue}

// queueEnds has, for each of a link's queues, the position after the last offer at some moment.
type queueEnds [comparisonQueue + 1]uint64

func (neighbor *link) getQueueEnds() queueEnds {
	queues := &neighbor.receiver.queues
	return queueEnds{
		wire.StreamLive: queues[wire.StreamLive].next, wire.StreamHistory: queues[wire.StreamHistory].next,
		comparisonQueue: neighbor.comparison.next,
	}
}

// declineOrphans ends a repair without its ancestor.
func (gossip *Gossip) declineOrphans(now clock.Instant, finished *repair) {
	gossip.recordDecline(now, finished)
	for _, neighbor := range gossip.links {
		if ends, isLacking := finished.lackingLinks[neighbor]; isLacking {
			gossip.declineChannel(neighbor, finished.orphan.Tag, ends)
		}
	}
}

// declineChannel settles the orphans of the channel tag that neighbor has offered from its log before ends.
func (gossip *Gossip) declineChannel(neighbor *link, tag message.Tag, ends queueEnds) {
	for _, queue := range declinableQueues {
		gossip.declineOffers(neighbor, queue, func(queued offer) bool {
			if queued.want.state != wantHeld || queued.position >= ends[queue] {
				return false
			}
			held := gossip.Inbox.GetOrphan(queued.want.key)
			return held != nil && held.Tag == tag
		})
	}
}

// declineBlockedQueues settles the held and deferred offers of each queue that one of them has blocked for blockTimeout.
func (gossip *Gossip) declineBlockedQueues(now clock.Instant, neighbor *link) {
	isBlocked := func(queued offer) bool { return queued.want.state == wantHeld || now.Local < queued.want.changedAt }
	for _, index := range declinableQueues {
		queue := &neighbor.receiver.queues[index]
		switch offers := queue.getOffers(); {
		case len(offers) == 0 || offers[0].want == nil:
			queue.headWant = nil
		case offers[0].want != queue.headWant:
			queue.headWant, queue.headSince = offers[0].want, now.Local
		case now.Local.Sub(queue.headSince) > blockTimeout && isBlocked(offers[0]):
			for _, queued := range offers {
				if queued.want != nil && gossip.Inbox.HasOrphan(queued.want.key) {
					gossip.reportBlockedOrphan(now, gossip.Inbox.GetOrphan(queued.want.key))
				}
			}
			gossip.declineOffers(neighbor, index, isBlocked)
		}
	}
}

func (gossip *Gossip) declineOffers(neighbor *link, queue wire.Stream, isDeclined func(offer) bool) {
	offers := neighbor.receiver.queues[queue].getOffers()
	for index, queued := range offers {
		if queued.want == nil || !isDeclined(queued) {
			continue
		}
		if neighbor.recordDroppedOffer(queue); queue != comparisonQueue {
			frame := gossip.getFrame(neighbor)
			frame.DeclinedEnd = max(frame.DeclinedEnd, queued.position+1)
		}
		offers[index].want = nil
		gossip.dropOffer(queued.want)
	}
}

// declineReport collects the declined orphans that may be accepted broadcasts.
type declineReport struct {
	// Those that no gap covers yet arrived from firstAt on, which is 0 without any.
	firstAt clock.Local
	// reportedAt is when reportDeclines last added an entry.
	reportedAt clock.Local
}

// recordDecline gives readers a gap for an orphan that is left out. Any member can forge one. So after the
// catch-up, its predecessor must be one that this node may have missed, and the gap names only its channel.
func (gossip *Gossip) recordDecline(now clock.Instant, declined *repair) {
	isPlausible := gossip.gapCheck.isClaimProven && declined.deliveredCount > 0
	if report, addedAt := &gossip.declines, declined.orphan.AddedAt; isPlausible && addedAt > report.reportedAt {
		report.firstAt = min(cmp.Or(report.firstAt, addedAt), addedAt)
		gossip.blockedChannels.Set(declined.orphan.Tag, now.Local)
	} else if declined.deniedCount < gossip.dialer.getQuorum() && (declined.deliveredCount > 0 || now.Local > addedAt.Add(declineTimeout)) {
		gossip.reportBlockedOrphan(now, declined.orphan)
	}
}

// reportDeclines gives readers a time gap for those orphans, at most once per repairRetryInterval.
// MissedUntil stays, because the neighbors still have everything else.
func (gossip *Gossip) reportDeclines(now clock.Instant) {
	report := &gossip.declines
	if report.firstAt == 0 || report.reportedAt != 0 && now.Local.Sub(report.reportedAt) < repairRetryInterval {
		return
	}
	from := min(gossip.getGapStart(), now.Network.Add(report.firstAt.Sub(now.Local)-historyMargin))
	gossip.Inbox.AppendGap(inbox.Gap{From: from, Until: now.Network}, now.Network)
	gossip.Counters.Increment(counter.GapRecorded)
	*report = declineReport{reportedAt: now.Local}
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
