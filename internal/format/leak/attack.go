package leak

import (
	"math"

	"treecast/internal/format/shape"
)

// deadlineNats is what a release just before the retry deadline reveals. The simulator measured 0.007 bits per tip
// while colluders held 5.2% of the tips (journal/tree-review.md).
const deadlineNats = 0.007 / 0.052 * math.Ln2

// MaxStemDropCount is the largest Policy.StemDropCount.
const MaxStemDropCount = 2

// Policy is what colluders drop. The monitor's probes catch none of it.
type Policy struct {
	// AttackedShare of the suspects lose every cell that reaches a colluding first hop.
	AttackedShare float64 `json:"attacked_share"`
	// StemDropCount is 1 if the grandparents of the merge drop each copy whose next relay is honest, and 2 if its parents do too.
	StemDropCount int `json:"stem_drop_count"`
	// The merge drops a cell of at most Threshold copies or, if Threshold is negative, of at least -Threshold.
	Threshold int `json:"threshold"`
}

func (policy Policy) dropsAtMerge(copyCount int) bool {
	return copyCount <= policy.Threshold || policy.Threshold < 0 && copyCount >= -policy.Threshold
}

// A view is what colluders see of an attempt at the leaves. A view from 1 to MaxCopyCount is a release with that many copies.
const (
	viewFailure = 0
	// viewUnlinked is the offset from the end of the views of a release whose copies nobody has counted.
	viewUnlinked = -1
)

// Attacker holds what does not depend on the Policy.
type Attacker struct {
	tree    Tree
	network Network
	choices []choice
	// tails[1] applies if colluding parents have all copies that reach the merge, and tails[0] otherwise.
	tails            [2]tail
	chains, releases events
	withheldShare    float64
	// arrivals[StemDropCount][passedCount][count] is the probability that count copies reach the merge's parents.
	arrivals [MaxStemDropCount + 1][][]float64
}

// NewAttacker returns the colluders of network.
func NewAttacker(tree Tree, network Network) *Attacker {
	attacker := &Attacker{
		tree: tree, network: network, choices: tree.listChoices(network), withheldShare: tree.computeWithheldShare(network),
		tails: [2]tail{computeTail(tree, network, false), computeTail(tree, network, true)},
	}
	attacker.chains, attacker.releases = computeTraceEvidence(tree, network)
	for dropCount := range attacker.arrivals {
		heldShare, hiddenShare := attacker.getParentShares(dropCount)
		survival := computeSurvival(tree.Layers[:tree.getStemLength()]) * (heldShare + hiddenShare)
		for passedCount := range tree.MaxCopyCount + 1 {
			shares := make([]float64, passedCount+1)
			for count := range shares {
				shares[count] = shape.ComputeBinomial(passedCount, count, survival)
			}
			attacker.arrivals[dropCount] = append(attacker.arrivals[dropCount], shares)
		}
	}
	return attacker
}

// GetWithheldShare returns the share of the releases that colluders can read and then keep from every honest leaf.
func (attacker *Attacker) GetWithheldShare() float64 { return attacker.withheldShare }

// getParentShares returns the probabilities that a copy reaches a colluding parent of the merge, and an honest one.
func (attacker *Attacker) getParentShares(stemDropCount int) (heldShare, hiddenShare float64) {
	tree, parentLayer := attacker.tree, attacker.tree.getStemLength()
	share := tree.getDrawnShare(attacker.network, parentLayer)
	if stemDropCount > 0 {
		return share, (1 - share) * (1 - tree.getDrawnShare(attacker.network, parentLayer-1))
	}
	return share, 1 - share
}

