package gossip

import (
	"treecast/internal/core/inbox"
	"treecast/internal/core/recent"
	"treecast/internal/format/message"
)

// liveChannelCapacity covers the channels of historyMargin at the peak rate.
const liveChannelCapacity = 8192

// historyMarker tells the log which messages a catch-up has fetched behind newer ones. It has no effect on delivery.
type historyMarker struct {
	// catchUpStart is the log's end when the node was last not catching up.
	catchUpStart inbox.Position
	// firstLiveSequences keeps a channel's successors of a live message from counting as history.
	firstLiveSequences recent.Map[message.Tag, uint32]
}

func newHistoryMarker(log inbox.Log) historyMarker {
	return historyMarker{log.End(), recent.Map[message.Tag, uint32]{Capacity: liveChannelCapacity}}
}

// markHistory precedes the addition of received to the inbox.
func (gossip *Gossip) markHistory(received *message.Message, isLive bool) {
	log, hasReaders := gossip.Log.(inbox.HistoryLog)
	if !hasReaders || !gossip.progress.isCatchingUp {
		return
	}
	marker := &gossip.historyMarker
	switch first, exists := marker.firstLiveSequences.Get(received.Tag()); {
	case exists && received.Sequence() >= first:
	case isLive:
		marker.firstLiveSequences.Set(received.Tag(), received.Sequence())
	default:
		log.MarkHistory(received.Fingerprint(), marker.catchUpStart)
	}
}
