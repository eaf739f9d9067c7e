package gossip

import (
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/core/recent"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// liveChannelCapacity covers the channels of historyMargin at the peak rate.
const liveChannelCapacity = 8192

// historyMarker tells the log which messages a catch-up has fetched behind newer ones. It has no effect on delivery.
type historyMarker struct {
	// catchUpStart is the log's end at startedAt, when the node was last caught up or disconnected.
	catchUpStart inbox.Position
	startedAt    clock.Local
	// connectedAt is when it last had a majority, or got its first live source, which delivers before that.
	connectedAt clock.Local
	// firstLiveSequences keeps a channel's successors of a live message from counting as history.
	firstLiveSequences recent.Map[message.Tag, uint32]
}

func newHistoryMarker(log inbox.Log) historyMarker {
	return historyMarker{catchUpStart: log.End(), firstLiveSequences: recent.Map[message.Tag, uint32]{Capacity: liveChannelCapacity}}
}

// updateHistoryMarker starts a new catch-up at each outage, whose messages are newer than the live ones before it.
// It precedes the update of isCatchingUp.
func (gossip *Gossip) updateHistoryMarker(now clock.Local) {
	connectedAt := gossip.historyMarker.connectedAt
	isDisconnected := !slices.ContainsFunc(gossip.links, func(l *link) bool { return !l.receiver.hasPeerLagged })
	if isDisconnected || now.Sub(connectedAt) > silenceTimeout || !gossip.progress.isCatchingUp {
		gossip.historyMarker = newHistoryMarker(gossip.Log)
		gossip.historyMarker.startedAt = now
	}
	if gossip.environment.HasMajority || isDisconnected {
		connectedAt = now
	}
	gossip.historyMarker.connectedAt = connectedAt
}

// isLiveSource reports whether the live offers of neighbor are newer than the history. A link from before the
// outage can still have messages of that time, and a neighbor that catches up offers its own history as live.
func (marker *historyMarker) isLiveSource(neighbor *link) bool {
	return neighbor.openedAt >= marker.startedAt && !neighbor.receiver.hasPeerLagged
}

// recordLiveOffer keeps the want with key from counting as history, whichever link supplies its body.
func (gossip *Gossip) recordLiveOffer(neighbor *link, stream wire.Stream, key message.Key) {
	if gossip.progress.isCatchingUp && stream != wire.StreamHistory && !gossip.hasLiveOffer(gossip.wants[key]) {
		gossip.wants[key].liveSource = neighbor.id
	}
}

func (gossip *Gossip) hasLiveOffer(wanted *want) bool {
	return slices.ContainsFunc(gossip.links, func(l *link) bool { return l.id == wanted.liveSource && gossip.historyMarker.isLiveSource(l) })
}

// markHistory precedes the addition of received to the inbox. isLive applies if no neighbor has offered it.
func (gossip *Gossip) markHistory(received *message.Message, isLive bool) {
	log, hasReaders := gossip.Log.(inbox.HistoryLog)
	if !hasReaders || !gossip.progress.isCatchingUp {
		return
	}
	marker := &gossip.historyMarker
	if wanted := gossip.wants[gossip.Inbox.GetKey(received.Fingerprint())]; wanted != nil {
		isLive = gossip.hasLiveOffer(wanted)
	} else {
		isLive = isLive && slices.ContainsFunc(gossip.links, marker.isLiveSource)
	}
	switch first, exists := marker.firstLiveSequences.Get(received.Tag()); {
	case exists && received.Sequence() >= first:
	case isLive:
		marker.firstLiveSequences.Set(received.Tag(), received.Sequence())
	default:
		log.MarkHistory(received.Fingerprint(), marker.catchUpStart)
	}
}
