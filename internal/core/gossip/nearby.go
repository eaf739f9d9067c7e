package gossip

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// A lookup of an old key is a random read of the disk. Two logs have nearly the same order, so a
// comparison finds most keys among the entries around its last match, which it reads in sequence.

const (
	nearbyDistance = 512
	maxNearbyCount = 8 * nearbyDistance
)

// nearbyKeys has the positions of the log's entries in [first, end).
type nearbyKeys struct {
	positions             map[message.Key]inbox.Position
	first, end, lastMatch inbox.Position
}

// findNearby is Log.Find, for a series of keys in about the order of the log.
func (gossip *Gossip) findNearby(nearby *nearbyKeys, key message.Key) (inbox.Position, bool, error) {
	position, isLogged := nearby.positions[key]
	for end := min(nearby.lastMatch+nearbyDistance, gossip.Log.End()); !isLogged && nearby.positions != nil && nearby.end < end; {
		fingerprints, err := gossip.readFingerprints(wire.StreamHistory, uint64(nearby.end), uint64(end))
		for _, fingerprint := range fingerprints {
			nearby.positions[gossip.Inbox.GetKey(fingerprint)] = nearby.end
			nearby.end++
		}
		if position, isLogged = nearby.positions[key]; err != nil {
			break
		}
	}
	if !isLogged {
		var err error
		if position, isLogged, err = gossip.Log.Find(key); !isLogged {
			return 0, false, err
		}
	}
	if position < nearby.first || position > nearby.end+2*nearbyDistance || nearby.positions == nil || len(nearby.positions) > maxNearbyCount {
		first := position - min(position, nearbyDistance)
		*nearby = nearbyKeys{positions: map[message.Key]inbox.Position{}, first: first, end: first}
	}
	nearby.lastMatch = position
	return position, true, nil
}
