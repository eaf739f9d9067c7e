package model

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

// Family is a class of shapes.
type Family string

// The families of shapes.
const (
	// FamilyComplete has the same child count, at least 2, in two or more layers.
	FamilyComplete Family = "complete"
	// FamilyMixed has a branching relay layer, and child counts that differ.
	FamilyMixed Family = "mixed"
	// FamilyLinear has parallel paths: only the sender has several children.
	FamilyLinear Family = "linear"
	// FamilyMerged sends a channel's broadcasts in windows, whose copies merge.
	FamilyMerged Family = "merged"
)

var families = []Family{FamilyMerged, FamilyMixed, FamilyComplete, FamilyLinear}

// GetFamily classifies the shape of parameters.
func GetFamily(parameters roster.Parameters) Family {
	switch fanout := parameters.Fanout; {
	case parameters.MergeLayer != 0:
		return FamilyMerged
	case len(fanout) == 1 || slices.Max(fanout[1:]) == 1:
		return FamilyLinear
	case slices.Min(fanout) == slices.Max(fanout):
		return FamilyComplete
	default:
		return FamilyMixed
	}
}

const (
	// RankingChannelLength is the length of the channel whose exposure every candidate reports.
	RankingChannelLength = 32
	// evaluationsPerFamily is the number of shapes per family that get a full evaluation.
	evaluationsPerFamily = 2
	// saturatedShare is the exposure from which differences are noise.
	saturatedShare = 0.95
	// corruptExcludedShare is the share of the peers, all honest, that a corrupt directory leaves out.
	corruptExcludedShare = 0.35
)

// Candidate is one design with its predicted figures. Unless a field says
// otherwise, the exposure of a single broadcast is that of BehaviorSelective without
// a monitor, and the other figures are for an adversary that drops everything.
type Candidate struct {
	Fanout       shape.Fanout `json:"fanout"`
	Family       Family       `json:"family"`
	BatchSize    uint32       `json:"batch_size"`
	SlotMs       uint32       `json:"slot_ms"`
	BranchSlotMs uint32       `json:"branch_slot_ms"`
	MaxBurstSize uint32       `json:"max_burst_size"`
	// Parameters holds the fields above and all others.
	Parameters roster.Parameters `json:"parameters"`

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

	NamedByBehavior map[Behavior]Estimate `json:"named_by_behavior"`
	// NamedRetried is the exposure when the first 1, 2 and 3 bursts are retried, by traces and by
	// the pattern of arrivals.
	NamedRetried [3]Estimate `json:"named_retried"`
	// NamedChannel is the exposure of a conversation of RankingChannelLength broadcasts.
	NamedChannel Estimate `json:"named_channel_of_32"`
	// Leak holds the terms of the leak budget, by exact likelihoods and sampled traces.
	Leak roster.Leak `json:"leak"`
	// DirectoryBits is what a corrupt directory adds per broadcast. The outbox charges it as it happens.
	DirectoryBits float64 `json:"directory_bits"`
	// MaxChannelLength is the longest conversation within Request.MaxLinkedNamedShare that an operator may set.
	MaxChannelLength int `json:"max_channel_length"`
	// MeetsLimits reports whether one-shot and retried exposure are within limits.
	MeetsLimits bool `json:"meets_limits"`
}

// Plan is the result of a search.
type Plan struct {
	Request Request `json:"request"`
	// Candidates are the best of each family, in order of increasing exposure.
	Candidates []Candidate `json:"candidates"`
	// Recommended is the best branching tree that meets all limits, or nil.
	Recommended *Candidate `json:"recommended"`
	// BindingConstraint is the flag whose limit, a tenth higher, lowers exposure most, or "" if none does.
	// Without a candidate, it is the limit that the shallowest design fails.
	BindingConstraint string `json:"binding_constraint"`
	// Reasons explains the recommendation, one sentence per element.
	Reasons []string `json:"reasons"`
}

