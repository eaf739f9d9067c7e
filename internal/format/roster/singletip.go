package roster

import (
	"math"
	"sort"
)

// SingleTipLimits keep a single tip within MaxNamedShare for PromisedBurstCount bursts. They follow from
// the roster alone, so no member can change them by what it drops or reports.
type SingleTipLimits struct {
	// MaxTreeCount bounds the trees without a merge over all bursts.
	MaxTreeCount int
	// MaxLossyTreeCount bounds them however few arrive, because each can be traced.
	MaxLossyTreeCount int
	// firstHopShare is the share of the trees that pass their first hop if all colluders drop there.
	firstHopShare float64
	// MaxWindowCount bounds the windows of each later burst.
	MaxWindowCount int
	// HasTooFewRelays: no limits are low enough, but they would be if all members relayed.
	HasTooFewRelays bool
}

// GetTreeLimit returns the limit if at most arrivalShare of all trees reach a leaf. It lets no more trees arrive than
// MaxTreeCount does while only first hops drop.
func (limits SingleTipLimits) GetTreeLimit(arrivalShare float64) float64 {
	return min(float64(limits.MaxTreeCount)*max(limits.firstHopShare/max(arrivalShare, math.SmallestNonzeroFloat32), 1), float64(limits.MaxLossyTreeCount))
}

// estimateRetriedShare returns how often colluders name the sender of a single tip that has had treeCount trees without
// a merge, and windowCount windows. survivalShare is that of estimateLossyPatternShare.
// Each bit from a window at most doubles the share, and each root copy can be traced.
func (parameters Parameters) estimateRetriedShare(treeCount int, survivalShare float64, windowCount, memberCount, relayCount int) float64 {
	relayShare := float64(relayCount) / float64(memberCount)
	leak, broadcastCount := parameters.ComputeLeak(relayShare), float64(windowCount)/forcedAttemptCount
	traceShare := float64(treeCount*parameters.Fanout[0])*newBudget(parameters, relayShare).computeCopyTraceShare() + broadcastCount*leak.TraceShare
	return parameters.estimateLossyPatternShare(treeCount, survivalShare, memberCount, relayCount)*math.Exp2(broadcastCount*(leak.DropBits+leak.ThinningBits)) + traceShare
}

// countMergedBursts returns how many of a single tip's first PromisedBurstCount bursts are windows.
func (parameters Parameters) countMergedBursts() int {
	return PromisedBurstCount - parameters.CountUnmergedBursts(PromisedBurstCount)
}

// canHideSingleTip reports whether the promise holds with one tree or one window in each burst.
func (parameters Parameters) canHideSingleTip(memberCount, relayCount int) bool {
	windowCount := parameters.countMergedBursts()
	return parameters.estimateRetriedShare(PromisedBurstCount-windowCount, 1, windowCount, memberCount, relayCount) <= MaxNamedShare &&
		(windowCount == 0 || parameters.estimateRetriedShare(0, 1, PromisedBurstCount, memberCount, relayCount) <= MaxNamedShare)
}

// ComputeSingleTipLimits returns the limits among memberCount members, of which relayCount relay.
func (parameters Parameters) ComputeSingleTipLimits(memberCount, relayCount int) SingleTipLimits {
	limits := SingleTipLimits{
		MaxTreeCount: parameters.ComputeTreeLimit(memberCount, relayCount), MaxWindowCount: 1,
		firstHopShare:   1 - newBudget(parameters, float64(relayCount)/float64(memberCount)).colluderRelayShare,
		HasTooFewRelays: !parameters.canHideSingleTip(memberCount, relayCount) && parameters.canHideSingleTip(memberCount, memberCount),
	}
	for limits.MaxWindowCount < int(parameters.MaxBurstSize) &&
		parameters.estimateRetriedShare(limits.MaxTreeCount, 1, (limits.MaxWindowCount+1)*parameters.countMergedBursts(), memberCount, relayCount) <= MaxNamedShare {
		limits.MaxWindowCount++
	}
	limits.MaxLossyTreeCount = limits.MaxTreeCount + sort.Search(2*maxTreeLimit-limits.MaxTreeCount, func(index int) bool {
		treeCount, windowCount := limits.MaxTreeCount+index+1, limits.MaxWindowCount*parameters.countMergedBursts()
		return parameters.estimateRetriedShare(treeCount, float64(limits.MaxTreeCount)/float64(treeCount), windowCount, memberCount, relayCount) > MaxNamedShare
	})
	return limits
}

// deriveSingleTipLimits takes several milliseconds, so the nodes that share a Roster share the result.
func (roster *Roster) deriveSingleTipLimits() {
	if memberCount := roster.GetAnonymitySetSize(); roster.IsLarge() {
		relayShare := float64(roster.RelayCount()) / float64(roster.ActiveCount())
		roster.singleTipLimits = roster.Parameters.ComputeSingleTipLimits(memberCount, int(math.Round(relayShare*float64(memberCount))))
	}
}

// GetSingleTipLimits returns the zero value unless IsLarge.
func (roster *Roster) GetSingleTipLimits() SingleTipLimits { return roster.singleTipLimits }
