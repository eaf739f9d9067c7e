package roster

import (
	"math"
	"sort"
)

// Evidence against a sender adds up over a channel. The leak budget sums it in bits per broadcast, for
// colluders that know every submission time, and gives the longest channel that keeps the promise.
const (
	// MaxNamedShare is the limit of the anonymity promise.
	MaxNamedShare = 0.05
	// MaxAnonymousChannelLength is the longest channel for which the promise has been measured.
	MaxAnonymousChannelLength = 32

	// A fifth of the members collude, and all of those relay. A tenth are offline, none of them colluders.
	colluderShare     = 0.2
	honestShare       = 1 - colluderShare
	onlineHonestShare = 0.7 / honestShare
	// honestBatchShare of batch_size comes from honest senders, at a low load too.
	honestBatchShare = 0.6
)

// These constants are fitted to the exact likelihoods of package model, whose tests compare the
// two. docs/model.md explains each term.
const (
	// fittedShare is the colluders' share of the online relays if every member relays.
	fittedShare = colluderShare / 0.9
	// forcedAttemptCount is the windows per broadcast under the best dropping policy.
	forcedAttemptCount = 1.4
	// visibleCopyBits is what each root copy reveals if the leaves show whether it was dropped.
	// A lone copy reveals loneCopyBits, because its loss shows as a failure.
	visibleCopyBits = 0.3
	loneCopyBits    = 1.1
	// A window's failure or success reveals windowBits, plus fewCopyBits divided by the largest number
	// of copies. The count at a linked merge reveals countBits. All are divided by the window's cells.
	windowBits  = 0.08
	fewCopyBits = 0.68
	countBits   = 1.0
	// First hops that spare some suspects gain sparingBits, divided by the square of the number of
	// copy counts that a window may have. A longer window gives them as much more to select from.
	sparingBits = 0.044
	// First hops that attack only the likeliest suspects make the same bits worth more, by
	// adaptiveGain for each tenfold growth of the smallest network.
	adaptiveGain = 0.2
	// dropExponent is how the bits from drops grow with the colluders' share of the relays.
	dropExponent = 2.8
	// roundBits per copy come from a linked merge whose colluding parents have seen the copies' rounds.
	roundBits = 0.055
	// crossingGain weighs a link across one honest relay against a direct one.
	crossingGain = 1.0
	// thinningBits is what a chain of colluders to thinning_layer learns from a cell that is a copy,
	// and delayBits what one to the delay layer learns.
	thinningBits = 1.1
	delayBits    = 11
	// A trace names the sender with traceShare times the probability of a colluder in every layer. Crossing
	// honest relays raises each layer's by the factor 1 + traceGain / (honest cells per batch)^(1/4).
	traceShare = 0.45
	traceGain  = 1.7
)

// Leak is the evidence against the sender of one broadcast of an anonymous channel.
type Leak struct {
	// DropBits comes from first-hop drops, the failures that they make visible, and what colluders
	// around the merge see of the copies that remain.
	DropBits float64 `json:"drop_bits"`
	// ThinningBits comes from chains of colluders that see a tree continue where cover may end, or
	// see the round to which it is delayed.
	ThinningBits float64 `json:"thinning_bits"`
	// UptimeBits comes from the members that are offline, if they differ for each broadcast.
	UptimeBits float64 `json:"uptime_bits"`
	// TraceShare is the probability that a trace through colluders names the sender by itself.
	TraceShare float64 `json:"trace_share"`
}

// budget is a set of parameters among relays of which colluderRelayShare collude.
type budget struct {
	Parameters
	colluderRelayShare float64
}

// newBudget takes the share of the members that relay.
func newBudget(parameters Parameters, relayShare float64) budget {
	honestRelayShare := max(relayShare-colluderShare, 0) * onlineHonestShare
	return budget{parameters, colluderShare / (colluderShare + honestRelayShare)}
}

// getChainShare returns the probability that each layer from first to last has a colluder under one root copy.
func (tree budget) getChainShare(first, last int) float64 {
	share := 1.0
	for layer := first; layer <= last; layer++ {
		share *= 1 - math.Pow(1-tree.colluderRelayShare, float64(tree.Fanout.Width(layer)/tree.Fanout[0]))
	}
	return share
}

// getMixSize returns the honest cells of a batch in the smallest network that has the promise.
func (tree budget) getMixSize() float64 {
	cellCount := MinAnonymousMemberCount * float64(tree.TreesPerRound) * float64(tree.Fanout[0])
	return honestBatchShare * min(float64(tree.BatchSize), cellCount/float64(tree.MinPoolSize))
}

