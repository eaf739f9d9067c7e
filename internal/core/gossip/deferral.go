package gossip

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/clock"
)

// A frame costs both nodes far more than its bytes do. So between busy nodes, offers of pushed messages and bitmaps
// ride on the frames that leave anyway, and only a few links get a frame for them (journal/frames-per-round.md).
const (
	// A node whose stripes work takes offers at the deadline from promptLinkCount outbound neighbors.
	promptLinkCount = 3
	// It takes them from all for repairDuration after it has pulled messages of minRepairedStripeCount stripes in one round.
	minRepairedStripeCount = 3
	repairDuration         = 10 * time.Second
	// A busy node sends a new bitmap at once on bitmapFanout links. From bitmapFloodLead before its
	// activation on, it sends it on all that may lack it, so the other links have until then to carry it.
	bitmapFanout    = 2
	bitmapFloodLead = time.Second
)

// selectPromptLinks runs once per round, before the stripes' counts are reset.
func (gossip *Gossip) selectPromptLinks(now clock.Local) {
	repairedCount, hasAllRoutes := 0, true
	for index := range gossip.stripes {
		s := &gossip.stripes[index]
		if hasAllRoutes = hasAllRoutes && s.arrival != noRoute; s.pulledCount > 0 {
			repairedCount++
		}
	}
	if repairedCount >= minRepairedStripeCount {
		gossip.repairedAt = now
	}
	offers := func(l *link) bool {
		return l.isRegular() && !l.routes.isAbsent && now.Sub(l.routes.offeredAt) < 2*keepaliveInterval
	}
	mayDefer, promptCount := hasAllRoutes && now.Sub(gossip.repairedAt) > repairDuration && gossip.countLinks(offers) >= promptLinkCount, 0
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
