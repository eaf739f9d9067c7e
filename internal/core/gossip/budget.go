package gossip

import (
	"treecast/internal/core/inbox"
	"treecast/internal/core/uplink"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

const (
	// frameOverhead is the length prefix, the TLS, TCP and IP headers, and the acknowledgment of this node's own frame.
	frameOverhead = 130
	// segmentOverheadDivisor gives the headers of further segments: 52 bytes for each 1,248 or more.
	segmentOverheadDivisor = 24
	// offerSize is about the size of an offer or a request.
	offerSize = 9
	// handshakeSize is about what a node receives to open a link.
	handshakeSize = 3000
)

func addSegmentHeaders(size int) int { return size + size/segmentOverheadDivisor }

// chargeFrame counts a frame against the download budget, before it can cause further requests, and its
// acknowledgments, one header for every two segments, against the uplink.
func (gossip *Gossip) chargeFrame(now clock.Local, neighbor *link, frame *wire.Frame) {
	for _, body := range frame.Bodies {
		if body != nil {
			gossip.Uplink.Spend(now, uplink.ClassControl, len(body.Bytes())/(2*segmentOverheadDivisor))
		}
	}
	budget := gossip.Inbox.Budget
	if !budget.IsLimited() {
		return
	}
	addHeaders := func(size int) int { return addSegmentHeaders(size) + frameOverhead }
	requestedSize := 0
	if len(frame.Bodies) > 0 && len(frame.Bodies) <= len(neighbor.getAnsweredQueue(frame).requests) {
		requestedSize = addHeaders((&wire.Frame{Bodies: frame.Bodies}).Size())
		budget.ChargeBytes(inbox.TrafficBodies, requestedSize)
	} else if frame.Lists != nil && !neighbor.lists.requested.IsEmpty() {
		requestedSize = addHeaders(min(frame.Size(), maxReplySize+chain.MaxCheckpointSize))
		budget.ChargeBytes(inbox.TrafficLists, requestedSize)
	}
	budget.ChargeBytes(inbox.TrafficFixed, addHeaders(frame.Size())-requestedSize)
}

// declineOffer reports whether an unlisted message is left to its listing, which has its size for the download budget, and its predecessor.
func (gossip *Gossip) declineOffer(now clock.Local, neighbor *link, offered wire.Offer) bool {
	budget := gossip.Inbox.Budget
	if (!budget.IsLimited() || budget.AllowsUnlisted(gossip.countRequests())) && (!gossip.Inbox.DiscardsNewSuccessors() || gossip.isDirectory()) {
		return false
	}
	if neighbor.isRegular() {
		gossip.Inbox.DeclineOffer(now, offered.Key(), offered.HasToken, neighbor.holderBit, gossip.dialer.getQuorum())
	}
	return true
}

// awaitsBudget reports whether a declined offer stays queued, because no listing will name it while
// checkpoints are missing. The oldest give way, so that the neighbor's window stays open for new ones.
func (gossip *Gossip) awaitsBudget(now clock.Local, neighbor *link, offerNumber uint64) bool {
	return !gossip.Inbox.Chain.IsFresh(now) && neighbor.receiver.receivedCount-offerNumber < wire.OfferWindow/2
}

// deferOffer is awaitsBudget, and otherwise has the inbox record the loss of the offer.
func (gossip *Gossip) deferOffer(now clock.Local, neighbor *link, declined wire.Offer, offerNumber uint64) bool {
	isKept := gossip.awaitsBudget(now, neighbor, offerNumber)
	if !isKept {
		gossip.Inbox.DiscardOffer(declined.Short)
	}
	return isKept
}

// LacksOffered reports whether the node has not downloaded messages that most of its outbound neighbors have offered seconds ago, and cannot skip them.
func (gossip *Gossip) LacksOffered(now clock.Local) bool {
	isWaiting := func(l *link) bool { return l.isRegular() && l.getOfferAge(now) > backlogLag }
	return gossip.Inbox.LacksUnlisted(now) || gossip.countLinks(isWaiting) >= max(gossip.dialer.getQuorum(), 1)
}
