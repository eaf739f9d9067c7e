package chain

import (
	"math"
	"time"

	"treecast/internal/format/clock"
)

// WithoutUnreplicated returns a base for IndexFromFloor that voids the listings which are not replicated.
// Their messages may have been lost with the directories, and the replicated height could then never pass them.
func (header *Header) WithoutUnreplicated() Header {
	base := *header
	base.Listed, base.ReplicatedHeight = Range{base.ReplicatedEnd, base.ReplicatedEnd}, base.Height
	base.HistoryHash, base.IndexStart, base.IndexHash = base.ReplicatedHash, base.Floor, Hash{}
	return base
}

// CutAtReplicated is WithoutUnreplicated for IndexInherited. indexHash covers the positions from IndexStart to ReplicatedEnd.
func (header *Header) CutAtReplicated(indexHash Hash) Header {
	base := header.WithoutUnreplicated()
	base.IndexStart, base.IndexHash = header.IndexStart, indexHash
	return base
}

// WithoutHistory returns a base for IndexFromFloor after most relays have lost their data. It voids all listings
// above the floor, so whoever still has those messages offers them again, and every node records a gap until now.
// thresholdRate is the result of Roster.GetTokenThresholdRate.
func (header *Header) WithoutHistory(now clock.Network, thresholdRate uint32) Header {
	base := header.WithGap(now)
	// The epoch starts as after an outage in which all listed messages have arrived, so only those count as no flood.
	outage := time.Duration(min(uint64(header.Listed.End)/uint64(max(thresholdRate, 1))+1, math.MaxInt32)) * time.Second
	base.ReplicatedEnd, base.ReplicatedHash, base.ReplicatedTime, base.Time = base.Floor, Hash{}, 0, max(min(header.Time, now).Add(-outage), 1)
	return base.WithoutUnreplicated()
}

// WithGap returns a base after which accepted messages may have been lost. Its FloorTime follows its Time, which extends Epoch.Gap until now.
func (header *Header) WithGap(now clock.Network) Header {
	base := *header
	base.FloorTime = max(now, base.FloorTime, base.Time) + 1
	return base
}