// listViewShares returns the probability of each view by the number of copies that have passed their first hops. It also
// returns, by the number of copies, the mean weight of a link across an honest layer.
func (attacker *Attacker) listViewShares(policy Policy) (viewShares [][]float64, crossedWeights []float64) {
	tree, viewCount := attacker.tree, attacker.tree.MaxCopyCount+2
	heldShare, hiddenShare := attacker.getParentShares(policy.StemDropCount)
	survival, honestShare := (1-tree.SkipShare)*computeSurvival(tree.Layers[tree.getStemLength():]), 0.0
	if tree.MergeLayer != 0 {
		honestShare = attacker.network.getLayerShares(tree.Layers[tree.MergeLayer-1]).honest
	}
	linkedShares, unlinkedShares, crossedWeights := make([]float64, viewCount), make([]float64, viewCount), make([]float64, viewCount)
	for count, allHeldShare := 1, 1.0; count <= tree.MaxCopyCount; count++ {
		allHeldShare *= heldShare / max(heldShare+hiddenShare, minProbability)
		for index, share := range [2]float64{survival * (1 - allHeldShare), survival * allHeldShare} {
			rest := attacker.tails[index]
			linkedShares[count] += share * rest.linkedShare
			unlinkedShares[count] += share * (1 - rest.linkedShare)
			crossedWeights[count] += share * rest.crossedWeight
			if policy.dropsAtMerge(count) {
				unlinkedShares[count] -= share * rest.dropShare
			}
		}
		if policy.StemDropCount > 1 {
			unlinkedShares[count] -= survival * allHeldShare * honestShare
		}
	}
	for _, arrivals := range attacker.arrivals[policy.StemDropCount] {
		shares := make([]float64, viewCount)
		shares[viewFailure] = 1
		for count, share := range arrivals {
			shares[count] += share * linkedShares[count]
			shares[viewCount+viewUnlinked] += share * unlinkedShares[count]
			shares[viewFailure] -= share * (linkedShares[count] + unlinkedShares[count])
		}
		viewShares = append(viewShares, shares)
	}
	return viewShares, crossedWeights
}

// Bits is the sender's mean score from one tip, by source.
type Bits struct {
	// Failures come from the first hops' drops and whether attempts arrive. Links come from the count of copies at a
	// merge that colluders follow to the release.
	Failures float64 `json:"failures"`
	Links    float64 `json:"links"`
	// Deadlines come from a tip that colluding leaves release just before its sender decides on a retry.
	Deadlines float64 `json:"deadlines"`
	// Chains see a suspect's cell outlive thinned cover, and Traces follow it to the release.
	Chains float64 `json:"chains"`
	Traces float64 `json:"traces"`
}

// GetTotal returns the sum of all sources.
func (bits Bits) GetTotal() float64 {
	return bits.Failures + bits.Links + bits.Deadlines + bits.Chains + bits.Traces
}

// Attack is the evidence under one Policy.
type Attack struct {
	Policy Policy `json:"policy"`
	// AttemptCount is the mean number of attempts per tip. Bits includes them all.
	AttemptCount float64 `json:"attempt_count"`
	Bits         Bits    `json:"bits"`
	// FailureShare of the attempts reach no leaf.
	FailureShare float64 `json:"failure_share"`

	attacker *Attacker
	outcomes []outcome
	// crossedNats is the mean score of one attempt from links across an honest layer.
	crossedNats float64
	// deadlineNats is that from releases just before the retry deadline, and withheldShare of the released attempts are retried.
	deadlineNats, withheldShare float64
}

// outcome is one view with the likelihood ratio that it gives each class.
type outcome struct {
	probability float64
	classes     []class
	ratios      []float64
}

// newOutcome takes the probability of the view by the number of copies that have passed their first hops.
func newOutcome(classes []class, getLikelihood func(passedCount int) float64) outcome {
	created, likelihoods := outcome{classes: classes, ratios: make([]float64, len(classes))}, make([]float64, len(classes[0].passedShares))
	for count := range likelihoods {
		likelihoods[count] = getLikelihood(count)
	}
	for index, suspects := range classes {
		for count, share := range suspects.passedShares {
			created.ratios[index] += share * likelihoods[count]
		}
		created.probability += suspects.share * created.ratios[index]
	}
	for index := range created.ratios {
		created.ratios[index] /= max(created.probability, minProbability)
	}
	return created
}

