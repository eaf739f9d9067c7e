package gossip

import (
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// Requests for history have their own queue on both sides of a link, so a neighbor answers later ones for new messages first.
const (
	// maxHistoryDelay is about the longest queue that history builds in this node's downlink, where new messages cannot pass it.
	maxHistoryDelay = minRequestTimeout / 3
	// History also waits for the neighbor's new messages. That is no fault of the link, so it has longer timeouts and causes no penalty.
	historyExtraTimeout = time.Second
	historyStallTimeout = 3 * stallTimeout
)

// historyPuller is the side of a link that requests history.
type historyPuller struct {
	requestQueue
	window int
}

// pullHistory requests up to maxCount messages that no acceptance awaits.
func (gossip *Gossip) pullHistory(now clock.Local, neighbor *link, maxCount int) {
	if neighbor.history.isTimedOut() {
		return
	}
	_, window := gossip.getRequestWindows(neighbor)
	window = min(window, len(neighbor.history.requests)+maxCount)
	for priority := inbox.PriorityBacklog; priority < inbox.PriorityCount; priority++ {
		gossip.pullListed(now, neighbor, priority, window)
	}
}

// adjustHistoryWindow takes a reply of bodyCount bodies. Behind a saturated uplink it has waited for its turn, and not in the downlink.
func (neighbor *link) adjustHistoryWindow(latency time.Duration, bodyCount int) {
	h, delay := &neighbor.history, latency-neighbor.minLatency
	if neighbor.getLoad() > saturatedLoad {
		delay -= historyExtraTimeout / 2
	}
	if delay > maxHistoryDelay {
		h.window = max(h.window-(bodyCount+1)/2, 1)
	} else {
		h.window = min(h.window+bodyCount, wire.MaxRequestCount)
	}
}
