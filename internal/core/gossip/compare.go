package gossip

import (
	"maps"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Progress.CompleteUntil rests on the claims of a quorum, and can be wrong. So each uniform link
// also lists its peer's log once, from a cursor that only listings of that same peer advance. One
// honest candidate that retains a message therefore suffices (journal/bug-tcp-partition-loses-tips.md).

const (
	// maxComparedCount keys are looked up per sweep, for all links together. That exceeds what
	// candidateCount peers log at 200 broadcasts/s.
	maxComparedCount = 2 * wire.MaxListingCount
	// The last page waits for lastPageDelay, because the live stream is delivering its newest entries.
	lastPageDelay = 2 * time.Second
	// Until floodCooldown after a flood, a comparison pulls by the rules of strict mode. The messages
	// that died out would otherwise restart that mode, with a doubled duration.
	floodCooldown = 16 * time.Minute
)

// comparisonCursor is the progress of the comparison with one peer's log. It outlasts links. After
// a restart, the whole log is listed again.
type comparisonCursor struct {
	// comparedUntil: this node has all that the peer logged earlier and still retained.
	comparedUntil clock.Network
	// startedAt is the start of the unfinished pass, or 0. That pass continues at position next.
	startedAt clock.Network
	next      uint64
	// isIncomplete: the pass has dropped an offer, so it does not advance comparedUntil.
	isIncomplete bool
	// isRepeat: the previous pass has offered the peer entries, and this one offers again what it has not taken.
	isRepeat bool
	listed   listedSet
	// expiredKeys are the latest listed ones whose messages expired before this node had them.
	expiredKeys []message.Key
}

// comparison is the state of the pass on one link. It is never evidence of progress.
type comparison struct {
	cursor *comparisonCursor // nil before the first request
	// keys are those of the last page that await a lookup, from position next on and after dueAt.
	keys   []message.Key
	next   uint64
	dueAt  clock.Local
	nearby nearbyKeys
	// isRequested: the link's unanswered listing request is not that of a review.
	isRequested, isListed, isDone bool
}

// advanceComparisons runs once per sweep. The links take turns in being first.
func (gossip *Gossip) advanceComparisons(now clock.Instant) {
	if gossip.progress.isCatchingUp || gossip.GetLag() > currentLag || gossip.gapCheck.isUndecided && gossip.gapCheck.wasAbsent {
		return
	}
	gossip.comparisonTurn++
	remainingCount := maxComparedCount
	for offset := range gossip.links {
		neighbor := gossip.links[(gossip.comparisonTurn+offset)%len(gossip.links)]
		if c := &neighbor.comparison; c.isDone || c.isRequested || now.Local < c.dueAt || !neighbor.isWitness() {
			continue
		}
		remainingCount -= gossip.offerListedKeys(now, neighbor, remainingCount)
		if len(neighbor.comparison.keys) == 0 && len(neighbor.receiver.queues[comparisonQueue].getOffers()) == 0 {
			gossip.continueComparison(now, neighbor)
		}
	}
}

// continueComparison requests the next page, or ends the pass after the last one.
func (gossip *Gossip) continueComparison(now clock.Instant, neighbor *link) {
	c := &neighbor.comparison
	if c.cursor == nil {
		if c.cursor = gossip.comparisonCursors[neighbor.peer]; c.cursor == nil {
			c.cursor = &comparisonCursor{}
			gossip.comparisonCursors[neighbor.peer] = c.cursor
		}
		if max(c.cursor.comparedUntil, c.cursor.startedAt) > now.Network {
			*c.cursor = comparisonCursor{} // network time has stepped back
		}
		if c.next = c.cursor.next; c.cursor.startedAt == 0 {
			c.cursor.startedAt = now.Network
			c.cursor.listed = gossip.newListedSet(neighbor, c.cursor)
		}
	}
	if c.cursor.next, c.keys = c.next, nil; c.isListed {
		c.nearby = nearbyKeys{}
	}
	switch {
	case c.isListed:
		if c.isDone = gossip.offerUnlisted(now, neighbor); c.isDone {
			c.cursor.finishPass()
		}
	case !neighbor.isListingRequested:
		c.isRequested, neighbor.isListingRequested = true, true
		gossip.getFrame(neighbor).ListingRequest = &wire.ListingRequest{From: max(c.cursor.comparedUntil.Add(-historyMargin), 0), First: c.next}
	}
}

func (cursor *comparisonCursor) finishPass() {
	next := comparisonCursor{comparedUntil: cursor.comparedUntil, isRepeat: cursor.listed.hasOffered, expiredKeys: cursor.expiredKeys}
	if !cursor.isIncomplete && (!cursor.listed.hasOffered || cursor.isRepeat) {
		next.comparedUntil, next.isRepeat = cursor.startedAt, false
	}
	*cursor = next
}

func (c *comparison) handlePage(now clock.Local, page *wire.Listing) {
	c.isRequested, c.keys, c.next = false, page.Keys, page.First
	if c.isListed = len(page.Keys) < wire.MaxListingCount; c.isListed {
		c.dueAt = now.Add(lastPageDelay)
	}
}

// offerListedKeys looks up at most maxCount keys, queues an offer for each that the log lacks, and
// returns the number of lookups. After a failed one, the next sweep continues.
func (gossip *Gossip) offerListedKeys(now clock.Instant, neighbor *link, maxCount int) (count int) {
	for c := &neighbor.comparison; len(c.keys) > 0 && count < maxCount; c.keys, c.next = c.keys[1:], c.next+1 {
		count++
		isExpired := gossip.Inbox.IsExpired(now.Network, c.keys[0].Hour)
		if isExpired && !gossip.isExpiryUnreported(c.keys[0].Hour) {
			continue
		}
		position, isLogged, err := gossip.findNearby(&c.nearby, c.keys[0])
		if isExpired && !isLogged && err == nil {
			position, isLogged, err = gossip.findVersion(c.keys[0])
		}
		if err != nil {
			break
		}
		if isLogged {
			c.cursor.listed.add(position)
		} else if isExpired {
			gossip.recordListedExpiry(now.Network, c.cursor, c.keys[0])
		} else {
			wanted, _ := gossip.findOrAddWant(now.Local, c.keys[0])
			wanted.holders |= neighbor.getHolderBit()
			neighbor.receiver.queues[comparisonQueue].addOffer(c.next, wanted)
		}
	}
	return count
}

// admitRecovery reports whether to request a listed message now. Strict mode would refuse the rest of a
// recovery from few holders for floodCooldown. So each counts twice, and gets half of the rate that is left.
// A request to a penalized link counts only if it is supplied, because that link may have invented the key.
func (gossip *Gossip) admitRecovery(now clock.Local, neighbor *link, wanted *want) bool {
	if gossip.isExemptFromToken(wanted) {
		return true
	}
	hasHeadroom := gossip.Limiter.HasHeadroom(now)
	if hasHeadroom && now >= neighbor.puller.penaltyUntil {
		gossip.Limiter.RecordMessage(now)
	}
	return hasHeadroom
}

// recordDroppedOffer notes that an offer in queue is settled without its message. The next pass
// lists what the streams have offered in any case, because it begins where this one did.
func (neighbor *link) recordDroppedOffer(queue wire.Stream) {
	if queue == comparisonQueue {
		neighbor.comparison.cursor.isIncomplete = true
	}
}

// dropObsoleteCursors bounds the cursors by the candidates of the roster in force.
func (gossip *Gossip) dropObsoleteCursors() {
	candidates := listCandidates(gossip.Roster, gossip.Self)
	maps.DeleteFunc(gossip.comparisonCursors, func(peer roster.Index, _ *comparisonCursor) bool {
		return !slices.Contains(candidates, peer)
	})
}
