package gossip

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Links that are replaced during an outage lead only to the relays that stayed. If the
// node keeps its majority, they remain after the others have returned, and are then no
// uniform sample: a message that only those others hold has no corroboration here. So a
// node that loses many links together polls their peers, and replaces every outbound
// link once most of them are back.

const (
	// An outage of half of the relays breaks minOutageLinkCount of 8 links with
	// probability 0.86. Colluders would give up more links than a new sample returns.
	minOutageLinkCount = 3
	outagePollInterval = 5 * time.Second
	// A peer that accepts a link within minAbsenceDuration could be chosen as a replacement.
	minAbsenceDuration = time.Second
	// maxOutageDuration ends the polling, because rotation has replaced all links by then.
	maxOutageDuration = outboundLinkTarget * rotationInterval
)

// outage is the latest series of lost uniform links.
type outage struct {
	// The links to lostCount peers were lost, and absentPeers of them have not returned.
	lostCount      int
	absentPeers    []roster.Index
	lostAt, pollAt clock.Local
	// endedAt is when the last outage ended. Links that were opened earlier are replaced.
	endedAt clock.Local
}

// recordLinkLoss notes the end of a link that this node did not choose to replace.
func (gossip *Gossip) recordLinkLoss(now clock.Local, lost *link) {
	if !lost.isEvidence() {
		return
	}
	gossip.dialTest.failureScore++
	gossip.dialTest.lostLinkCount, gossip.dialTest.lostAt = gossip.dialTest.lostLinkCount+1, now
	o, peer := &gossip.dialer.outage, lost.peer
	if o.lostCount < minOutageLinkCount && now.Sub(o.lostAt) > silenceTimeout {
		*o = outage{endedAt: o.endedAt}
	}
	if o.lostCount < outboundLinkTarget && !slices.Contains(o.absentPeers, peer) {
		o.lostCount, o.absentPeers, o.lostAt, o.pollAt = o.lostCount+1, append(o.absentPeers, peer), now, now
	}
}

// pollAbsentPeers dials spare links to the peers of an outage, and notices its end.
func (gossip *Gossip) pollAbsentPeers(now clock.Local) {
	o := &gossip.dialer.outage
	if o.lostCount < minOutageLinkCount {
		return
	}
	for _, neighbor := range gossip.links {
		// A peer that closes each new link at once has not returned.
		if index := slices.Index(o.absentPeers, neighbor.peer); index >= 0 && neighbor.heardAt.Sub(max(neighbor.openedAt, o.lostAt)) > keepaliveInterval {
			if o.absentPeers = slices.Delete(o.absentPeers, index, index+1); neighbor.openedAt.Sub(o.lostAt) < minAbsenceDuration {
				o.lostCount--
			}
		}
	}
	switch {
	case o.lostCount < minOutageLinkCount:
	case !gossip.environment.HasMajority || now.Sub(o.lostAt) > maxOutageDuration:
		*o = outage{} // all links are replaced with the next majority
	case 2*len(o.absentPeers) < o.lostCount:
		*o = outage{endedAt: now}
	case now >= o.pollAt:
		o.pollAt, gossip.dialer.spareCloseAt = now.Add(outagePollInterval), max(gossip.dialer.spareCloseAt, now.Add(helloTimeout))
		for _, peer := range listCandidates(gossip.Roster, gossip.Self) {
			if slices.Contains(o.absentPeers, peer) && !gossip.dialer.hasDialed(peer) && gossip.findOutboundLink(peer) == nil {
				gossip.startDial(dial{peer: peer, startedAt: now, isSpare: true})
			}
		}
	}
}
