package leak

import (
	"math"
	"slices"
	"testing"
)

var testNetwork = Network{DeskCount: 50_000, HonestShare: 0.8, OnlineShare: 0.7, ColluderShare: 0.2, OfflineShare: 0.1, EligibleShare: 0.9}

// newMergedTree returns stems followed by pairs, without thinning.
func newMergedTree(stemLength, pairLayerCount int) Tree {
	single := Layer{Width: 1, BatchSize: 14, GroupSize: 64, CoverShare: 1}
	pair := Layer{Width: 2, BatchSize: 7, GroupSize: 32, CoverShare: 1}
	layers := slices.Concat(slices.Repeat([]Layer{single}, stemLength), slices.Repeat([]Layer{pair}, pairLayerCount))
	return Tree{RootCellCount: 8, MinCopyCount: 2, MaxCopyCount: 6, DecoyLayer: 2, MergeLayer: stemLength + 1, Layers: layers, BurstSizes: []int{1, 1, 2, 3}}
}

func checkClose(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance) {
		t.Errorf("%s is %.6g; expected %.6g ± %.2g", name, actual, expected, tolerance)
	}
}

func TestWithoutColludersTheBestGuessIsBlind(t *testing.T) {
	network := testNetwork
	network.ColluderShare = 0
	exposure := NewAttacker(newMergedTree(10, 2), network).NewAttack(Policy{AttackedShare: 1}).NewExposure()
	checkClose(t, "the named share times 20,000 suspects", 20_000*exposure.EstimateNamedShare(30, 0.5), 1, 0.01)
}

func TestFirstHopsDropEachCopyWithTheirShare(t *testing.T) {
	totalShare, meanCount := 0.0, 0.0
	for _, suspects := range listClasses(newMergedTree(10, 2).listChoices(testNetwork), 1) {
		for count, share := range suspects.passedShares {
			totalShare, meanCount = totalShare+suspects.share*share, meanCount+suspects.share*share*float64(count)
		}
	}
	checkClose(t, "the total share", totalShare, 1, 1e-4)
	checkClose(t, "the mean number of passed copies", meanCount, 4*(1-0.2/0.9), 1e-3)
}

func TestFailureOfALoneCopyRevealsTheEntropyOfItsDrop(t *testing.T) {
	tree := Tree{RootCellCount: 1, MinCopyCount: 1, MaxCopyCount: 1, Layers: newMergedTree(2, 1).Layers[:2], BurstSizes: []int{1}}
	attack := NewAttacker(tree, testNetwork).NewAttack(Policy{AttackedShare: 1})
	getEntropy := func(share float64) float64 { return -share*math.Log2(share) - (1-share)*math.Log2(1-share) }
	passedShare, survival := 1-0.2/0.9, naturalHopSuccess*naturalHopSuccess
	checkClose(t, "the bits per attempt", attack.Bits.Failures/attack.AttemptCount, getEntropy(passedShare*survival)-passedShare*getEntropy(survival), 1e-6)
}

func TestScoresAreLikelihoodRatios(t *testing.T) {
	attack := NewAttacker(newMergedTree(8, 3), testNetwork).NewAttack(Policy{0.35, 2, 2})
	distribution := new(scores)
	for _, seen := range attack.outcomes {
		seen.addTo(distribution, seen.probability)
	}
	senderTotal, innocentTotal, meanBits := 0.0, 0.0, 0.0
	for index, probability := range distribution.convolve(attack.getEventScores()) {
		score := float64(index-zeroScoreIndex) * scoreStep
		senderTotal, innocentTotal, meanBits = senderTotal+probability, innocentTotal+probability*math.Exp(-score), meanBits+probability*score/math.Ln2
	}
	checkClose(t, "the sender's total probability", senderTotal, 1, 1e-3)
	checkClose(t, "an innocent suspect's total probability", innocentTotal, 0.995, 0.006) // Some are ruled out.
	checkClose(t, "the mean score over the bits", meanBits*attack.AttemptCount/attack.Bits.GetTotal(), 1.02, 0.03)
}

func TestTwinThatFloodsItsHonestTwinShortensConversations(t *testing.T) {
	tree := newMergedTree(10, 2)
	protected := FindLimit(tree, testNetwork, 0.05, 0.75)
	checkClose(t, "the withheld share", protected.attacker.withheldShare, 0.08/0.9*(1+0.28/0.9), 0.002)
	tree.Layers[10].ControlShare = 1
	exposed := FindLimit(tree, testNetwork, 0.05, 0.75)
	checkClose(t, "the withheld share in a flood", exposed.attacker.withheldShare, 0.08/0.9+0.4*0.28/0.9, 1e-9)
	if merged := FindLimit(newMergedTree(11, 1), testNetwork, 0.05, 0.75); exposed.TipCount > 0.8*merged.TipCount || merged.TipCount > protected.TipCount {
		t.Errorf("a conversation has %.1f tips in a flood, %.1f with a merge in the leaves, and %.1f without a flood; expected ascending lengths",
			exposed.TipCount, merged.TipCount, protected.TipCount)
	}
}

func TestRareRetriesKeepThePromiseOnlyWithSkips(t *testing.T) {
	tree, network := newMergedTree(11, 1), testNetwork
	network.DeskCount = 1000
	failure := NewAttacker(tree, network).NewAttack(Policy{AttackedShare: 0.003}).outcomes[viewFailure]
	computeNamedShare := func(otherFailureShare float64) float64 {
		addOtherFailures := func(share float64) float64 { return share + otherFailureShare*(1-share) }
		retried := new(scores)
		for index, ratio := range failure.ratios {
			ratio = addOtherFailures(ratio*failure.probability) / addOtherFailures(failure.probability)
			retried.addRatio(failure.classes[index].share*ratio, ratio)
		}
		return retried.computeNamedShare(network.DeskCount * network.OnlineShare)
	}
	if unprotected, protected := computeNamedShare(0.002), computeNamedShare(ComputeSkipShare(network)); unprotected <= 0.05 || protected > 0.05 {
		t.Errorf("%.3f of the retried tips are named if 0.2%% fail anyway, and %.3f with skips; expected only the former above 0.05", unprotected, protected)
	}
}

func TestSkipsHideFailures(t *testing.T) {
	tree, policy := newMergedTree(11, 1), Policy{AttackedShare: 0.35}
	plain := NewAttacker(tree, testNetwork).NewAttack(policy)
	tree.SkipShare = 0.02
	skipped := NewAttacker(tree, testNetwork).NewAttack(policy)
	checkClose(t, "the share of failures", skipped.FailureShare, 0.02+0.98*plain.FailureShare, 1e-5)
	checkClose(t, "the bits from the count, relative to those without skips", skipped.Bits.Links/plain.Bits.Links, 1, 0.01)
	if skipped.Bits.Failures > 0.6*plain.Bits.Failures {
		t.Errorf("failures reveal %.3f bits with skips and %.3f without; expected far fewer", skipped.Bits.Failures, plain.Bits.Failures)
	}
}

func TestHonestOutboundLeavesCountNoCopies(t *testing.T) {
	tree := newMergedTree(11, 1)
	tree.Layers[11].IsOutbound = true
	attack := NewAttacker(tree, testNetwork).NewAttack(Policy{AttackedShare: 0.35})
	checkClose(t, "the withheld share", attack.attacker.withheldShare, 0, 1e-9)
	checkClose(t, "the bits from the count", attack.Bits.Links, 0, 0.01)
}
