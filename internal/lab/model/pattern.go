package model

// patternTrialCount suffices, because only the observations are sampled.
const patternTrialCount = 2000

// estimatePatternShare returns how often colluders name the sender of a one-shot broadcast by matching the arrivals
// of treeCount trees with their first hops' drops. It is the counterpart of roster.Parameters.EstimatePatternShare.
func estimatePatternShare(design Design, treeCount int, seed uint64) Estimate {
	counts := newCountModel(design, treeCount)
	counts.chains = source{}
	counts.outcomes.observations[0].retryShare = 0 // treeCount includes the retries
	return counts.SampleNamedShare(1, design.Network.getOnlineShare(), patternTrialCount, seed)
}

// addPatternShare adds to traced what the arrivals reveal of a one-shot broadcast whose first
// failedBurstCount bursts fail, once colluders have raised the burst size.
func addPatternShare(traced Estimate, design Design, failedBurstCount int, seed uint64) Estimate {
	burstCount := design.Parameters.CountUnmergedBursts(failedBurstCount + 1)
	treeCount := burstCount * design.ComputeBurstSize(true)
	if peerCount := design.Network.PeerCount; design.Parameters.MergeLayer != 0 {
		treeCount = min(treeCount, design.Parameters.ComputeTreeLimit(peerCount, int(design.Network.getRelayShare()*float64(peerCount))))
	}
	return combineEstimates(traced, estimatePatternShare(design, treeCount, seed))
}
