package roster_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/core/schedule"
	"treecast/internal/format/leak"
	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/testutil/rostertest"
)

func TestChannelLimitFollowsTheSizeAndTheTree(t *testing.T) {
	for memberCount, minLength := range map[int]uint32{250: 6, 1000: 15, 10_000: 26, 50_000: 35} {
		parameters := roster.NewDefaultParameters(memberCount)
		if parameters.MaxChannelLength < minLength {
			t.Errorf("%d members have the limit %d; expected at least %d", memberCount, parameters.MaxChannelLength, minLength)
		}
		parameters.Fanout, parameters.MergeLayer = shape.Fanout{2, 1, 1, 1, 1, 1, 1, 1, 1, 2}, 0
		if limit := parameters.ComputeChannelLimit(memberCount, memberCount); limit > 6 {
			t.Errorf("%d members: the limit without a merge is %d; expected at most 6", memberCount, limit)
		}
	}
}

// listStrongAttacks returns the attacks of a much larger family than the budget's that come closest to its limit.
func listStrongAttacks(tree leak.Tree, network leak.Network, tipCount int, onlineShare float64) (attacks []*leak.Attack) {
	attacker, namedShares := leak.NewAttacker(tree, network), map[*leak.Attack]float64{}
	for dropCount := range leak.MaxStemDropCount + 1 {
		var candidates []*leak.Attack
		for _, attackedShare := range []float64{0.02, 0.1, 0.2, 0.3, 0.4, 0.6, 1} {
			for threshold := -tree.MaxCopyCount; threshold <= tree.MaxCopyCount; threshold++ {
				candidates = append(candidates, attacker.NewAttack(leak.Policy{AttackedShare: attackedShare, StemDropCount: dropCount, Threshold: threshold}))
			}
		}
		slices.SortStableFunc(candidates, func(a, b *leak.Attack) int { return cmp.Compare(b.Bits.GetTotal(), a.Bits.GetTotal()) })
		for _, attack := range candidates[:15] {
			namedShares[attack] = attack.SampleNamedShares(tipCount, 12, rand.New(rand.NewPCG(1, 0)), func(int) float64 { return onlineShare })[tipCount-1].Share
			attacks = append(attacks, attack)
		}
	}
	slices.SortStableFunc(attacks, func(a, b *leak.Attack) int { return cmp.Compare(namedShares[b], namedShares[a]) })
	return attacks[:2]
}

// The account interpolates between a few estimates under a few policies. The reference samples whole channels.
func TestChannelsThatTheAccountPaysForKeepThePromise(t *testing.T) {
	for _, test := range []struct {
		memberCount                           int
		relayShare, eligibleShare, uptimeBits float64
	}{
		{250, 1, 0.9, 0}, {250, 1, 0.9, roster.SlowUptimeBits}, {1000, 1, 0.9, 0}, {5000, 1, 0.9, 0}, {50_000, 1, 0.9, 0},
		{1000, 1, 0.9, roster.SlowUptimeBits}, {5000, 1, 0.9, 0.08}, {50_000, 1, 0.9, 0.05}, {50_000, 1, 0.9, roster.SlowUptimeBits},
		{1000, 0.9, 0.9, 0}, {50_000, 0.9, 0.85, 0}, {1000, 0.75, 0.9, 0.1}, {50_000, 0.75, 0.9, 0},
		{1000, 1, 0.75, 0}, {50_000, 1, 0.8, 0}, {50_000, 1, 0.7, roster.SlowUptimeBits}, {50_000, 1, 0.65, 0},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			parameters := roster.NewDefaultParameters(test.memberCount)
			budget := parameters.NewChannelBudget(test.memberCount, roster.RelayMix{Public: test.relayShare})
			length := min(int(budget.Bits/(budget.GetCost(test.eligibleShare, 0).MeanBits+test.uptimeBits)), int(budget.MaxLength))
			if test.uptimeBits == 0 {
				length = min(int((budget.Bits+math.Log2(roster.ConversationShare))/budget.GetCost(test.eligibleShare, 0).MeanBits+1e-9), length)
			}
			onlineShare, highest := min(math.Exp2(-test.uptimeBits*float64(length)), roster.ConversationShare), leak.Estimate{}
			network := roster.NewLeakNetwork(test.memberCount, test.relayShare, test.eligibleShare)
			for _, attack := range listStrongAttacks(parameters.NewLeakTree(test.memberCount), network, length, onlineShare) {
				if named := attack.SampleNamedShares(length, 400, rand.New(rand.NewPCG(2, 0)), func(int) float64 { return onlineShare })[length-1]; named.Share > highest.Share {
					highest = named
				}
			}
			if t.Logf("%d tips name %+.4f", length, highest); highest.Share > roster.MaxNamedShare || highest.Share < 0.025 {
				t.Errorf("expected from 0.025 to %v", roster.MaxNamedShare)
			}
		})
	}
}

func TestLeakTreeDescribesTheSchedule(t *testing.T) {
	const memberCount = 4000
	parameters := roster.NewDefaultParameters(memberCount)
	duties := schedule.New(rostertest.NewNetwork(t, memberCount, nil).Roster)
	tree := parameters.NewLeakTree(memberCount)
	for index, described := range tree.Layers {
		layer, parent, choiceCount := index+1, roster.Index(0), tree.RootCellCount
		if layer > 1 {
			parent, choiceCount = duties.GetPoolMember(0, layer-1, 0), described.Width
		}
		group, _ := duties.GetChildGroup(0, layer, parent)
		batchSize := duties.GetMeanBatchSize(layer) * described.CoverShare / parameters.GetReachingShare(layer, memberCount)
		if math.Abs(described.BatchSize/batchSize-1) > 0.03 || described.GroupSize > float64(group.Size/choiceCount) {
			t.Errorf("layer %d is described as %+v; its batches have %.1f cells of cover, and its groups %d relays", layer, described, batchSize, group.Size)
		}
		if described.ControlShare == 0 && (duties.GetEdgeLimit(layer) < duties.GetBatchLimit(layer-1) || duties.GetBatchLimit(layer) < math.MaxInt32) {
			t.Errorf("layer %d can overflow; expected it to take every cell of its parents", layer)
		}
	}
}

