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

// listedSet has one bit for each position of this node's log in [first, end), set if the peer has listed that entry.
type listedSet struct {
	first, end inbox.Position
	words      []uint64
}

// newListedSet covers the entries that a pass from cursor should list.
func (gossip *Gossip) newListedSet(neighbor *link, cursor *comparisonCursor) listedSet {
	end := gossip.findLowerBound(cursor.startedAt.Add(-catchUpLag)) // the link announces later ones
	first := gossip.findLowerBound(max(cursor.comparedUntil.Add(-catchUpLag), neighbor.receiver.missedUntil))
	first = max(min(first, end), end-min(end, maxListedSetSize))
	return listedSet{first, end, make([]uint64, (end-first+63)/64)}
}

func (set *listedSet) add(position inbox.Position) {
	if offset := position - set.first; position >= set.first && position < set.end {
		set.words[offset/64] |= 1 << (offset % 64)
	}
}

// offerUnlisted offers the oldest of the entries that the peer has not listed, and reports whether it
// has finished. After a flood, those are mostly what the peer has refused, and a later pass offers them.
func (gossip *Gossip) offerUnlisted(now clock.Local, neighbor *link) bool {
	set := &neighbor.comparison.listed
	if neighbor.pending != nil && len(neighbor.pending.Ancestors) > 0 {
		return false
	}
	var entries []wire.LogEntry
	var err error
	for position := set.first; position < set.end && len(entries) < wire.MaxAncestorCount; position++ {
		if offset := position - set.first; set.words[offset/64]&(1<<(offset%64)) != 0 {
			continue
		}
		if now < gossip.floodCooldownAt {
			neighbor.comparison.cursor.isIncomplete = true
			break
		}
		var fingerprints []message.Fingerprint
		if fingerprints, err = gossip.readFingerprints(wire.StreamHistory, uint64(position), uint64(position)+1); err != nil {
			break // the next sweep continues
		}
		if set.add(position); fingerprints[0] != (message.Fingerprint{}) {
			entries = append(entries, wire.LogEntry{Position: uint64(position), Key: fingerprints[0].Key(neighbor.announcer.salt)})
		}
	}
	if len(entries) > 0 {
		gossip.getFrame(neighbor).Ancestors = entries
		gossip.addCredit(neighbor, wire.StreamHistory, len(entries))
	}
	if err == nil {
		*set = listedSet{}
	}
	return err == nil
}
