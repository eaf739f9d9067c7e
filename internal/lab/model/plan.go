package model

import (
	"cmp"
	"fmt"
	"slices"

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
)

// GetFamily classifies fanout.
func GetFamily(fanout shape.Fanout) Family {
	switch {
	case len(fanout) == 1 || slices.Max(fanout[1:]) == 1:
		return FamilyLinear
	case slices.Min(fanout) == slices.Max(fanout):
		return FamilyComplete
	default:
		return FamilyMixed
	}
}

// MaxReportedChannelLength caps Candidate.MaxChannelLength.
const MaxReportedChannelLength = 128

// Candidate is one design with its predicted figures. Unless a field says
// otherwise, exposure is that of BehaviorSelective, and the other figures are
// for an adversary that drops everything. Only latency counts on the monitor.
type Candidate struct {
	Fanout       shape.Fanout `json:"fanout"`
	Family       Family       `json:"family"`
	BatchSize    uint32       `json:"batch_size"`
	SlotMs       uint32       `json:"slot_ms"`
	BranchSlotMs uint32       `json:"branch_slot_ms"`
	MaxBurstSize uint32       `json:"max_burst_size"`

	CellMbps       float64 `json:"cell_mbps"`
	AttemptSuccess float64 `json:"attempt_success"`
	// MeanAttemptCount counts every attempt sent for one broadcast.
	MeanAttemptCount float64 `json:"mean_attempt_count"`
	P50Seconds       float64 `json:"p50_s"`
	P99Seconds       float64 `json:"p99_s"`
	// P99UnfilteredSeconds is the p99 when pools leave out nobody, or
	// MaxLatencySeconds if it is longer.
	P99UnfilteredSeconds float64 `json:"p99_unfiltered_s"`

	NamedByBehavior map[Behavior]Estimate `json:"named_by_behavior"`
	// NamedRetried is the exposure when the first 1, 2 and 3 bursts are retried.
	NamedRetried [3]Estimate `json:"named_retried"`
	// NamedChannel is the exposure of RankingChannelLength broadcasts.
	NamedChannel Estimate `json:"named_channel_of_32"`
	// MaxChannelLength is the longest channel within Request.MaxLinkedNamedShare.
	MaxChannelLength int `json:"max_channel_length"`
	// MeetsLimits reports whether one-shot and retried exposure are within limits.
	MeetsLimits bool `json:"meets_limits"`
}

// Plan is the result of a search.
type Plan struct {
	Request Request `json:"request"`
	// Candidates are the best of each family, in order of increasing NamedChannel.
	Candidates []Candidate `json:"candidates"`
	// Recommended is the best branching tree that meets all limits, or nil.
	Recommended *Candidate `json:"recommended"`
	// Reasons explains the recommendation, one sentence per element.
	Reasons []string `json:"reasons"`
}

// finalistsPerFamily is the number of shapes per family that get a full evaluation.
const finalistsPerFamily = 3

// SearchPlan ranks shapes, batch sizes and burst sizes by exposure within equal
// limits on latency and bandwidth. The result does not depend on the core count.
func SearchPlan(request Request) (Plan, error) {
	screenings, err := ScreenDesigns(request)
	if err != nil {
		return Plan{}, err
	}
	var finalists []Design
	countByFamily := map[Family]int{}
	for _, screening := range screenings {
		family := GetFamily(screening.Design.Parameters.Fanout)
		if countByFamily[family]++; countByFamily[family] <= finalistsPerFamily || len(request.Fanouts) > 0 {
			finalists = append(finalists, screening.Design)
		}
	}
	plan := Plan{Request: request, Candidates: mapInParallel(finalists, request.evaluateDesign)}
	slices.SortStableFunc(plan.Candidates, func(a, b Candidate) int { return cmp.Compare(a.NamedChannel.Share, b.NamedChannel.Share) })
	plan.Recommended = plan.findBestCandidate(FamilyComplete, FamilyMixed)
	plan.Reasons = plan.explainChoice()
	return plan, nil
}

func (request Request) evaluateDesign(design Design) Candidate {
	parameters := design.Parameters
	unfiltered := design
	unfiltered.Network.ExcludedShare, unfiltered.Network.DetectedShare = 0, 0
	candidate := Candidate{
		Fanout:               parameters.Fanout,
		Family:               GetFamily(parameters.Fanout),
		BatchSize:            parameters.BatchSize,
		SlotMs:               parameters.SlotMs,
		BranchSlotMs:         parameters.BranchSlotMs,
		MaxBurstSize:         parameters.MaxBurstSize,
		CellMbps:             ComputeCellMbps(parameters),
		AttemptSuccess:       design.ComputeSuccess(true),
		MeanAttemptCount:     design.computeMeanAttemptCount(true),
		P50Seconds:           design.ComputeLatencyQuantile(0.5, true),
		P99Seconds:           design.ComputeLatencyQuantile(0.99, true),
		P99UnfilteredSeconds: unfiltered.ComputeLatencyQuantile(0.99, true),
		NamedByBehavior:      map[Behavior]Estimate{},
	}
	// The seed differs from the screening's, which favored the luckier finalists.
	newSampler := func(behavior Behavior, forcedBurstCount int) *ChannelSampler {
		return NewChannelSampler(design, Experiment{behavior, forcedBurstCount, request.TrialCount, request.Seed + 1})
	}
	for _, behavior := range ListBehaviors() {
		candidate.NamedByBehavior[behavior] = newSampler(behavior, 0).AddBroadcasts(1)
	}
	candidate.MeetsLimits = candidate.NamedByBehavior[BehaviorSelective].Share <= request.MaxNamedShare
	for index := range candidate.NamedRetried {
		candidate.NamedRetried[index] = newSampler(BehaviorSelective, index+1).AddBroadcasts(1)
		candidate.MeetsLimits = candidate.MeetsLimits && candidate.NamedRetried[index].Share <= request.MaxLinkedNamedShare
	}
	sampler := newSampler(BehaviorSelective, 0)
	for length := 1; length <= MaxReportedChannelLength; length++ {
		estimate := sampler.AddBroadcasts(1)
		if length == RankingChannelLength {
			candidate.NamedChannel = estimate
		}
		if estimate.Share <= request.MaxLinkedNamedShare && candidate.MaxChannelLength == length-1 {
			candidate.MaxChannelLength = length
		} else if length >= RankingChannelLength {
			break
		}
	}
	return candidate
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
	limits := fmt.Sprintf("a p99 of %g s and %g Mbit/s of cells", plan.Request.MaxP99Seconds, plan.Request.MaxCellMbps)
	if len(plan.Candidates) == 0 {
		return []string{"No shape is within " + limits + "; raise --p99-s or --cell-mbps."}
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
	if linear != nil {
		verdict := "do no better"
		if tree == nil || linear.NamedChannel.Share+linear.NamedChannel.Margin < tree.NamedChannel.Share-tree.NamedChannel.Margin {
			verdict = "do better"
		}
		reasons = append(reasons, fmt.Sprintf("Linear paths %s: with %s, %s.", verdict, linear.Fanout, describeExposure(linear)))
	}
	return reasons
}
