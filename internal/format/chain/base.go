package chain

import "treecast/internal/format/clock"

// WithoutUnreplicated returns a base for IndexFromFloor that voids the listings which are not replicated.
// Their messages may have been lost with the directories, and the replicated height could then never pass them.
func (header *Header) WithoutUnreplicated() Header {
	base := *header
	base.Listed, base.ReplicatedHeight = Range{base.ReplicatedEnd, base.ReplicatedEnd}, base.Height
	base.IndexStart, base.IndexHash = base.Floor, Hash{}
	return base
}

// WithoutHistory returns a base for IndexFromFloor after most relays have lost their data. It voids all listings
// above the floor, so whoever still has those messages offers them again, and every node records a gap until now.
func (header *Header) WithoutHistory(now clock.Network) Header {
	base := *header
	// With the earliest Time, the epoch starts as after a long outage, so the new listings count as no flood.
	base.ReplicatedEnd, base.ReplicatedTime, base.Time, base.FloorTime = base.Floor, 1, 1, max(now, base.FloorTime, base.Time)
	return base.WithoutUnreplicated()
}

// HasLostHistory reports whether the epoch's base is a result of WithoutHistory.
func (epoch *Epoch) HasLostHistory() bool { return epoch.Base.FloorTime > epoch.Base.Time }
