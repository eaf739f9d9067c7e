package gossip

import (
	"errors"
	"maps"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// An ancestor query reaches only maxAncestorDepth messages back. For an orphan that outlasts it during a
// catch-up, the node lists the channel backward at a neighbor, one page at a time, and then fetches it
// forward. Those downloads follow live traffic and precede the history, and shorter channels go first
// (journal/bug-new-tips-wait-for-catch-up.md).

const (
	// A link lists about 1,024 entries a second, so a deeper search could not end within the delivery deadline.
	maxSearchDepth = 1 << 15
	// maxSearchEntryCount bounds the entries of all searches of one link.
	maxSearchEntryCount = 2 * maxSearchDepth
	// An orphan gets one more link every searchLinkInterval, up to maxSearchLinkCount, because one may be slow or lie.
	searchLinkInterval = 4 * time.Second
	maxSearchLinkCount = 4
	// A search offers searchBatchSize entries once the first of its previous ones is delivered.
	searchBatchSize = 2 * wire.MaxRequestCount
)

// searchedOrphan is an orphan whose predecessor is neither delivered nor an orphan.
type searchedOrphan struct {
	links      []*link
	nextLinkAt clock.Local
}

// channelSearch fetches the ancestors of one orphan from one link.
type channelSearch struct {
	orphan *inbox.Orphan
	// next starts the next page. It is zero once the listing is complete.
	next message.Fingerprint
	// entries have not been offered yet, and are newest first.
	entries []wire.LogEntry
	// batchKey is that of the first entry of the last batch of offers, or zero.
	batchKey message.Key
}

// channelSearches are both sides of a link's searches.
type channelSearches struct {
	searches []*channelSearch
	// queried has an unanswered query. It may have ended.
	queried *channelSearch
	// answer is not nil while the neighbor's query is unanswered. found are its entries so far.
	answer *wire.ChannelPage
	found  []wire.LogEntry
}

// advanceChannelSearches runs once per sweep.
func (gossip *Gossip) advanceChannelSearches(now clock.Local) {
	maps.DeleteFunc(gossip.searchedOrphans, func(held *inbox.Orphan, _ *searchedOrphan) bool {
		return gossip.Inbox.GetOrphan(gossip.Inbox.GetKey(held.Fingerprint)) != held
	})
	suppliers := slices.DeleteFunc(slices.Clone(gossip.links), func(l *link) bool { return !l.isOutbound || !l.receiver.hasUnsettledHistory() })
	if len(suppliers) > 0 {
		gossip.startChannelSearches(now, suppliers)
	}
	for _, neighbor := range gossip.links {
		state := &neighbor.channelSearches
		state.searches = slices.DeleteFunc(state.searches, func(search *channelSearch) bool {
			return gossip.searchedOrphans[search.orphan] == nil || search.isListed() && len(search.entries) == 0
		})
		gossip.continueChannelSearches(now, neighbor)
	}
}

// listSearchedTags returns the channels of searchedOrphans.
func (gossip *Gossip) listSearchedTags() map[message.Tag]bool {
	tags := map[message.Tag]bool{}
	for held := range gossip.searchedOrphans {
		tags[held.Tag] = true
	}
	return tags
}

func (gossip *Gossip) startChannelSearches(now clock.Local, suppliers []*link) {
	searchedTags := gossip.listSearchedTags()
	for _, held := range gossip.Inbox.ListOrphans() {
		searched := gossip.searchedOrphans[held]
		if searched == nil {
			if now.Sub(held.AddedAt) <= repairDelay || searchedTags[held.Tag] || gossip.Inbox.GetOrphanVersion(gossip.Inbox.GetKey(held.Predecessor)) != nil {
				continue
			}
			searched = &searchedOrphan{}
			gossip.searchedOrphans[held], searchedTags[held.Tag] = searched, true
		}
		searched.links = slices.DeleteFunc(searched.links, func(l *link) bool { return !slices.Contains(suppliers, l) })
		if now < searched.nextLinkAt || len(searched.links) >= min(maxSearchLinkCount, len(suppliers)) {
			continue
		}
		unused := slices.DeleteFunc(slices.Clone(suppliers), func(l *link) bool { return slices.Contains(searched.links, l) })
		chosen := unused[gossip.Random.IntN(len(unused))]
		searched.links, searched.nextLinkAt = append(searched.links, chosen), now.Add(searchLinkInterval)
		chosen.channelSearches.searches = append(chosen.channelSearches.searches, &channelSearch{orphan: held, next: held.Predecessor})
	}
}

func (search *channelSearch) isListed() bool { return search.next == message.Fingerprint{} }

// continueChannelSearches sends the link's next query, and refills its channelQueue.
func (gossip *Gossip) continueChannelSearches(now clock.Local, neighbor *link) {
	state, queue := &neighbor.channelSearches, &neighbor.receiver.queues[channelQueue]
	if len(state.searches) == 0 {
		return
	}
	gossip.settleOffers(neighbor)
	slices.SortStableFunc(state.searches, func(a, b *channelSearch) int { return len(a.entries) - len(b.entries) })
	for _, search := range state.searches {
		if !search.isListed() && state.queried == nil {
			state.queried, gossip.getFrame(neighbor).ChannelQuery = search, new(search.next)
		}
		if !search.isListed() || len(search.entries) == 0 || len(queue.getOffers()) >= searchBatchSize {
			continue
		}
		if _, isLogged, _ := gossip.Log.Find(search.batchKey); !isLogged && search.batchKey != (message.Key{}) {
			continue
		}
		first := max(len(search.entries)-searchBatchSize, 0)
		for _, entry := range slices.Backward(search.entries[first:]) {
			// An error costs at most the download of a duplicate.
			if _, isLogged, _ := gossip.Log.Find(entry.Key); !isLogged {
				gossip.addOffer(now, queue, entry.Position, entry.Key, neighbor.getHolderBit())
			}
		}
		search.batchKey, search.entries = search.entries[len(search.entries)-1].Key, search.entries[:first]
	}
}

// handleChannelPage returns those of ancestors that are not part of page, which may be nil.
func (gossip *Gossip) handleChannelPage(now clock.Network, neighbor *link, page *wire.ChannelPage, ancestors []wire.LogEntry) []wire.LogEntry {
	state := &neighbor.channelSearches
	if page == nil || state.queried == nil {
		return ancestors
	}
	search, count := state.queried, min(page.EntryCount, len(ancestors))
	if state.queried, search.next = nil, page.Next; count < maxAncestorDepth {
		search.next = message.Fingerprint{}
	}
	for _, entry := range ancestors[:count] {
		if _, isLogged, _ := gossip.Log.Find(entry.Key); isLogged || gossip.Inbox.IsExpired(now, entry.Key.Hour) {
			search.next = message.Fingerprint{}
			break
		}
		search.entries = append(search.entries, entry)
	}
	entryCount := 0
	for _, other := range state.searches {
		entryCount += len(other.entries)
	}
	if len(search.entries) > maxSearchDepth || entryCount > maxSearchEntryCount {
		*search = channelSearch{}
	}
	return ancestors[count:]
}

func (neighbor *link) handleChannelQuery(query *message.Fingerprint) error {
	if query == nil {
		return nil
	}
	if neighbor.channelSearches.answer != nil || neighbor.pending != nil && neighbor.pending.ChannelPage != nil {
		return errors.New("a channel query precedes the answer to the previous one")
	}
	neighbor.channelSearches.answer = &wire.ChannelPage{Next: *query}
	return nil
}

// serveChannelPage uses the reads that serveAncestors has left. After a failed one, the next call continues.
func (gossip *Gossip) serveChannelPage(neighbor *link) {
	state, readCount := &neighbor.channelSearches, &neighbor.server.ancestors.readCount
	page := state.answer
	if page == nil {
		return
	}
	for page.Next != (message.Fingerprint{}) && len(state.found) < maxAncestorDepth {
		if *readCount >= maxAncestorReadCount {
			return
		}
		*readCount++
		ancestor, position, err := gossip.readAncestor(neighbor, page.Next)
		if err != nil {
			return
		}
		if page.Next = (message.Fingerprint{}); ancestor == nil {
			break
		}
		state.found = append(state.found, wire.LogEntry{Position: position, Key: ancestor.Fingerprint().Key(neighbor.announcer.salt)})
		if ancestor.HasPredecessor() {
			page.Next = ancestor.PredecessorFingerprint()
		}
	}
	if frame := gossip.getFrame(neighbor); len(frame.Ancestors) == 0 {
		frame.ChannelPage, frame.Ancestors, page.EntryCount = page, state.found, len(state.found)
		gossip.addCredit(neighbor, wire.StreamHistory, len(state.found))
		state.answer, state.found = nil, nil
	}
}
