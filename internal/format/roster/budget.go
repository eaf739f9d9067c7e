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
	MaxAnonymousChannelLength = 64

	// A fifth of the members collude, and all of those relay. A tenth are offline, none of them colluders.
	ColluderShare     = 0.2
	honestShare       = 1 - ColluderShare
	OnlineHonestShare = 0.7 / honestShare
	// ConversationShare of the honest members stay online throughout a conversation of an hour.
	ConversationShare = 0.75
	// honestBatchShare of batch_size comes from honest senders, at a low load too.
	honestBatchShare = 0.6
)

// These constants are fitted to the exact likelihoods of package model, whose tests compare the
// two. docs/model.md explains each term.
const (
	// fittedShare is the colluders' share of the online relays if every member relays.
	fittedShare = ColluderShare / 0.9
	// forcedAttemptCount is the windows per broadcast under the best dropping policy.
	forcedAttemptCount = 1.4
	// visibleCopyBits is what each root copy reveals if the leaves show whether it was dropped.
	// A lone copy reveals loneCopyBits, because its loss shows as a failure.
	visibleCopyBits = 0.3
	loneCopyBits    = 1.1
	// The failures of a broadcast's windows reveal windowBits, plus fewCopyBits divided by the square of the mean number
	// of copies. Both are divided by the window's cells.
	windowBits  = 0.31
	fewCopyBits = 0.63
	// First hops that spare some suspects gain sparingBits, divided by the mean number of copies and by the
	// number of copy counts that a window may have. A longer window gives them as much more to select from.
	sparingBits = 0.06
	// Skipped windows divide the bits from failures by 1 + skipGain * (share of skipped windows)^(1/2).
	skipGain = 1.4
	// dropExponent is how the bits from failures grow with the colluders' share of the relays, and copyExponent those from visible copies.
	copyExponent = 2.8
	dropExponent = 1.3
	// roundBits per copy come from a linked merge, which has counted them and whose colluding parents have seen their rounds.
	roundBits = 0.039
	// crossingGain weighs a link across one honest relay against a direct one.
	crossingGain = 2.55
	// thinningBits is what a chain of colluders to thinning_layer learns from a cell that is a copy,
	// and delayBits what one to the delay layer learns. That one also names the sender by itself with delayTraceShare.
	thinningBits    = 2
	delayTraceShare = 0.27
	delayBits       = 11.5
	// A trace names the sender with traceShare times the probability of a colluder in every layer. Crossing
	// honest relays raises each layer's by the factor 1 + traceGain / (honest cells per batch)^(1/4).
	traceShare = 0.45
	traceGain  = 1.7
)

