package gossip

import (
	"slices"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// link is one connection. Two members may have one in each direction.
type link struct {
	id         wire.LinkID
	peer       roster.Index
	isOutbound bool
	// isUniform: this node dialed the link and has had a majority ever since, so
	// the peer is a uniform sample of the relays. Only such links are evidence.
	isUniform bool
	holderBit holderSet
	// unqueriedEnd: queryHolders has considered the log entries from here on.
	unqueriedEnd inbox.Position
	// isSpare: this node dialed the link because it was backlogged, or for a review. It is never uniform.
	isSpare bool
	// isTemporary: it is the spare link of replaceTemporaryLink.
	isTemporary bool
	// isQuiet: the link serves the dialer's review, and neither side announces.
	isQuiet            bool
	isListingRequested bool
	// isGuest: this node is not among the candidates of the peer that dialed it.
	isGuest    bool
	openedAt   clock.Local
	heardAt    clock.Local
	hopSuccess uint8
	pending    *wire.Frame
	// unawaitedUntil is silentLinkCooldown after the link's last long silence.
	unawaitedUntil clock.Local

	announcer       announcer
	receiver        receiver
	puller          puller
	server          server
	audit           audit
	roster          rosterLink
	bitmaps         availability.Stream
	comparison      comparison
	claimCheck      claimCheck
	removedListing  removedListing
	channelSearches channelSearches
	// queries are unanswered, and unsentQueries await room in that window. Both are oldest first.
	queries, unsentQueries []query
	// repairCount unfinished repairs were started for this link's offers.
	repairCount int
}

// audit compares what an outbound neighbor announces with what this node logs.
type audit struct {
	dueAt          clock.Local
	announcedCount uint64
	// The log grew from startEnd to checkedEnd between the start of the audit and
	// one stallTimeout ago.
	startEnd, checkedEnd inbox.Position
}

// HandleLinkUp adds a link and greets the neighbor.
func (gossip *Gossip) HandleLinkUp(now clock.Local, id wire.LinkID, peer roster.Index, isOutbound bool) {
	added := &link{id: id, peer: peer, isOutbound: isOutbound, openedAt: now, heardAt: now}
	added.puller.window, added.server.liveAllowance = initialInboundWindow, wire.MaxRequestCount
	if isOutbound {
		finished := gossip.finishDial(peer, false)
		if finished.isSample {
			gossip.Output.Closes = append(gossip.Output.Closes, id)
			return
		}
		if !finished.isSpare && gossip.dialer.resampledAt != 0 && gossip.countLinks((*link).isRegular) >= gossip.dialer.target {
			finished = dial{isSpare: true} // its substitute was faster
		}
		added.isUniform, added.isSpare, added.isQuiet = finished.hadMajority && gossip.environment.HasMajority, finished.isSpare, finished.isQuiet
		added.isTemporary = finished.isTemporary
		added.puller.window, added.holderBit, added.unqueriedEnd = initialOutboundWindow, gossip.assignHolderBit(), gossip.Log.End()
	} else {
		added.isGuest = !slices.Contains(listCandidates(gossip.Roster, peer), gossip.Self)
		gossip.closeDisplacedLinks(added)
	}
	if _, inboundCount := gossip.CountLinks(); !gossip.environment.IsClockSynchronized || !isOutbound && inboundCount >= gossip.getInboundLinkLimit() {
		gossip.Counters.Increment(counter.LinkRefused)
		gossip.Output.Closes = append(gossip.Output.Closes, id)
		return
	}
	gossip.links = append(gossip.links, added)
	gossip.Counters.Increment(counter.LinkOpened)
	added.receiver.historyFrom = gossip.getCompleteUntil()
	gossip.getFrame(added).Hello = &wire.Hello{
		Salt:          gossip.Log.Salt(),
		CompleteUntil: max(added.receiver.historyFrom.Add(-historyMargin), 0),
		IsQuiet:       added.isQuiet,
	}
	gossip.sendPostponedTags(added)
}

// getInboundLinkLimit returns at least twice a relay's share of all members' outbound links, so
// that every member gets its links while half of the relays run.
func (gossip *Gossip) getInboundLinkLimit() int {
	return max(maxInboundLinkCount, 2*outboundLinkTarget*gossip.Roster.ActiveCount()/gossip.Roster.RelayCount())
}

// closeDisplacedLinks makes room for an inbound link: a peer has one, and a guest
// replaces the oldest guest.
func (gossip *Gossip) closeDisplacedLinks(added *link) {
	guestCount := 0
	for _, other := range slices.Backward(slices.Clone(gossip.links)) {
		if other.isGuest && added.isGuest {
			guestCount++
		}
		if other.peer == added.peer && !other.isOutbound || other.isGuest && guestCount >= maxGuestLinkCount {
			gossip.closeLink(other, counter.LinkReplaced)
		}
	}
}

// HandleLinkDown removes a link that the transport has lost.
func (gossip *Gossip) HandleLinkDown(now clock.Local, id wire.LinkID) {
	if neighbor := gossip.findLink(id); neighbor != nil {
		gossip.recordLinkLoss(now, neighbor)
		gossip.removeLink(neighbor)
	}
}

// RefuseFrame closes the link of a frame that the node cannot process.
func (gossip *Gossip) RefuseFrame(id wire.LinkID) {
	if neighbor := gossip.findLink(id); neighbor != nil {
		gossip.closeLink(neighbor, counter.LinkReplaced)
	}
}

// findOutboundLink returns the oldest link that this node has dialed to peer, or nil.
func (gossip *Gossip) findOutboundLink(peer roster.Index) *link {
	for _, neighbor := range gossip.links {
		if neighbor.isOutbound && neighbor.peer == peer {
			return neighbor
		}
	}
	return nil
}

// CountLinks returns the number of links in each direction.
func (gossip *Gossip) CountLinks() (outboundCount, inboundCount int) {
	for _, neighbor := range gossip.links {
		if neighbor.isOutbound {
			outboundCount++
		}
	}
	return outboundCount, len(gossip.links) - outboundCount
}

func (gossip *Gossip) findLink(id wire.LinkID) *link {
	for _, neighbor := range gossip.links {
		if neighbor.id == id {
			return neighbor
		}
	}
	return nil
}

func (gossip *Gossip) closeLink(neighbor *link, reason counter.Event) {
	gossip.Counters.Increment(reason)
	gossip.Output.Closes = append(gossip.Output.Closes, neighbor.id)
	gossip.removeLink(neighbor)
}

func (gossip *Gossip) removeLink(neighbor *link) {
	gossip.links = slices.DeleteFunc(gossip.links, func(other *link) bool { return other == neighbor })
	neighbor.pending = nil
	if c := &neighbor.claimCheck; c.isConfirmed || len(c.keys) > 0 {
		gossip.gapCheck.closedLinkClaim = max(gossip.gapCheck.closedLinkClaim, gossip.getOpenClaim(neighbor))
	}
	for _, sent := range neighbor.puller.requests {
		sent.want.recordFailure(gossip.nextSweepAt.Add(-sweepInterval), neighbor.peer) // it may dial again at once
		sent.want.abandonRequest(neighbor)
	}
	for queue := range neighbor.receiver.queues {
		for _, queued := range neighbor.receiver.queues[queue].getOffers() {
			gossip.dropOffer(queued.want)
		}
	}
}

// auditLinks closes the links that are dead, useless or no longer a uniform sample.
func (gossip *Gossip) auditLinks(now clock.Instant) {
	for _, neighbor := range slices.Clone(gossip.links) {
		neighbor.isUniform = neighbor.isUniform && gossip.environment.HasMajority
		switch {
		case neighbor.isUnresponsive(now.Local) || neighbor.isOutbound && !neighbor.isQuiet && gossip.isWithholding(now.Local, neighbor):
			if now.Local.Sub(neighbor.heardAt) > lossTimeout {
				gossip.recordLinkLoss(now.Local, neighbor)
			}
			gossip.closeLink(neighbor, counter.LinkClosedUnresponsive)
		case neighbor.isOutbound && neighbor.isQuiet && gossip.reviewer.current == nil:
			gossip.closeLink(neighbor, counter.LinkReplaced)
		case !gossip.environment.IsClockSynchronized,
			neighbor.isRegular() && !neighbor.isUniform && gossip.environment.HasMajority:
			// After a partition, this is what joins the two overlays again.
			gossip.closeLink(neighbor, counter.LinkReplaced)
		}
	}
}

func (neighbor *link) isEvidence() bool { return neighbor.isUniform && neighbor.receiver.hasRange }

func (neighbor *link) isUnresponsive(now clock.Local) bool {
	requests := neighbor.puller.requests
	return !neighbor.receiver.hasRange && now.Sub(neighbor.openedAt) > helloTimeout ||
		now.Sub(neighbor.heardAt) > silenceTimeout ||
		len(requests) > 0 && now.Sub(requests[0].sentAt) > stallTimeout ||
		len(neighbor.queries) > 0 && now.Sub(neighbor.queries[0].sentAt) > stallTimeout
}

// isWithholding reports whether a neighbor has stopped acknowledging, or announces
// less than half of what this node logs. An honest one announces all of it.
func (gossip *Gossip) isWithholding(now clock.Local, neighbor *link) bool {
	if !neighbor.announcer.hasUnsettled() {
		neighbor.announcer.settledAt = now
	} else if now.Sub(neighbor.announcer.settledAt) > stallTimeout {
		return true
	}
	state := &neighbor.audit
	if state.dueAt == 0 || gossip.progress.isCatchingUp || now < neighbor.claimCheck.deadline {
		*state = audit{dueAt: now.Add(stallTimeout), startEnd: gossip.Log.End(), checkedEnd: gossip.Log.End()}
	}
	if now < state.dueAt {
		return false
	}
	loggedCount := uint64(state.checkedEnd - state.startEnd)
	state.dueAt, state.checkedEnd = now.Add(stallTimeout), gossip.Log.End()
	// A few of the logged messages were announced before the audit started.
	return 2*state.announcedCount+4 < loggedCount
}