// computeMean returns the outcome's probability times the sender's mean of transform(ratio).
func (seen outcome) computeMean(transform func(ratio float64) float64) (mean float64) {
	for index, ratio := range seen.ratios {
		if ratio > 0 {
			mean += seen.probability * seen.classes[index].share * ratio * transform(ratio)
		}
	}
	return mean
}

// NewAttack returns the evidence under policy.
func (attacker *Attacker) NewAttack(policy Policy) *Attack {
	attack, classes := &Attack{Policy: policy, attacker: attacker}, listClasses(attacker.choices, policy.AttackedShare)
	viewShares, crossedWeights := attacker.listViewShares(policy)
	viewNats := 0.0
	for view, weight := range crossedWeights {
		seen := newOutcome(classes, func(count int) float64 { return viewShares[count][view] })
		attack.outcomes, viewNats = append(attack.outcomes, seen), viewNats+seen.computeMean(math.Log)
		if linkedShare := viewShares[min(view, len(viewShares)-1)][view]; weight > 0 && linkedShare > 0 {
			// A link of weight w is one of 1/w, each of which moves the ratio w times as far from 1.
			arrivedShare := attacker.arrivals[policy.StemDropCount][view][view]
			attack.crossedNats += weight * arrivedShare / linkedShare * seen.computeMean(func(ratio float64) float64 { return ratio - 1 }) / 2
		}
	}
	failure := attack.outcomes[viewFailure]
	failureNats := failure.computeMean(math.Log) + newOutcome(classes, func(count int) float64 { return 1 - viewShares[count][viewFailure] }).computeMean(math.Log)
	// Colluders that hold a tip's only copies either force a retry, or show by half as many whether the sender had it in time.
	attack.FailureShare, attack.withheldShare = failure.probability, attacker.withheldShare
	if viewNats+attack.crossedNats+attacker.chains.nats+attacker.releases.nats < 2*deadlineNats {
		attack.withheldShare, attack.deadlineNats = attacker.withheldShare/2, attacker.withheldShare*deadlineNats
	}
	attack.AttemptCount = attacker.tree.computeAttemptCount(1 - (1-failure.probability)*(1-attack.withheldShare))
	factor := attack.AttemptCount / math.Ln2
	attack.Bits = Bits{
		Failures: factor * failureNats, Links: factor * (viewNats - failureNats + attack.crossedNats), Deadlines: factor * attack.deadlineNats,
		Chains: factor * attacker.chains.nats, Traces: factor * attacker.releases.nats,
	}
	return attack
}

// attackedShares are the values of Policy.AttackedShare that FindAttacks tries.
var attackedShares = []float64{0.07, 0.2, 0.35, 0.5, 1}

// FindAttacks returns the attack with the most bits for each Policy.StemDropCount that can be the strongest.
// One with fewer bits than another may name more senders. It optimizes one field at a time.
func (attacker *Attacker) FindAttacks() (attacks []*Attack) {
	dropCounts, maxThreshold := []int{0, MaxStemDropCount}, attacker.tree.MaxCopyCount
	if attacker.tree.MergeLayer == 0 {
		dropCounts, maxThreshold = dropCounts[:1], 0
	}
	for _, dropCount := range dropCounts {
		best := attacker.NewAttack(Policy{attackedShares[2], dropCount, 0})
		tryPolicy := func(share float64, threshold int) {
			if next := attacker.NewAttack(Policy{share, dropCount, threshold}); next.Bits.GetTotal() > best.Bits.GetTotal() {
				best = next
			}
		}
		for threshold := -maxThreshold; threshold <= maxThreshold; threshold++ {
			tryPolicy(attackedShares[2], threshold)
		}
		for _, share := range attackedShares {
			tryPolicy(share, best.Policy.Threshold)
		}
		attacks = append(attacks, best)
	}
	return attacks
}