// SearchPlan ranks shapes, merges, thinning, batch sizes and burst sizes by exposure within equal
// limits on latency and traffic. The result does not depend on the core count.
func SearchPlan(request Request) (Plan, error) {
	if err := request.validate(); err != nil {
		return Plan{}, err
	}
	screenings := request.screenDesigns()
	selections := slices.Concat(mapInParallel(families, func(family Family) []screening {
		return request.findBest(screenings, family, max(evaluationsPerFamily, len(request.Fanouts)))
	})...)
	plan := Plan{Request: request, Candidates: mapInParallel(selections, request.evaluateDesign)}
	slices.SortStableFunc(plan.Candidates, compareExposure)
	plan.Recommended = plan.findBestCandidate(FamilyMerged, FamilyComplete, FamilyMixed)
	plan.Reasons = plan.explainChoice()
	if len(selections) > 0 {
		plan.findBindingConstraint(screenings)
	} else if len(screenings) > 0 {
		plan.findFailedConstraint(screenings)
	}
	return plan, nil
}

// compareExposure puts longer channels first, and then less exposure of a channel and of one broadcast.
func compareExposure(a, b Candidate) int {
	return cmp.Or(
		cmp.Compare(b.MaxChannelLength, a.MaxChannelLength),
		cmp.Compare(min(a.NamedChannel.Share, saturatedShare), min(b.NamedChannel.Share, saturatedShare)),
		cmp.Compare(a.NamedByBehavior[BehaviorSelective].Share, b.NamedByBehavior[BehaviorSelective].Share))
}

// findLeastExposure returns the least namedShare within the limits, or infinity.
func (request Request) findLeastExposure(screenings []screening) float64 {
	for _, next := range screenings {
		if request.findViolation(request.fitRounds(next.design)) == nil {
			return next.namedShare
		}
	}
	return math.Inf(1)
}

func (plan *Plan) findBindingConstraint(screenings []screening) {
	shares := mapInParallel(constraints, func(relaxed constraint) float64 {
		return plan.Request.relaxConstraint(relaxed).findLeastExposure(screenings)
	})
	share, relaxedShare := plan.Request.findLeastExposure(screenings), slices.Min(shares)
	if relaxedShare >= share {
		plan.Reasons = append(plan.Reasons, "No limit binds: a tenth more of any one lowers no exposure.")
		return
	}
	plan.BindingConstraint = constraints[slices.Index(shares, relaxedShare)].name
	plan.Reasons = append(plan.Reasons, fmt.Sprintf(
		"--%s binds: with a tenth more, the leak budget names %.1f%% of the channels of %d instead of %.1f%%.",
		plan.BindingConstraint, 100*min(relaxedShare, 1), plan.Request.ChannelLength, 100*min(share, 1)))
}

func (plan *Plan) findFailedConstraint(screenings []screening) {
	shallowest := slices.MinFunc(screenings, func(a, b screening) int {
		return cmp.Compare(a.design.Parameters.Fanout.RelayCount(), b.design.Parameters.Fanout.RelayCount())
	})
	plan.BindingConstraint = plan.Request.findViolation(plan.Request.fitRounds(shallowest.design)).name
	plan.Reasons = append(plan.Reasons, fmt.Sprintf("--%s binds: even %s exceeds it.",
		plan.BindingConstraint, shallowest.design.Parameters.Fanout))
}

