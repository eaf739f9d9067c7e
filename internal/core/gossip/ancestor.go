package gossip

import (
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// A new message of a channel is an orphan at a node that has not yet fetched its predecessors from
// the history. The neighbor that supplied it follows the channel back through its own log and offers
// those ancestors, oldest first, so that they are fetched ahead of the history and delivered at once.
// A repair does the same when the predecessor turns out to be an orphan too, as after strict mode has
// refused a part of a channel. The neighbor then cannot tell where that part begins, and offers the most.

const (
	// A channel with more than maxAncestorDepth messages in the unsettled history needs a channelSearch.
	maxAncestorDepth = 256
	// maxAncestorReadCount bounds a link's log reads per sweep, to about the rate of a history stream.
	maxAncestorReadCount = 256
	// maxAncestorQueryCount queries of one link may wait. Further ones are ignored.
	maxAncestorQueryCount = 256
	// maxPendingLookupCount bounds the reads that a link's offers of ancestors start per sweep. All links share one queue of reads.
	maxPendingLookupCount = 16
)

// ancestorSearch is the state of a link's unanswered ancestor queries.
type ancestorSearch struct {
	// queries[0] is replaced by its predecessor each time that an entry is added to found.
	queries   []message.Fingerprint
	found     []wire.LogEntry // newest first
	readCount int             // in this sweep
}

// queryAncestors asks for the ancestors of an orphan that neighbor has supplied for an offer in queue.
func (gossip *Gossip) queryAncestors(neighbor *link, queue wire.Stream, orphan *message.Message) {
	isUseful := queue == repairQueue
	if neighbor.receiver.hasUnsettledHistory() {
		// A repair goes back one message at a time, and would repeat a search that is too deep at each step.
		isUseful = queue == wire.StreamLive || queue == wire.StreamOrphan || isUseful && orphan.Sequence() <= maxAncestorDepth
	}
	key := gossip.Inbox.GetKey(orphan.PredecessorFingerprint())
	// An offer of the predecessor that awaits its request may be far back in the history.
	if wanted := gossip.wants[key]; !isUseful || gossip.Inbox.HasOrphan(key) || wanted != nil && wanted.state != wantMissing {
		return
	}
	if frame := gossip.getFrame(neighbor); len(frame.AncestorQueries) < wire.MaxQueryCount {
		frame.AncestorQueries = append(frame.AncestorQueries, orphan.PredecessorFingerprint())
	}
}

func (search *ancestorSearch) addQueries(queries []message.Fingerprint) {
	count := min(len(queries), maxAncestorQueryCount-len(search.queries))
	search.queries = append(search.queries, queries[:count]...)
}

// serveAncestors continues the link's search. After a failed read, the next sweep does.
func (gossip *Gossip) serveAncestors(neighbor *link) {
	search := &neighbor.server.ancestors
	for len(search.queries) > 0 && search.readCount < maxAncestorReadCount {
		if neighbor.pending != nil && len(neighbor.pending.Ancestors)+maxAncestorDepth > wire.MaxAncestorCount {
			return
		}
		search.readCount++
		ancestor, position, err := gossip.readAncestor(neighbor, search.queries[0])
		if err != nil {
			return
		}
		if ancestor != nil {
			key := ancestor.Fingerprint().Key(neighbor.announcer.salt)
			search.found = append(search.found, wire.LogEntry{Position: position, Key: key})
		}
		if ancestor != nil && ancestor.HasPredecessor() && len(search.found) <= maxAncestorDepth {
			search.queries[0] = ancestor.PredecessorFingerprint()
			continue
		}
		if !neighbor.announcer.hasUnsettledHistory() {
			search.found = search.found[:min(len(search.found), maxAncestorDepth)]
		}
		if count := len(search.found); count > 0 && count <= maxAncestorDepth {
			slices.Reverse(search.found)
			frame := gossip.getFrame(neighbor)
			frame.Ancestors = append(frame.Ancestors, search.found...)
			gossip.addCredit(neighbor, wire.StreamHistory, count)
		}
		search.queries = slices.Delete(search.queries, 0, 1)
		search.found = nil
	}
}

// readAncestor returns a logged message and its position, or nil if the neighbor still fetches the
// history and has settled it up to there.
func (gossip *Gossip) readAncestor(neighbor *link, fingerprint message.Fingerprint) (*message.Message, uint64, error) {
	var settled uint64
	if neighbor.announcer.hasUnsettledHistory() {
		settled = neighbor.announcer.settled[wire.StreamHistory]
	}
	found, err := gossip.Inbox.FindFingerprint(fingerprint)
	if !found.IsLogged || uint64(found.Position) < settled {
		return nil, 0, err
	}
	body, err := gossip.Log.ReadMessage(found.Position)
	return body, uint64(found.Position), err
}

// handleAncestors queues the offers ahead of all streams. It ignores an entry that it
// cannot look up or has no room for, because the history has it too.
func (gossip *Gossip) handleAncestors(now clock.Instant, neighbor *link, ancestors []wire.LogEntry) {
	queue := &neighbor.receiver.queues[repairQueue]
	for _, entry := range ancestors {
		if len(queue.getOffers()) >= catchUpWindow || neighbor.receiver.pendingLookupCount >= maxPendingLookupCount {
			return
		}
		_, isLogged, err := gossip.Log.Find(entry.Key)
		if err != nil {
			neighbor.receiver.pendingLookupCount++
		} else if !isLogged && !gossip.Inbox.IsExpired(now.Network, entry.Key.Hour) {
			gossip.addOffer(now.Local, queue, entry.Position, entry.Key, neighbor.getHolderBit())
		}
	}
}
