package roster

import "math"

// Evidence against a sender adds up over a channel. The leak budget sums it in bits per broadcast, for
// colluders that know every submission time, and gives the longest channel that keeps the promise.
const (
	// MaxNamedShare is the limit of the anonymity promise.
	MaxNamedShare = 0.05
	// MaxAnonymousChannelLength is the longest channel for which the promise has been measured.
	MaxAnonymousChannelLength = 32

	// A fifth of the members collude and a tenth are offline, none of them colluders.
	honestShare        = 0.8
	colluderRelayShare = 0.2 / 0.9
	onlineHonestShare  = 0.7 / honestShare

	// visibleCopyBits is what each root copy reveals if the leaves show whether it was dropped.
	visibleCopyBits = 0.3
	// windowBits, divided by merge_window, is what the failure or success of a window reveals under the
	// best dropping policy. countBits replaces it if colluders link the count at the merge to the release.
	windowBits = 0.17
	countBits  = 1.45
	// thinningBits is what a chain of colluders to thinning_layer learns from one tree of a broadcast.
	thinningBits = 0.7
	// A trace of one root copy names its sender with traceShare, which each layer beyond the
	// first multiplies by traceDecay.
	traceShare = 0.06
	traceDecay = 0.42
)

// Leak is the evidence against the sender of one broadcast of an anonymous channel.
type Leak struct {
	// DropBits comes from first-hop drops and the failures that they make visible.
	DropBits float64 `json:"drop_bits"`
	// ThinningBits comes from colluders that see a tree continue where cover may end.
	ThinningBits float64 `json:"thinning_bits"`
	// UptimeBits comes from the members that are offline, if they differ for each broadcast.
	UptimeBits float64 `json:"uptime_bits"`
	// TraceShare is the probability that a trace through colluders names the sender by itself.
	TraceShare float64 `json:"trace_share"`
}

// ComputeLeak returns the terms of the leak budget for parameters.
func (parameters Parameters) ComputeLeak() Leak {
	layerCount := parameters.Fanout.LayerCount()
	copyCount := float64(max(parameters.Fanout[0], treesPerBroadcast))
	leak := Leak{DropBits: visibleCopyBits * copyCount, UptimeBits: -math.Log2(onlineHonestShare)}
	if parameters.MergeLayer != 0 {
		window := float64(parameters.MergeWindow)
		copyCount = float64(parameters.Fanout[0]) * parameters.GetMergedShare() * window
		linkedShare := math.Pow(colluderRelayShare, float64(layerCount-int(parameters.MergeLayer)))
		leak.DropBits = (windowBits + linkedShare*countBits) / window
	}
	if parameters.ThinningLayer != 0 {
		leak.ThinningBits = thinningBits * copyCount * math.Pow(colluderRelayShare, float64(parameters.ThinningLayer))
	}
	leak.TraceShare = copyCount * traceShare * math.Pow(traceDecay, float64(layerCount-1))
	return leak
}

// EstimateNamedShare returns how often the best guess names the sender of a channel of length
// among memberCount members. Uptime removes suspects. The other evidence gives each remaining one
// a normally distributed score, and the sender is named if its score is the highest.
func (leak Leak) EstimateNamedShare(length, memberCount int) float64 {
	count := float64(length)
	suspectCount := max(honestShare*float64(memberCount)*math.Exp2(-count*leak.UptimeBits), 1)
	senderScore := math.Sqrt(2 * math.Ln2 * count * (leak.DropBits + leak.ThinningBits))
	const step = 0.02
	share := 0.0
	for score := -6.0; score < 12; score += step {
		density := math.Exp(-(score-senderScore)*(score-senderScore)/2) / math.Sqrt(2*math.Pi)
		share += step * density * math.Pow(math.Erfc(-score/math.Sqrt2)/2, suspectCount-1)
	}
	return min(share+count*leak.TraceShare, 1)
}

// ComputeChannelLimit returns the longest channel within MaxNamedShare, and at least 1.
func (parameters Parameters) ComputeChannelLimit(memberCount int) uint32 {
	leak, length := parameters.ComputeLeak(), 1
	for length < MaxAnonymousChannelLength && leak.EstimateNamedShare(length+1, memberCount) <= MaxNamedShare {
		length++
	}
	return uint32(length)
}