// computeWindowBits returns the DropBits of one window at fittedShare.
func (tree budget) computeWindowBits() float64 {
	mergeLayer, leafLayer := int(tree.MergeLayer), tree.Fanout.LayerCount()
	cellCount := float64(tree.Fanout[0] * int(tree.MergeWindow))
	countRange := float64(tree.GetMaxCopyCount() - tree.GetMinCopyCount() + 1)
	outcomeBits := sparingBits/(countRange*countRange) + (windowBits+fewCopyBits/float64(tree.Fanout[0]*tree.GetMaxCopyCount()))/cellCount
	// Behind an honest relay, only the other windows of its batch hide this one.
	crossingFactor := crossingGain * float64(leafLayer-mergeLayer) / (1 + tree.getMixSize()/cellCount)
	linkedShare := tree.getChainShare(mergeLayer, leafLayer-1) * (1 + crossingFactor)
	return outcomeBits + linkedShare*(countBits/cellCount+roundBits*tree.GetMergedShare()*cellCount)
}

// ComputeLeak returns the terms of the leak budget, if relayShare of the members relay. A corrupt
// directory adds to them, and the outbox charges that to each channel as it happens.
func (parameters Parameters) ComputeLeak(relayShare float64) Leak {
	tree := newBudget(parameters, relayShare)
	copyCount, copyShare := float64(max(tree.Fanout[0], treesPerBroadcast)), 1.0
	leak := Leak{DropBits: visibleCopyBits * copyCount, UptimeBits: -math.Log2(onlineHonestShare)}
	if tree.Fanout[0] == 1 {
		leak.DropBits = loneCopyBits
	}
	if tree.MergeLayer != 0 {
		copyShare = tree.GetMergedShare()
		copyCount = forcedAttemptCount * copyShare * float64(tree.Fanout[0]*int(tree.MergeWindow))
		leak.DropBits = forcedAttemptCount * tree.computeWindowBits()
		leak.ThinningBits = delayBits * copyCount * tree.getChainShare(1, tree.GetDelayLayer())
	}
	// More colluders drop more copies, and force more attempts.
	leak.DropBits *= math.Pow(tree.colluderRelayShare/fittedShare, dropExponent)
	if tree.ThinningLayer != 0 {
		leak.ThinningBits += thinningBits * copyShare * copyCount * tree.getChainShare(1, int(tree.ThinningLayer))
	}
	leak.TraceShare = copyCount * tree.computeCopyTraceShare()
	return leak
}

// computeCopyTraceShare returns the probability that the trace of one root copy names its sender.
func (tree budget) computeCopyTraceShare() float64 {
	share := traceShare * tree.colluderRelayShare
	for layer := 2; layer <= tree.Fanout.LayerCount(); layer++ {
		share *= min(tree.getChainShare(layer, layer)*(1+traceGain/math.Pow(tree.getMixSize(), 0.25)), 1)
	}
	return share
}

// EstimateNamedShare returns how often the best guess names the sender of a channel of length
// among memberCount members. Uptime removes suspects. The other evidence gives each remaining one
// a normally distributed score, and the sender is named if its score is the highest.
func (leak Leak) EstimateNamedShare(length, memberCount int) float64 {
	count := float64(length)
	suspectCount := max(honestShare*float64(memberCount)*math.Exp2(-count*leak.UptimeBits), 1)
	adaptiveFactor := 1 + adaptiveGain*max(math.Log10(float64(memberCount)/MinAnonymousMemberCount), 0)
	senderScore := math.Sqrt(2 * math.Ln2 * count * (adaptiveFactor*leak.DropBits + leak.ThinningBits))
	const step = 0.1
	share := 0.0
	for score := -6.0; score < 12; score += step {
		density := math.Exp(-(score-senderScore)*(score-senderScore)/2) / math.Sqrt(2*math.Pi)
		share += step * density * math.Pow(math.Erfc(-score/math.Sqrt2)/2, suspectCount-1)
	}
	return min(share+count*leak.TraceShare, 1)
}

// ComputeChannelLimit returns the longest channel within MaxNamedShare, and at least 1.
func (parameters Parameters) ComputeChannelLimit(memberCount, relayCount int) uint32 {
	leak := parameters.ComputeLeak(float64(relayCount) / float64(memberCount))
	return uint32(1 + sort.Search(MaxAnonymousChannelLength-1, func(index int) bool {
		return leak.EstimateNamedShare(index+2, memberCount) > MaxNamedShare
	}))
}
