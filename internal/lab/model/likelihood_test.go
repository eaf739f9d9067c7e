package model

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
)

func newStemFanout(pathCount, layerCount, leafCount int) shape.Fanout {
	return slices.Concat(shape.Fanout{pathCount}, slices.Repeat(shape.Fanout{1}, layerCount-2), shape.Fanout{leafCount})
}

func TestLeakBudgetIsNotBelowTheExactModel(t *testing.T) {
	type parameters = roster.Parameters
	for name, edit := range map[string]func(*parameters){
		"default":             func(*parameters) {},
		"third release":       func(p *parameters) { p.Fanout, p.MergeWindow, p.WindowSkipPercent = newStemFanout(1, 10, 3), 10, 0 },
		"no skips":            func(p *parameters) { p.WindowSkipPercent = 0 },
		"many skips":          func(p *parameters) { p.WindowSkipPercent = 25 },
		"early merge":         func(p *parameters) { p.MergeLayer = 7 },
		"late merge":          func(p *parameters) { p.MergeLayer = 9 },
		"11 layers":           func(p *parameters) { p.Fanout = newStemFanout(1, 11, 3) },
		"13 layers":           func(p *parameters) { p.Fanout, p.MergeLayer = newStemFanout(1, 13, 3), 9 },
		"8 layers":            func(p *parameters) { p.Fanout, p.MergeLayer = newStemFanout(1, 8, 3), 6 },
		"one leaf":            func(p *parameters) { p.Fanout = newStemFanout(1, 10, 1) },
		"long window":         func(p *parameters) { p.MergeWindow = 20 },
		"few copies":          func(p *parameters) { p.MinCopyCount = 1 },
		"many copies":         func(p *parameters) { p.Fanout, p.MergeWindow, p.MinCopyCount = newStemFanout(1, 10, 10), 10, 5 },
		"early thinning":      func(p *parameters) { p.ThinningLayer = 2 },
		"small batch":         func(p *parameters) { p.BatchSize = 5 },
		"large batch":         func(p *parameters) { p.BatchSize = 64 },
		"three paths":         func(p *parameters) { p.Fanout, p.MergeWindow, p.MinCopyCount = newStemFanout(3, 10, 3), 2, 1 },
		"no merge":            func(p *parameters) { p.MergeLayer = 0 },
		"first release":       func(p *parameters) { p.Fanout, p.MergeLayer, p.ThinningLayer = newStemFanout(2, 10, 2), 0, 0 },
		"capped to one round": func(p *parameters) { p.Fanout = newStemFanout(2, 10, 3) },
		"parallel paths":      func(p *parameters) { p.Fanout, p.MergeLayer, p.ThinningLayer = newStemFanout(4, 7, 1), 0, 0 },
	} {
		for _, size := range []struct {
			peerCount int
			natShare  float64
		}{{1000, 0}, {50_000, 0}, {10_000, 0.3}} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				t.Parallel()
				design := newPromisedDesign(roster.NewDefaultParameters(size.peerCount), size.peerCount)
				edit(&design.Parameters)
				design.Network.NatShare = size.natShare
				relayCount := int(design.Network.getRelayShare() * float64(size.peerCount))
				length := int(design.Parameters.ComputeChannelLimit(size.peerCount, relayCount))
				exact := NewChannelModel(design, 10_000, 1).EstimateNamedShare(length, roster.ConversationShare)
				t.Logf("the limit is %d, where the exact model names %.4f", length, exact)
				if exact.Share-exact.Margin > roster.MaxNamedShare {
					t.Error("expected at most the promised share")
				}
				if name == "default" && size.natShare == 0 && exact.Share < roster.MaxNamedShare*0.6 {
					t.Error("expected the default limit to use most of the promised share")
				}
			})
		}
	}
}

// The sampled windows follow the relay's steps, and share no formula with the model.
func TestWindowLikelihoodsMatchSampledWindows(t *testing.T) {
	const trialCount, dropCount = 200_000, 5
	parameters := roster.NewDefaultParameters(50_000)
	attempt := newWindow(newPromisedDesign(parameters, 50_000), DropPolicy{DropsDelayed: true})
	random, shares := rand.New(rand.NewPCG(1, 2)), map[[2]int]float64{}
	for range trialCount {
		copyCount := 2 + random.IntN(2)
		knownCount, hiddenCount := 0, 0
		for _, round := range random.Perm(attempt.cellCount)[:copyCount] {
			switch draw := random.Float64(); {
			case round < dropCount:
			case draw < attempt.knownShare:
				knownCount++
			case draw < attempt.knownShare+attempt.hiddenShare:
				hiddenCount++
			}
		}
		shares[[2]int{knownCount, hiddenCount}] += 1.0 / trialCount
	}
	for counts, share := range shares {
		expected := countSubsets(attempt.cellCount-dropCount, counts[0]) *
			attempt.computeLikelihood(counts[0], counts[1], dropCount)
		checkClose(t, fmt.Sprint("share of ", counts), share, expected, 0.004)
	}
}

func TestNamedProbabilityMatchesExplicitSuspects(t *testing.T) {
	const suspectCount, observationCount, trialCount = 50, 6, 20_000
	seen := newCertainObservation(suspectClass{0.25, 0.2}, suspectClass{0.5, 1}, suspectClass{0.25, 1.8})
	distribution := newScoreDistribution(1)
	for range observationCount {
		distribution.addObservation(seen, tierOthers)
	}
	random, namedShare := rand.New(rand.NewPCG(1, 2)), 0.0
	drawScore := func(isSender bool) float64 {
		score := random.Float64() * 1e-6 // breaks ties
		for range observationCount {
			remainder := random.Float64()
			index := slices.IndexFunc(seen.classes[tierOthers], func(class suspectClass) bool {
				if isSender {
					class.share *= class.likelihoodRatio
				}
				remainder -= class.share
				return remainder < 0
			})
			score += math.Log(seen.classes[tierOthers][index].likelihoodRatio)
		}
		return score
	}
	for range trialCount {
		senderScore, topScore := drawScore(true), math.Inf(-1)
		for range suspectCount - 1 {
			topScore = max(topScore, drawScore(false))
		}
		if senderScore > topScore {
			namedShare += 1.0 / trialCount
		}
	}
	checkClose(t, "named probability", distribution.computeNamedProbability(suspectCount), namedShare, 0.01)
}

func TestUptimeAloneLeavesABlindGuessAmongTheRest(t *testing.T) {
	drops := DropModel{network: newPromisedDesign(roster.Parameters{}, 50_000).Network}
	checkClose(t, "suspects", 1/drops.SampleNamedShare(32, math.Pow(drops.network.getOnlineShare(), 32), 1, 1).Share, 40_000*math.Pow(7.0/8, 32), 1)
}
