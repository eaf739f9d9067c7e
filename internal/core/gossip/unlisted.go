package gossip

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// Progress.SpreadEnd rests on the claims of a quorum too, and nobody lists the log of a member that
// does not relay. So a comparison ends by offering the peer what its listing has left out
// (journal/bug-all-neighbors-collude.md).

// maxListedSetSize entries cover a whole rotation of the links at 200 broadcasts/s.
const maxListedSetSize = 1 << 18

// A link offers them at unlistedRateShare of max_broadcast_rate, so that the peer does not take them for a flood.
const unlistedRateShare = 0.125

// listedSet has one bit for each position of this node's log in [first, end), set if the peer has listed that entry.
type listedSet struct {
	first, end inbox.Position
	words      []uint64
	// next is where offerUnlisted continues.
	next       inbox.Position
	hasOffered bool
}

// newListedSet covers the entries that a pass from cursor should list.
func (gossip *Gossip) newListedSet(neighbor *link, cursor *comparisonCursor) listedSet {
	end := gossip.findLowerBound(cursor.startedAt.Add(-catchUpLag)) // the link announces later ones
	first := gossip.findLowerBound(max(cursor.comparedUntil.Add(-catchUpLag), neighbor.receiver.missedUntil))
	first = max(min(first, end), end-min(end, maxListedSetSize))
	return listedSet{first: first, end: end, next: first, words: make([]uint64, (end-first+63)/64)}
}

func (set *listedSet) add(position inbox.Position) {
	if offset := position - set.first; position >= set.first && position < set.end {
		set.words[offset/64] |= 1 << (offset % 64)
	}
}

// offerUnlisted offers the next of the entries that the peer has not listed, and reports whether it
// has finished. After a flood, those are mostly what the peer has refused, and a later pass offers them.
func (gossip *Gossip) offerUnlisted(now clock.Instant, neighbor *link) bool {
	cursor := neighbor.comparison.cursor
	if neighbor.pending != nil && len(neighbor.pending.Ancestors) > 0 {
		return false
	}
	maxCount := int(unlistedRateShare * float64(gossip.Roster.Parameters.MaxBroadcastRate) * sweepInterval.Seconds())
	maxCount = min(max(maxCount, 1), wire.MaxAncestorCount)
	var entries []wire.LogEntry
	set := &cursor.listed
	for readCount := 0; set.next < set.end && len(entries) < maxCount && readCount < maxComparedCount; set.next++ {
		if offset := set.next - set.first; set.words[offset/64]&(1<<(offset%64)) != 0 {
			continue
		}
		if now.Local < gossip.floodCooldownAt {
			cursor.isIncomplete = true
			return true
		}
		fingerprints, err := gossip.readFingerprints(wire.StreamHistory, uint64(set.next), uint64(set.next)+1)
		if err != nil {
			break // the next sweep continues
		}
		if readCount++; fingerprints[0] != (message.Fingerprint{}) && !gossip.Inbox.IsExpired(now.Network, fingerprints[0].Hour) {
			entries = append(entries, wire.LogEntry{Position: uint64(set.next), Key: fingerprints[0].Key(neighbor.announcer.salt)})
		}
	}
	if len(entries) > 0 {
		gossip.getFrame(neighbor).Ancestors, set.hasOffered = entries, true
		gossip.addCredit(neighbor, wire.StreamHistory, len(entries))
	}
	return set.next == set.end
}
