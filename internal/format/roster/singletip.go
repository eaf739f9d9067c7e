package roster

import "math"

// SingleTipLimits keep a single tip within MaxNamedShare for PromisedBurstCount bursts. They follow from
// the roster alone, so no member can change them by what it drops or reports.
type SingleTipLimits struct {
	// MaxTreeCount bounds the trees without a merge over all bursts.
	MaxTreeCount int
	// MaxWindowCount bounds the windows of each later burst.
	MaxWindowCount int
	// HasTooFewRelays: no limits are low enough, but they would be if all members relayed.
	HasTooFewRelays bool
}

// estimateRetriedShare returns how often colluders name the sender of a single tip that has had treeCount trees without
// a merge, and windowCount windows. Each bit from a window at most doubles the share, and each root copy can be traced.
func (parameters Parameters) estimateRetriedShare(treeCount, windowCount, memberCount, relayCount int) float64 {
	parameters.WindowSkipPercent = 0 // Only channels skip windows.
	relayShare := float64(relayCount) / float64(memberCount)
	leak, broadcastCount := parameters.ComputeLeak(relayShare), float64(windowCount)/forcedAttemptCount
	traceShare := float64(treeCount*parameters.Fanout[0])*newBudget(parameters, relayShare).computeCopyTraceShare() + broadcastCount*leak.TraceShare
	return parameters.EstimatePatternShare(treeCount, memberCount, relayCount)*math.Exp2(broadcastCount*(leak.DropBits+leak.ThinningBits)) + traceShare
}

// countMergedBursts returns how many of a single tip's first PromisedBurstCount bursts are windows.
func (parameters Parameters) countMergedBursts() int {
	return PromisedBurstCount - parameters.CountUnmergedBursts(PromisedBurstCount)
}

// canHideSingleTip reports whether the promise holds with one tree or one window in each burst.
func (parameters Parameters) canHideSingleTip(memberCount, relayCount int) bool {
	windowCount := parameters.countMergedBursts()
	return parameters.estimateRetriedShare(PromisedBurstCount-windowCount, windowCount, memberCount, relayCount) <= MaxNamedShare &&
		(windowCount == 0 || parameters.estimateRetriedShare(0, PromisedBurstCount, memberCount, relayCount) <= MaxNamedShare)
}

// ComputeSingleTipLimits returns the limits among memberCount members, of which relayCount relay.
func (parameters Parameters) ComputeSingleTipLimits(memberCount, relayCount int) SingleTipLimits {
	limits := SingleTipLimits{
		MaxTreeCount: parameters.ComputeTreeLimit(memberCount, relayCount), MaxWindowCount: 1,
		HasTooFewRelays: !parameters.canHideSingleTip(memberCount, relayCount) && parameters.canHideSingleTip(memberCount, memberCount),
	}
	for limits.MaxWindowCount < int(parameters.MaxBurstSize) &&
		parameters.estimateRetriedShare(limits.MaxTreeCount, (limits.MaxWindowCount+1)*parameters.countMergedBursts(), memberCount, relayCount) <= MaxNamedShare {
		limits.MaxWindowCount++
	}
	return limits
}

// deriveSingleTipLimits takes about a millisecond, so the nodes that share a Roster share the result.
func (roster *Roster) deriveSingleTipLimits() {
	if memberCount := roster.GetAnonymitySetSize(); roster.IsLarge() {
		relayShare := float64(roster.RelayCount()) / float64(roster.ActiveCount())
		roster.singleTipLimits = roster.Parameters.ComputeSingleTipLimits(memberCount, int(math.Round(relayShare*float64(memberCount))))
	}
}

// GetSingleTipLimits returns the zero value unless IsLarge.
func (roster *Roster) GetSingleTipLimits() SingleTipLimits { return roster.singleTipLimits }
