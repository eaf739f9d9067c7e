package model

import (
	"cmp"
	"fmt"
	"slices"

	"treecast/internal/format/roster"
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
	// FamilyMerged sends copies among decoys, and merges them in pairs of relays.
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

// evaluationsPerFamily is the number of shapes per family that get a full evaluation.
const evaluationsPerFamily = 2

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

// SearchPlan ranks shapes, merges, copy counts, thinning, batch sizes and burst sizes by exposure within equal
// limits on latency and traffic. The result does not depend on the core count.
func SearchPlan(request Request) (Plan, error) {
	if err := request.validate(); err != nil {
		return Plan{}, err
	}
	request.defaults = roster.NewDefaultParameters(max(request.Network.PeerCount, roster.MinAnonymousMemberCount))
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

// compareExposure puts longer channels first, and then less exposure of one broadcast.
func compareExposure(a, b Candidate) int {
	return cmp.Or(
		cmp.Compare(b.MaxChannelLength, a.MaxChannelLength),
		cmp.Compare(a.NamedByBehavior[BehaviorSelective].Share, b.NamedByBehavior[BehaviorSelective].Share))
}

// findLongestChannel returns the largest tipCount within the limits, or 0.
func (request Request) findLongestChannel(screenings []screening) float64 {
	for _, next := range screenings {
		if request.findViolation(request.fitRounds(next.design)) == nil {
			return next.tipCount
		}
	}
	return 0
}

func (plan *Plan) findBindingConstraint(screenings []screening) {
	tipCounts := mapInParallel(constraints, func(relaxed constraint) float64 {
		return plan.Request.relaxConstraint(relaxed).findLongestChannel(screenings)
	})
	tipCount, relaxedCount := plan.Request.findLongestChannel(screenings), slices.Max(tipCounts)
	if relaxedCount <= tipCount {
		plan.Reasons = append(plan.Reasons, "No limit binds: a tenth more of any one lowers no exposure.")
		return
	}
	plan.BindingConstraint = constraints[slices.Index(tipCounts, relaxedCount)].name
	plan.Reasons = append(plan.Reasons, fmt.Sprintf("--%s binds: with a tenth more, a conversation has %.1f tips instead of %.1f.",
		plan.BindingConstraint, relaxedCount, tipCount))
}

func (plan *Plan) findFailedConstraint(screenings []screening) {
	shallowest := slices.MinFunc(screenings, func(a, b screening) int {
		return cmp.Compare(a.design.Parameters.Fanout.RelayCount(), b.design.Parameters.Fanout.RelayCount())
	})
	plan.BindingConstraint = plan.Request.findViolation(shallowest.design).name
	plan.Reasons = append(plan.Reasons, fmt.Sprintf("--%s binds: even %s exceeds it.",
		plan.BindingConstraint, shallowest.design.Parameters.Fanout))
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
