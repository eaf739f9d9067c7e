package gossip

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/clock"
)

// A frame costs both nodes far more than its bytes do. So while the stripes work, offers of pushed messages and bitmaps
// ride on the frames that leave anyway, and only a few links get a frame for them (journal/frames-per-round.md).
const (
	// A node whose stripes work takes offers at the deadline from promptLinkCount outbound neighbors.
	promptLinkCount = 3
	// Nothing is deferred for repairDuration after a round in which minFailedStripeCount stripes were empty, or needed pulls.
	minFailedStripeCount = 4
	repairDuration       = 3 * time.Second
	// A busy node sends a new bitmap at once on bitmapFanout links. From bitmapFloodLead before its
	// activation on, it sends it on all that may lack it, so the other links have until then to carry it.
	bitmapFanout    = 2
	bitmapFloodLead = time.Second
)

// isRepairing reports whether the node relies on offers, and assumes that its neighbors do.
func (gossip *Gossip) isRepairing(now clock.Local) bool { return now < gossip.repairingUntil }

// startRepair has all links exchange their offers without deferral.
func (gossip *Gossip) startRepair(now clock.Local) {
	if !gossip.isRepairing(now) {
		gossip.scheduleAnnounce(now)
		for _, neighbor := range gossip.links {
			neighbor.routes.defersOffers = false
		}
	}
	gossip.repairingUntil = now.Add(repairDuration)
}

func (gossip *Gossip) countStripes(isCounted func(*stripe) bool) (count int) {
	for index := range gossip.stripes {
		if isCounted(&gossip.stripes[index]) {
			count++
		}
	}
	return count
}

// selectPromptLinks runs at each round's deadline, before the stripes' counts are reset. Below about 80 messages
// in a round, a node cannot tell an empty stripe from a withheld one, and defers nothing.
func (gossip *Gossip) selectPromptLinks(now clock.Local) {
	isEmpty := func(s *stripe) bool { return s.pushedCount == 0 && !s.isEntryRelay }
	if gossip.countStripes(isEmpty) >= minFailedStripeCount {
		gossip.startRepair(now)
	}
	offers := func(l *link) bool {
		return l.isRegular() && !l.routes.isAbsent && now.Sub(l.routes.offeredAt) < 2*keepaliveInterval
	}
	hasAllRoutes := gossip.countStripes(func(s *stripe) bool { return s.arrival == noRoute }) == 0
	mayDefer, promptCount := hasAllRoutes && !gossip.isRepairing(now) && gossip.countLinks(offers) >= promptLinkCount, 0
	for _, neighbor := range gossip.links {
		if neighbor.routes.defersOffers = mayDefer; promptCount < promptLinkCount && offers(neighbor) {
			neighbor.routes.defersOffers = false
			promptCount++
		}
	}
}

// listIdleLinks returns up to count links that match, those without a frame for longest first.
func (gossip *Gossip) listIdleLinks(count int, matches func(*link) bool) []*link {
	links := make([]*link, 0, len(gossip.links))
	for neighbor := range gossip.listLinksFromRandom() {
		if matches(neighbor) {
			links = append(links, neighbor)
		}
	}
	slices.SortStableFunc(links, func(a, b *link) int { return cmp.Compare(a.sentAt, b.sentAt) })
	return links[:min(count, len(links))]
}

// getMaxOfferDeferral returns how long this node lets the neighbor defer an offer beyond its deadline.
func (neighbor *link) getMaxOfferDeferral() time.Duration {
	if neighbor.routes.sent.DefersOffers {
		return keepaliveInterval
	}
	return 0
}