func (request Request) evaluateDesign(selected screening) Candidate {
	design, parameters := selected.design, selected.design.Parameters
	candidate := Candidate{
		Fanout:               parameters.Fanout,
		Family:               GetFamily(parameters),
		BatchSize:            parameters.BatchSize,
		SlotMs:               parameters.SlotMs,
		BranchSlotMs:         parameters.BranchSlotMs,
		MaxBurstSize:         parameters.MaxBurstSize,
		Parameters:           parameters,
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
		NamedByBehavior:      map[Behavior]Estimate{},
	}
	newSampler := func(behavior Behavior, forcedBurstCount int) *ChannelSampler {
		return NewChannelSampler(design, Experiment{behavior, forcedBurstCount, false, request.TrialCount, request.Seed})
	}
	for _, behavior := range ListBehaviors() {
		candidate.NamedByBehavior[behavior] = newSampler(behavior, 0).AddBroadcasts(1)
	}
	candidate.MeetsLimits = candidate.NamedByBehavior[BehaviorSelective].Share <= request.MaxNamedShare
	for index := range candidate.NamedRetried {
		candidate.NamedRetried[index] = addPatternShare(newSampler(BehaviorSelective, index+1).AddBroadcasts(1), design, index+1, request.Seed)
		candidate.MeetsLimits = candidate.MeetsLimits && candidate.NamedRetried[index].Share <= request.MaxLinkedNamedShare
	}
	request.evaluateChannels(design, &candidate)
	return candidate
}

func (request Request) evaluateChannels(design Design, candidate *Candidate) {
	network, channels := design.Network, NewChannelModel(design, request.TrialCount, request.Seed)
	candidate.NamedChannel, candidate.Leak = channels.EstimateNamedShare(RankingChannelLength, roster.ConversationShare), channels.ComputeLeak()
	relayCount := int(network.getRelayShare() * float64(network.PeerCount))
	limit := design.Parameters.ComputeChannelLimit(network.PeerCount, relayCount)
	candidate.MaxChannelLength = searchFirst(0, int(limit), func(length int) bool {
		return channels.EstimateNamedShare(length+1, roster.ConversationShare).Share > request.MaxLinkedNamedShare
	})
	candidate.Parameters.MaxChannelLength = uint32(max(candidate.MaxChannelLength, 1))
	design.Network.OfflineShare = max(network.OfflineShare, min(corruptExcludedShare, 0.9-network.AdversaryShare))
	design.Network.ExcludedShare = 1
	corrupt := NewDropModel(design)
	candidate.DirectoryBits = max(corrupt.ComputeDropBits()+corrupt.ComputeThinningBits()-
		candidate.Leak.DropBits-candidate.Leak.ThinningBits, 0)
}

// findBestCandidate returns the first candidate of families that meets the
// limits, or nil.
func (plan Plan) findBestCandidate(families ...Family) *Candidate {
	for _, candidate := range plan.Candidates {
		if candidate.MeetsLimits && slices.Contains(families, candidate.Family) {
			return &candidate
		}
	}
	return nil
}

func (plan Plan) explainChoice() []string {
	const limits = "the limits on traffic and latency"
	if len(plan.Candidates) == 0 {
		return []string{"No shape is within " + limits + "."}
	}
	describeExposure := func(candidate *Candidate) string {
		return fmt.Sprintf("%.2f%% of one-shot broadcasts and %.2f%% of channels of %d are named, and channels stay within %g%% up to length %d",
			100*candidate.NamedByBehavior[BehaviorSelective].Share, 100*candidate.NamedChannel.Share, RankingChannelLength,
			100*plan.Request.MaxLinkedNamedShare, candidate.MaxChannelLength)
	}
	tree, linear := plan.Recommended, plan.findBestCandidate(FamilyLinear)
	reasons := []string{"No evaluated branching tree within " + limits + " meets the exposure limits."}
	if tree != nil {
		reasons = []string{fmt.Sprintf("%s has the least exposure of the branching trees within %s: %s.",
			tree.Fanout, limits, describeExposure(tree))}
	}
	if tree != nil && tree.MaxChannelLength < plan.Request.ChannelLength {
		reasons[0] += fmt.Sprintf(" That is short of --channel-length %d.", plan.Request.ChannelLength)
	}
	if linear != nil {
		verdict := "do no better"
		if tree == nil || compareExposure(*linear, *tree) < 0 {
			verdict = "do better"
		}
		reasons = append(reasons, fmt.Sprintf("Linear paths %s: with %s, %s.", verdict, linear.Fanout, describeExposure(linear)))
	}
	return reasons
}
