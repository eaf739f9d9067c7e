package model

import (
	"math"
	"math/rand/v2"

	"treecast/internal/format/leak"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

const (
	// RankingChannelLength is the length of the channel whose exposure every candidate reports.
	RankingChannelLength = 32
	// trialDivisor reflects that a trial calculates the scores of all suspects, and so varies far less than one sampled sender.
	trialDivisor = 100
	// corruptExcludedShare is the share of the peers, all honest, that a corrupt directory leaves out.
	corruptExcludedShare = 0.35
)

// Behavior is the adversary's choice between relaying and dropping.
type Behavior string

// The behaviors.
const (
	// BehaviorDrop drops every cell. A first-layer relay then sees a sender but never the message, so the adversary can only guess.
	BehaviorDrop Behavior = "drop"
	// BehaviorRelay relays and logs every cell.
	BehaviorRelay Behavior = "relay"
	// BehaviorRaise drops until the burst size has risen, and then relays.
	BehaviorRaise Behavior = "raise"
	// BehaviorSelective raises the burst size too, and drops by the strongest leak.Policy.
	BehaviorSelective Behavior = "selective"
)

// ListBehaviors returns every Behavior.
func ListBehaviors() []Behavior {
	return []Behavior{BehaviorDrop, BehaviorRelay, BehaviorRaise, BehaviorSelective}
}

// Leak is the evidence against the sender of one tip, apart from uptime.
type Leak struct {
	// DropBits is the sum of Failures, Links and Deadlines, and ThinningBits equals Chains.
	DropBits     float64 `json:"drop_bits"`
	ThinningBits float64 `json:"thinning_bits"`
	leak.Bits
}

// Candidate is one design with its predicted figures. Its latency and traffic are for an adversary that drops everything.
type Candidate struct {
	Fanout       shape.Fanout `json:"fanout"`
	Family       Family       `json:"family"`
	BatchSize    uint32       `json:"batch_size"`
	SlotMs       uint32       `json:"slot_ms"`
	BranchSlotMs uint32       `json:"branch_slot_ms"`
	MaxBurstSize uint32       `json:"max_burst_size"`
	// Parameters holds the fields above and all others.
	Parameters roster.Parameters `json:"parameters"`
	// BurstSizes has the attempts in the first bursts of a channel's tip.
	BurstSizes []int `json:"burst_sizes"`
	Thresholds

	CellMbps       float64 `json:"cell_mbps"`
	QuietMbps      float64 `json:"quiet_mbps"`
	IngressRatio   float64 `json:"ingress"`
	AttemptSuccess float64 `json:"attempt_success"`
	// MeanAttemptCount counts every attempt sent for one broadcast.
	MeanAttemptCount float64 `json:"mean_attempt_count"`
	P50Seconds       float64 `json:"p50_s"`
	P99Seconds       float64 `json:"p99_s"`
	// P99UnfilteredSeconds is the p99 when pools leave out nobody, or
	// MaxLatencySeconds if it is longer.
	P99UnfilteredSeconds float64 `json:"p99_unfiltered_s"`
	ChannelP90Seconds    float64 `json:"channel_p90_s"`
	QuietP50Seconds      float64 `json:"quiet_p50_s"`

	// NamedByBehavior is the exposure of a single tip's first burst.
	NamedByBehavior map[Behavior]leak.Estimate `json:"named_by_behavior"`
	// NamedRetried is that of BehaviorSelective when the first 1, 2 and 3 bursts are retried whatever their outcome.
	NamedRetried [roster.PromisedBurstCount - 1]leak.Estimate `json:"named_retried"`
	// NamedChannel is the sampled exposure of a conversation of RankingChannelLength broadcasts.
	NamedChannel leak.Estimate `json:"named_channel_of_32"`
	Leak         Leak          `json:"leak"`
	// DirectoryBits is what a corrupt directory adds per broadcast. The outbox charges it as it happens.
	DirectoryBits float64 `json:"directory_bits"`
	// MaxChannelLength is the longest conversation within Request.MaxLinkedNamedShare that an operator may set.
	MaxChannelLength int `json:"max_channel_length"`
	// MeetsLimits reports whether one-shot and retried exposure are within limits.
	MeetsLimits bool `json:"meets_limits"`
}

func (request Request) evaluateDesign(selected screening) Candidate {
	design, network := selected.design, selected.design.Network
	parameters := &design.Parameters
	channelLength := int(min(selected.tipCount, float64(parameters.ComputeChannelLimit(network.PeerCount, network.countRelays()))))
	parameters.MaxChannelLength = uint32(max(channelLength, 1))
	candidate := Candidate{
		Fanout:               parameters.Fanout,
		Family:               GetFamily(*parameters),
		BatchSize:            parameters.BatchSize,
		SlotMs:               parameters.SlotMs,
		BranchSlotMs:         parameters.BranchSlotMs,
		MaxBurstSize:         parameters.MaxBurstSize,
		Parameters:           *parameters,
		Thresholds:           computeThresholds(*parameters),
		CellMbps:             design.ComputeCellMbps(),
		QuietMbps:            design.ComputeQuietMbps(),
		IngressRatio:         design.ComputeIngressRatio(request.PayloadSize),
		AttemptSuccess:       design.ComputeSuccess(true),
		MeanAttemptCount:     design.computeMeanAttemptCount(true),
		P50Seconds:           design.ComputeLatencyQuantile(0.5, TrafficOneShot, true),
		P99Seconds:           design.ComputeLatencyQuantile(0.99, TrafficOneShot, true),
		P99UnfilteredSeconds: design.removeDirectory().ComputeLatencyQuantile(0.99, TrafficOneShot, true),
		ChannelP90Seconds:    design.ComputeLatencyQuantile(0.9, TrafficChannel, true),
		QuietP50Seconds:      design.ComputeLatencyQuantile(0.5, TrafficQuiet, true),
		MaxChannelLength:     channelLength,
	}
	for failedCount := range roster.PromisedBurstCount {
		candidate.BurstSizes = append(candidate.BurstSizes, design.settle().getBurstSize(failedCount, TrafficChannel, true))
	}
	request.evaluateExposure(design, &candidate)
	return candidate
}

func (request Request) evaluateExposure(design Design, candidate *Candidate) {
	limit := design.findLimit(request.MaxLinkedNamedShare)
	passive := leak.NewAttacker(design.getLeakTree(), design.Network.toLeakNetwork()).NewAttack(leak.Policy{}).NewExposure()
	candidate.NamedByBehavior = map[Behavior]leak.Estimate{
		BehaviorDrop:      {Share: design.estimateRetriedShare(passive, 0)},
		BehaviorRelay:     {Share: passive.EstimateNamedShare(design.getBurstSize(0, TrafficOneShot, false), design.Network.getOnlineShare())},
		BehaviorRaise:     {Share: design.estimateRetriedShare(passive, 1)},
		BehaviorSelective: {Share: design.estimateRetriedShare(limit.Exposure, 1)},
	}
	candidate.MeetsLimits = candidate.NamedByBehavior[BehaviorSelective].Share <= request.MaxNamedShare
	for index := range candidate.NamedRetried {
		candidate.NamedRetried[index].Share = design.estimateRetriedShare(limit.Exposure, index+2)
		candidate.MeetsLimits = candidate.MeetsLimits && candidate.NamedRetried[index].Share <= request.MaxLinkedNamedShare
	}
	candidate.NamedChannel = limit.SampleNamedShares(RankingChannelLength, request.TrialCount/trialDivisor, rand.New(rand.NewPCG(request.Seed, 0)),
		func(int) float64 { return roster.ConversationShare })[RankingChannelLength-1]
	bits := limit.Bits
	candidate.Leak = Leak{DropBits: bits.Failures + bits.Links + bits.Deadlines, ThinningBits: bits.Chains, Bits: bits}
	corrupt := design.Network.toLeakNetwork()
	corrupt.EligibleShare = math.Min(corrupt.EligibleShare, 1-corruptExcludedShare)
	corruptBits := leak.FindLimit(design.getLeakTree(), corrupt, request.MaxLinkedNamedShare, roster.ConversationShare).Bits
	candidate.DirectoryBits = max(corruptBits.GetTotal()-bits.GetTotal(), 0)
}
