package gossip

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

const (
	// orderedHistoryCount is the number of positions at the end of a link's history that are
	// fetched in order. Readers list the log backward, and expect its newest messages there.
	orderedHistoryCount = 64
	// maxOrderingDelay bounds the time for which a slow neighbor can hold those back.
	maxOrderingDelay = 2 * time.Second
)

// awaitEarlierHistory reports whether the history offer at scanIndex must wait for an earlier one that
// another link is fetching. The first wait starts the link's maxOrderingDelay.
func (neighbor *link) awaitEarlierHistory(now clock.Local) bool {
	r, p := &neighbor.receiver, &neighbor.puller
	queue := &r.queues[wire.StreamHistory]
	next := queue.offers[queue.scanIndex]
	if next.want.state != wantMissing || next.position+orderedHistoryCount < r.liveStart || next.position >= r.liveStart ||
		!slices.ContainsFunc(queue.offers[queue.head:queue.scanIndex], func(earlier offer) bool {
			return earlier.want != nil && earlier.want.state == wantRequested && earlier.want.requestedFrom != neighbor
		}) {
		return false
	}
	p.orderingDeadline = cmp.Or(p.orderingDeadline, now.Add(maxOrderingDelay))
	return now < p.orderingDeadline
}
