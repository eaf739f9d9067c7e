package roster

import (
	"math"
	"sort"

	"treecast/internal/format/shape"
)

// Colluding first hops drop, and colluding leaves see which trees of a single tip arrive. The
// sender has lost no tree that was seen, and more of the others than most members have.
const (
	// maxPatternShare leaves the rest of MaxNamedShare for traces, and for the windows that follow the bursts.
	maxPatternShare = 0.03
	// maxBurstPatternShare applies to one burst, which colluders can raise to max_burst_size for every tip.
	maxBurstPatternShare = 0.02
	// PromisedBurstCount is the bursts of a single tip for which the promise is checked. With a merge, it gets
	// windows after about unmergedBurstCount bursts of the largest size, and at the latest at ComputeTreeLimit.
	PromisedBurstCount = 4
	unmergedBurstCount = 2
	// maxTreeLimit bounds the search for a limit.
	maxTreeLimit = 64
	// naturalHopSuccess is the share of cells that a working relay forwards.
	naturalHopSuccess = 0.995
)

// EstimatePatternShare returns how often the best match of arrivals and drops names the sender of a
// message that has travelled in treeCount trees without a merge.
func (parameters Parameters) EstimatePatternShare(treeCount, memberCount, relayCount int) (share float64) {
	tree, leafLayer := newBudget(parameters, float64(relayCount)/float64(memberCount)), parameters.Fanout.LayerCount()
	dropShare, copyCount := tree.colluderRelayShare, treeCount*tree.Fanout[0]
	seenShare := (1 - dropShare) * math.Pow(naturalHopSuccess, float64(leafLayer)) * tree.getChainShare(leafLayer, leafLayer)
	suspectCount := honestShare * OnlineHonestShare * float64(memberCount)
	for seenCount := range copyCount + 1 {
		unseenCount, higherShare := copyCount-seenCount, 0.0
		for dropCount := unseenCount; dropCount >= 0 && higherShare < 1; dropCount-- {
			equalShare := math.Pow(1-dropShare, float64(seenCount)) * shape.ComputeBinomial(unseenCount, dropCount, dropShare)
			senderShare := shape.ComputeBinomial(copyCount, seenCount, seenShare) * shape.ComputeBinomial(unseenCount, dropCount, dropShare/(1-seenShare))
			// No suspect matches better, and the sender wins against those that match as well.
			tieCount := max(suspectCount*equalShare/(1-higherShare), 1e-9)
			share += senderShare * math.Pow(1-higherShare, suspectCount-1) * -math.Expm1(-tieCount) / tieCount
			higherShare += equalShare
		}
	}
	return share
}

// ComputeTreeLimit returns the most trees without a merge that one single tip may have, in flight
// or over all of its retries. It is at least 1.
func (parameters Parameters) ComputeTreeLimit(memberCount, relayCount int) int {
	return 1 + sort.Search(maxTreeLimit-1, func(index int) bool {
		return parameters.EstimatePatternShare(index+2, memberCount, relayCount) > maxPatternShare ||
			parameters.estimateRetriedShare(index+2, parameters.countMergedBursts(), memberCount, relayCount) > MaxNamedShare
	})
}

// CountUnmergedBursts returns how many of a single tip's first burstCount bursts are not windows,
// while colluders drop only as first hops.
func (parameters Parameters) CountUnmergedBursts(burstCount int) int {
	if parameters.MergeLayer == 0 {
		return burstCount
	}
	return min(burstCount, unmergedBurstCount)
}

// ComputeBurstLimit returns the largest max_burst_size within ComputeTreeLimit, and at least 1.
func (parameters Parameters) ComputeBurstLimit(memberCount, relayCount int) uint32 {
	limit := parameters.ComputeTreeLimit(memberCount, relayCount)
	if parameters.MergeLayer == 0 {
		return uint32(max(limit/PromisedBurstCount, 1))
	}
	for limit > 1 && parameters.EstimatePatternShare(limit, memberCount, relayCount) > maxBurstPatternShare {
		limit--
	}
	return uint32(limit)
}
