package model

import (
	"math"

	"treecast/internal/core/schedule"
	"treecast/internal/format/leak"
	"treecast/internal/format/roster"
)

// MaxLatencySeconds is the horizon of ComputeLatencyQuantile.
const MaxLatencySeconds = 120

// senderGroup is a range of senders with nearly equal rates.
type senderGroup struct {
	trafficShare float64
	senderRate   float64 // Broadcasts per second of each sender.
}

// groupSenders partitions the Zipf ranks into ranges that grow by a quarter.
func groupSenders(network Network) []senderGroup {
	var groups []senderGroup
	totalWeight := 0.0
	for firstRank := 1; firstRank <= network.PeerCount; {
		count := min(1+firstRank/4, network.PeerCount-firstRank+1)
		weight := math.Pow(float64(firstRank)+float64(count-1)/2, -network.ZipfExponent)
		groups = append(groups, senderGroup{weight * float64(count), weight * network.BroadcastRate})
		totalWeight += weight * float64(count)
		firstRank += count
	}
	for index := range groups {
		groups[index].trafficShare /= totalWeight
		groups[index].senderRate /= totalWeight
	}
	return groups
}

// latencyModel is the distribution of the time from submit to delivery at 99%
// of peers. It is the sum of the wait for the next round, the wait behind the
// sender's other broadcasts, the offset of the first attempt that succeeds, the
// tree and gossip.
type latencyModel struct {
	success      float64
	getBurstSize func(failedBurstCount int) int
	pauseRounds  int // Between the last attempt of a burst and the first of the next.
	roundSeconds float64
	fixedSeconds float64
	// serviceSeconds is the mean time for which one broadcast occupies its sender.
	serviceSeconds float64
	// splitsTrees: two broadcasts leave in that time.
	splitsTrees bool
	senders     []senderGroup
}

// Traffic is the kind of broadcast whose latency is asked for.
type Traffic int

// The kinds of traffic.
const (
	TrafficOneShot Traffic = iota
	TrafficChannel
	// TrafficQuiet is a one-shot broadcast in a quiet network.
	TrafficQuiet
	// TrafficConversation is a channel's broadcast from an idle sender. Its adversary drops only what the monitor cannot see.
	TrafficConversation
)

func newLatencyModel(design Design, traffic Traffic, adversaryDrops bool) latencyModel {
	skipShare := 0.0
	if design.Parameters.MergeLayer != 0 {
		skipShare = leak.ComputeSkipShare(roster.NewLeakNetwork(design.Network.PeerCount, design.Network.getRelayShare(), roster.PromisedEligibleShare))
	}
	if adversaryDrops && traffic != TrafficConversation {
		design = design.settle()
	}
	parameters := design.Parameters
	model := latencyModel{
		success:      design.ComputeSuccess(adversaryDrops),
		getBurstSize: func(failedBurstCount int) int { return design.getBurstSize(failedBurstCount, traffic, adversaryDrops) },
		roundSeconds: roster.ToDuration(parameters.RoundMs).Seconds(),
	}
	if traffic == TrafficConversation && adversaryDrops {
		model.success = design.computeCovertSuccess()
	}
	model.success *= 1 - skipShare // Only first attempts are skipped, but few tips have others.
	if traffic == TrafficQuiet {
		model.roundSeconds *= float64(parameters.GetQuietStride())
	}
	if traffic == TrafficQuiet || traffic == TrafficConversation {
		design.Network.BroadcastRate = 0
	}
	releaseSeconds := schedule.NewTimetable(parameters).TreeDuration().Seconds()
	retrySeconds := releaseSeconds + roster.ToDuration(parameters.RetryDelayMs).Seconds()
	// A decision that falls on the start of a round is assumed to miss that round.
	model.pauseRounds = int(retrySeconds/model.roundSeconds + 1e-9)
	model.fixedSeconds = releaseSeconds + design.Network.GossipSeconds
	model.serviceSeconds = model.roundSeconds * design.computeMeanAttemptCount(adversaryDrops) / float64(parameters.TreesPerRound)
	model.splitsTrees = parameters.CanSplitTrees() && traffic != TrafficChannel
	model.senders = groupSenders(design.Network)
	return model
}

// computeTail returns the share of broadcasts that take longer than seconds.
func (model latencyModel) computeTail(seconds float64) float64 {
	tail, allFailed := 0.0, 1.0
	for failedBurstCount, round := 0, 0; ; failedBurstCount, round = failedBurstCount+1, round+model.pauseRounds {
		for range model.getBurstSize(failedBurstCount) {
			slackSeconds := seconds - model.fixedSeconds - float64(round)*model.roundSeconds
			if slackSeconds <= 0 {
				return tail + allFailed
			}
			tail += allFailed * model.success * model.computeWaitTail(slackSeconds)
			allFailed *= 1 - model.success
			round++
		}
	}
}

// computeWaitTail returns the probability that a broadcast waits longer than seconds for its first attempt: for the next
// round, and then for a geometric number of earlier broadcasts. That number has the mean of a slotted M/D/1 queue. Every
// broadcast of a saturated sender counts as late, although a real node refuses some of them as busy.
func (model latencyModel) computeWaitTail(seconds float64) (tail float64) {
	for _, group := range model.senders {
		utilization := min(1, group.senderRate*model.serviceSeconds)
		queuedShare, reachedShare := utilization/(2-utilization), 1.0
		if model.splitsTrees { // At a low rate, two earlier broadcasts arrive in the same round with a sixth of its square.
			utilization = min(1, group.senderRate*model.serviceSeconds/2)
			queuedShare = 2 * utilization * utilization / (3 - utilization)
		}
		for slackSeconds := seconds; slackSeconds > 0 && reachedShare > 1e-9; slackSeconds -= model.serviceSeconds {
			tail += group.trafficShare * reachedShare * (1 - queuedShare) * max(0, 1-slackSeconds/model.roundSeconds)
			reachedShare *= queuedShare
		}
		tail += group.trafficShare * reachedShare
	}
	return tail
}

// ComputeLatencyQuantile returns a quantile, such as 0.99, of the seconds from
// submit to delivery at 99% of peers, when the adversary either drops or relays
// everything. It returns MaxLatencySeconds if the quantile is not below that.
func (design Design) ComputeLatencyQuantile(quantile float64, traffic Traffic, adversaryDrops bool) float64 {
	model := newLatencyModel(design, traffic, adversaryDrops)
	low, high := 0.0, float64(MaxLatencySeconds)
	for high-low > 0.01 {
		if middle := (low + high) / 2; model.computeTail(middle) > 1-quantile {
			low = middle
		} else {
			high = middle
		}
	}
	return high
}