func TestLateRoundsCostAsMuchAsTheyCouldName(t *testing.T) {
	budget := roster.NewDefaultParameters(50_000).NewChannelBudget(50_000, roster.RelayMix{Public: 1})
	for _, lateShare := range []float64{0.0002, 0.001, 0.01} {
		length := math.Floor(budget.Bits / budget.GetCost(roster.PromisedEligibleShare, lateShare).MeanBits)
		// Colluders can hide more than half of the late rounds from the desk.
		if lateNamedShare := 2 * lateShare * length; length < 1 || lateNamedShare+roster.MaxNamedShare*length/float64(budget.MaxLength) > 1.07*roster.MaxNamedShare {
			t.Errorf("a desk that measures %v of its rounds as late may send %v tips, of which late ones name %v", lateShare, length, lateNamedShare)
		}
	}
}

func TestSingleTipLimitsFallWithTheShareOfRelays(t *testing.T) {
	for _, test := range []struct {
		memberCount               int
		relayShare, eligibleShare float64
		minLimit, maxLimit        int
		hasTooFewRelays           bool
	}{
		{1000, 1, 0.9, 4, 7, false}, {1000, 1, 0.7, 2, 3, false}, {1000, 1, 0.55, 1, 1, false}, {1000, 0.75, 0.9, 1, 3, false},
		{1000, 0.5, 0.9, 1, 1, true}, {1000, 0.01, 0.9, 1, 1, true}, {50_000, 1, 0.9, 12, 16, false}, {50_000, 0.5, 0.9, 1, 1, true},
	} {
		budget := roster.NewDefaultParameters(test.memberCount).NewChannelBudget(test.memberCount, roster.RelayMix{Public: test.relayShare})
		if limit := budget.GetBurstLimit(test.eligibleShare); limit < test.minLimit || limit > test.maxLimit || budget.HasTooFewRelays != test.hasTooFewRelays {
			t.Errorf("%+v has bursts of %d, and HasTooFewRelays is %t", test, limit, budget.HasTooFewRelays)
		}
		if bits := budget.Bits + budget.GetCost(0, 1).RetryBits + budget.PromisedCost.FirstBits; !(bits > 0 && bits < math.MaxFloat32) {
			t.Errorf("%+v has the budget %+v; expected finite numbers", test, budget)
		}
	}
}

func TestOnlyAnExperimentCanSignALengthBeyondTheLimit(t *testing.T) {
	parameters := roster.NewDefaultParameters(1000)
	for notAnonymous, expected := range []uint32{parameters.MaxChannelLength, 45} {
		parameters.MaxChannelLength, parameters.NotAnonymous = 45, uint32(notAnonymous)
		if budget := parameters.NewChannelBudget(1000, roster.RelayMix{Public: 1}); budget.MaxLength != expected || (budget.GetSlowLength() == 45) != (notAnonymous == 1) {
			t.Errorf("with not_anonymous %d, the budget is %+v; expected the length %d", notAnonymous, budget, expected)
		}
	}
}

func BenchmarkNewChannelBudget(b *testing.B) {
	parameters := roster.NewDefaultParameters(50_000)
	for b.Loop() {
		parameters.NewChannelBudget(50_000, roster.RelayMix{Public: 1})
	}
}

func TestBudgetIsFiniteForEveryMixOfRelays(t *testing.T) {
	parameters := roster.NewDefaultParameters(roster.MinAnonymousMemberCount)
	for _, public := range []float64{0.02, 0.2, 0.44, 0.6, 0.95} {
		for _, outboundShare := range []float64{0.02, 0.5, 1} {
			t.Run(fmt.Sprint(public, outboundShare), func(t *testing.T) {
				t.Parallel()
				budget := parameters.NewChannelBudget(roster.MinAnonymousMemberCount, roster.RelayMix{Public: public, Outbound: outboundShare * (1 - public)})
				for eligibleShare := 0.5; eligibleShare < 1; eligibleShare += 0.1 {
					cost := budget.GetCost(eligibleShare, 0.001)
					if sum := budget.Bits + budget.SplitCostFactor + cost.FirstBits + cost.RetryBits + cost.ArrivalBits + cost.MeanBits; !(sum > 0 && sum < math.MaxFloat32) || !(budget.SkipShare < 1) {
						t.Errorf("with %.1f of the relays eligible, the cost is %+v in the budget %+v; expected finite numbers", eligibleShare, cost, budget)
					}
				}
			})
		}
	}
}

func TestHalfOfTheHonestDesksMayBeOutboundRelays(t *testing.T) {
	for memberCount, minLength := range map[int]uint32{1000: 10, 50_000: 30} {
		if budget := roster.NewDefaultParameters(memberCount).NewChannelBudget(memberCount, roster.RelayMix{Public: 0.6, Outbound: 0.4}); budget.MaxLength < minLength {
			t.Errorf("a conversation among %d members has %d tips; expected at least %d", memberCount, budget.MaxLength, minLength)
		}
	}
}