// Leak is the evidence against the sender of one broadcast of an anonymous channel, apart from uptime.
type Leak struct {
	// DropBits comes from first-hop drops, the failures that they make visible, and what colluders
	// around the merge see of the copies that remain. The other terms are proportional to the attempts.
	DropBits float64 `json:"drop_bits"`
	// ThinningBits comes from chains of colluders that see a tree continue where cover may end, or
	// see the round to which it is delayed.
	ThinningBits float64 `json:"thinning_bits"`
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
	honestRelayShare := max(relayShare-ColluderShare, 0) * OnlineHonestShare
	return budget{parameters, ColluderShare / (ColluderShare + honestRelayShare)}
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

// computeWindowBits returns the DropBits of a broadcast that travels in windows.
func (tree budget) computeWindowBits() float64 {
	mergeLayer, signalLayer := int(tree.MergeLayer), tree.GetSignalLayer()
	cellCount := float64(tree.Fanout[0] * int(tree.MergeWindow))
	copyCount, countRange := tree.GetMergedShare()*cellCount, float64(tree.GetMaxCopyCount()-tree.GetMinCopyCount()+1)
	failureBits := sparingBits/(copyCount*countRange) + (windowBits+fewCopyBits/(copyCount*copyCount))/cellCount
	failureBits *= math.Pow(tree.colluderRelayShare/fittedShare, dropExponent) / (1 + skipGain*math.Sqrt(1-tree.GetSentShare()))
	// Behind an honest relay, only the other windows of its batch hide this one.
	crossingFactor := crossingGain * float64(signalLayer-mergeLayer) / (1 + tree.getMixSize()/cellCount)
	linkedShare := tree.getChainShare(mergeLayer, signalLayer-1) * (1 + crossingFactor)
	// Each release that colluders withhold gives them another window.
	return (failureBits + linkedShare*copyCount*roundBits) / max(1-tree.Fanout.ComputeWithheldShare(tree.colluderRelayShare), 0.1)
}

// ComputeLeak returns the terms of the leak budget, if relayShare of the members relay.
func (parameters Parameters) ComputeLeak(relayShare float64) Leak {
	return newBudget(parameters, relayShare).computeLeak()
}

func (tree budget) computeLeak() Leak {
	copyCount, copyShare := float64(max(tree.Fanout[0], treesPerBroadcast)), 1.0
	leak := Leak{DropBits: visibleCopyBits * copyCount}
	if tree.Fanout[0] == 1 {
		leak.DropBits = loneCopyBits
	}
	leak.DropBits *= math.Pow(tree.colluderRelayShare/fittedShare, copyExponent)
	if tree.MergeLayer != 0 {
		copyShare = tree.GetMergedShare()
		copyCount = forcedAttemptCount * copyShare * float64(tree.Fanout[0]*int(tree.MergeWindow))
		leak.DropBits = tree.computeWindowBits()
		delayChainCount := copyCount * tree.getChainShare(1, tree.GetDelayLayer())
		leak.ThinningBits, leak.TraceShare = delayBits*delayChainCount, delayTraceShare*delayChainCount
	}
	if tree.ThinningLayer != 0 {
		leak.ThinningBits += thinningBits * copyShare * copyCount * tree.getChainShare(1, int(tree.ThinningLayer))
	}
	leak.TraceShare += copyCount * tree.computeCopyTraceShare()
	return leak
}

// computeCopyTraceShare returns the probability that the trace of one root copy names its sender.
func (tree budget) computeCopyTraceShare() float64 {
	share := traceShare * tree.colluderRelayShare
	for layer := 2; layer <= tree.Fanout.LayerCount(); layer++ {
		gain := traceGain / math.Pow(tree.getMixSize(), 0.25)
		if layer > tree.GetSignalLayer() { // A crossing needs its two colluders in the same branch.
			gain /= float64(tree.Fanout[tree.GetSignalLayer()-1])
		}
		share *= min(tree.getChainShare(layer, layer)*(1+gain), 1)
	}
	return share
}

// EstimateNamedShare returns how often the best guess names the sender of a channel of length among
// memberCount members, if uptime leaves onlineShare of the honest ones as suspects. The other evidence gives each
// of those a normally distributed score, and the sender is named if its score is the highest.
func (leak Leak) EstimateNamedShare(length float64, memberCount int, onlineShare float64) float64 {
	suspectCount := max(honestShare*float64(memberCount)*onlineShare, 1)
	senderScore := math.Sqrt(2 * math.Ln2 * length * (leak.DropBits + leak.ThinningBits))
	const step = 0.2
	share := 0.0
	for score := -6.0; score < 12; score += step {
		density := math.Exp(-(score-senderScore)*(score-senderScore)/2) / math.Sqrt(2*math.Pi)
		share += step * density * math.Pow(math.Erfc(-score/math.Sqrt2)/2, suspectCount-1)
	}
	return min(share+math.Erfc((12-senderScore)/math.Sqrt2)/2+length*leak.TraceShare, 1)
}

// findLength returns the length, as a real number, at which EstimateNamedShare reaches MaxNamedShare.
func (leak Leak) findLength(memberCount int, onlineShare float64) float64 {
	const stepsPerBroadcast, maxLength = 256, 256
	return float64(1+sort.Search(maxLength*stepsPerBroadcast, func(index int) bool {
		return leak.EstimateNamedShare(float64(index+2)/stepsPerBroadcast, memberCount, onlineShare) > MaxNamedShare
	})) / stepsPerBroadcast
}

// ComputeChannelLimit returns the longest conversation within MaxNamedShare, and at least 1. A ChannelBudget ends slower channels earlier.
func (parameters Parameters) ComputeChannelLimit(memberCount, relayCount int) uint32 {
	leak := parameters.ComputeLeak(float64(relayCount) / float64(memberCount))
	return uint32(min(max(leak.findLength(memberCount, ConversationShare), 1), MaxAnonymousChannelLength))
}
