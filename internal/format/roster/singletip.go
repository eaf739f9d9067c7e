package roster

import "math"

// SingleTipLimits keep a single tip within MaxNamedShare for PromisedBurstCount bursts. They follow from
// the roster and the share of absent relays, so no member can raise them by what it drops or reports.
type SingleTipLimits struct {
	// MaxTreeCount is the trees without a merge that a tip which an earlier release has stored may have had.
	MaxTreeCount int
	// MaxWindowCount bounds the windows of each burst.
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

// A Roster has limits for absentShareCount shares of absent relays, from promisedAbsentShare up to a half.
const (
	promisedAbsentShare = 0.1
	absentShareStep     = 0.05
	absentShareCount    = 9
)

// deriveSingleTipLimits takes several milliseconds, so the nodes that share a Roster share the result.
func (roster *Roster) deriveSingleTipLimits() {
	if !roster.IsLarge() {
		return
	}
	memberCount, relayShare := roster.GetAnonymitySetSize(), float64(roster.RelayCount())/float64(roster.ActiveCount())
	for index := range roster.singleTipLimits {
		// Colluders have the same share of the pools if equivalentShare of the members relay.
		equivalentShare := relayShare * (1 - float64(index)*absentShareStep/OnlineHonestShare)
		roster.singleTipLimits[index] = roster.Parameters.ComputeSingleTipLimits(memberCount, int(math.Round(equivalentShare*float64(memberCount))))
	}
}

// GetSingleTipLimits returns the limits while senders leave out absentShare of the relays, all of which may
// be honest. It returns the zero value unless IsLarge.
func (roster *Roster) GetSingleTipLimits(absentShare float64) SingleTipLimits {
	index := int(math.Round((absentShare - promisedAbsentShare) / absentShareStep))
	return roster.singleTipLimits[min(max(index, 0), absentShareCount-1)]
}
