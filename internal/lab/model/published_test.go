package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"treecast/internal/format/shape"
)

func checkClose(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance) {
		t.Errorf("%s is %.6g; expected %.6g ± %.2g", name, actual, expected, tolerance)
	}
}

func mustAnalyze(t *testing.T, fanout shape.Fanout, faultyShare, adversaryShare float64) Analysis {
	t.Helper()
	analysis, err := Analyze(fanout, faultyShare, adversaryShare)
	if err != nil {
		t.Fatal(err)
	}
	return analysis
}

func newCompleteTree(childCount, layerCount int) shape.Fanout {
	return slices.Repeat(shape.Fanout{childCount}, layerCount)
}

// The expected values are for 2 to 5 layers, and for binary trees or 2^L linear
// paths. They match the plots of Logos LIP 187.
func TestAnalyzeMatchesPublishedValues(t *testing.T) {
	tree := func(layerCount int) shape.Fanout { return newCompleteTree(2, layerCount) }
	linear := func(layerCount int) shape.Fanout {
		return append(shape.Fanout{1 << layerCount}, newCompleteTree(1, layerCount-1)...)
	}
	broadcast := func(analysis Analysis) float64 { return analysis.BroadcastFailure }
	anonymity := func(analysis Analysis) float64 { return analysis.AnonymityFailure }
	adversarial := func(analysis Analysis) float64 { return analysis.AdversarialBroadcastFailure }
	for _, test := range []struct {
		name              string
		newFanout         func(int) shape.Fanout
		getValue          func(Analysis) float64
		faulty, adversary float64
		expected          [4]float64
	}{
		{"tree broadcast failure at 0.3", tree, broadcast, 0.3, 0, [4]float64{0.1318, 0.1539, 0.1662, 0.1733}},
		{"tree anonymity failure at 0.3", tree, anonymity, 0, 0.3, [4]float64{0.2826, 0.1624, 0.09505, 0.05622}},
		{"tree broadcast failure at 0.6", tree, broadcast, 0.6, 0, [4]float64{0.5535, 0.6747, 0.7567, 0.8148}},
		{"tree anonymity failure at 0.6", tree, anonymity, 0, 0.6, [4]float64{0.7540, 0.7001, 0.6637, 0.6379}},
		{"linear broadcast failure at 0.3", linear, broadcast, 0.3, 0, [4]float64{0.06765, 0.03472, 0.01236, 0.002772}},
		{"linear anonymity failure at 0.3", linear, anonymity, 0, 0.3, [4]float64{0.3143, 0.1967, 0.1220, 0.0749}},
		{"tree anonymity failure with faults", tree, anonymity, 0.3, 0.4, [4]float64{0.2515, 0.1359, 0.07465, 0.04137}},
		{"tree adversarial failure at 0.1", tree, adversarial, 0.3, 0.1, [4]float64{0.0764, 0.0973, 0.1128, 0.1245}},
		{"tree adversarial failure at 0.4", tree, adversarial, 0.3, 0.4, [4]float64{0.3885, 0.4838, 0.5525, 0.6044}},
		{"linear adversarial failure at 0.1", linear, adversarial, 0.3, 0.1, [4]float64{0.06465, 0.06535, 0.05204, 0.0325}},
		{"linear adversarial failure at 0.4", linear, adversarial, 0.3, 0.4, [4]float64{0.3925, 0.5055, 0.5907, 0.6536}},
	} {
		for index, expected := range test.expected {
			fanout := test.newFanout(index + 2)
			actual := test.getValue(mustAnalyze(t, fanout, test.faulty, test.adversary))
			checkClose(t, test.name+" of "+fanout.String(), actual, expected, min(6e-5, expected/1000))
		}
	}
}

func TestDeepTreesApproachTheirLimits(t *testing.T) {
	fanout := newCompleteTree(2, shape.MaxLayerCount)
	checkClose(t, "broadcast failure below the threshold", mustAnalyze(t, fanout, 0.3, 0).BroadcastFailure, 9.0/49, 1e-4)
	checkClose(t, "broadcast failure above the threshold", mustAnalyze(t, fanout, 0.7, 0).BroadcastFailure, 1, 1e-3)
	checkClose(t, "anonymity failure below the threshold", mustAnalyze(t, fanout, 0, 0.3).AnonymityFailure, 0, 1e-3)
	checkClose(t, "anonymity failure above the threshold", mustAnalyze(t, fanout, 0, 0.6).AnonymityFailure, 5.0/9, 0.01)
}

// sampledTree records the properties of one explicitly sampled tree.
type sampledTree struct {
	random                                     *rand.Rand
	analysis                                   Analysis
	hasPath, hasHonestPath, hasAdversarialPath bool
	// adversarialLayers has a bit for each layer of the current root copy in which
	// an adversarial relay received the cell.
	adversarialLayers uint
}

func (tree *sampledTree) sampleRelay(layer int, allHonest, allAdversarial bool) {
	if tree.random.Float64() < tree.analysis.Faulty {
		return
	}
	if tree.random.Float64() < tree.analysis.Adversary {
		allHonest = false
		tree.adversarialLayers |= 1 << (layer - 1)
	} else {
		allAdversarial = false
	}
	if layer == tree.analysis.Fanout.LayerCount() {
		tree.hasPath = true
		tree.hasHonestPath = tree.hasHonestPath || allHonest
		tree.hasAdversarialPath = tree.hasAdversarialPath || allAdversarial
	}
	for range tree.analysis.Fanout.ChildCount(layer) {
		tree.sampleRelay(layer+1, allHonest, allAdversarial)
	}
}

func TestSampledTreesAgreeOnBothSidesOfThreshold(t *testing.T) {
	const trialCount = 40_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, fanout := range []shape.Fanout{newCompleteTree(2, 6), newCompleteTree(3, 4)} {
		threshold := 1 - 1/float64(fanout[0])
		for _, faultyShare := range []float64{0, threshold - 0.2, threshold - 0.05, threshold + 0.05, threshold + 0.2} {
			analysis := mustAnalyze(t, fanout, faultyShare, 0.3)
			var sampled Analysis
			addIf := func(share *float64, condition bool) {
				if condition {
					*share += 1.0 / trialCount
				}
			}
			for range trialCount {
				tree, isLinked := sampledTree{random: random, analysis: analysis}, false
				for range fanout[0] {
					tree.adversarialLayers = 0
					tree.sampleRelay(1, true, true)
					isLinked = isLinked || tree.adversarialLayers == 1<<len(fanout)-1
				}
				addIf(&sampled.BroadcastFailure, !tree.hasPath)
				addIf(&sampled.AnonymityFailure, tree.hasAdversarialPath)
				addIf(&sampled.AdversarialBroadcastFailure, tree.hasPath && !tree.hasHonestPath)
				addIf(&sampled.DroppingFailure, !tree.hasHonestPath)
				addIf(&sampled.SharedCiphertextFailure, isLinked)
			}
			checkShare := func(name string, actual, expected float64) {
				t.Helper()
				checkClose(t, name+" of "+fanout.String(), actual, expected, 4*math.Sqrt(expected*(1-expected)/trialCount)+1e-4)
			}
			checkShare("broadcast failure", sampled.BroadcastFailure, analysis.BroadcastFailure)
			checkShare("anonymity failure", sampled.AnonymityFailure, analysis.AnonymityFailure)
			checkShare("adversarial failure", sampled.AdversarialBroadcastFailure, analysis.AdversarialBroadcastFailure)
			checkShare("dropping failure", sampled.DroppingFailure, analysis.DroppingFailure)
			if faultyShare == 0 {
				checkShare("shared-ciphertext failure", sampled.SharedCiphertextFailure, analysis.SharedCiphertextFailure)
			} else if sampled.SharedCiphertextFailure > analysis.SharedCiphertextFailure {
				t.Errorf("sampled shared-ciphertext failure %v exceeds the bound in %+v", sampled.SharedCiphertextFailure, analysis)
			}
		}
	}
}

func TestAnalyzeRejectsInvalidInput(t *testing.T) {
	for _, test := range []struct {
		fanout            shape.Fanout
		faulty, adversary float64
		expected          string
	}{
		{nil, 0.1, 0.1, "0 layers"},
		{shape.Fanout{2}, 30, 0.1, "faulty is 30; expected 0 to 1"},
		{shape.Fanout{2}, 0.1, -0.1, "adversary is -0.1"},
		{shape.Fanout{2}, math.NaN(), 0.1, "faulty is NaN"},
	} {
		if _, err := Analyze(test.fanout, test.faulty, test.adversary); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v; expected it to contain %q", err, test.expected)
		}
	}
}

func TestBurstFailureWithDomains(t *testing.T) {
	analysis := mustAnalyze(t, shape.Fanout{2, 1, 2}, 0.1, 0.2)
	independent := math.Pow(analysis.DroppingFailure, 6)
	withoutFaults := math.Pow(mustAnalyze(t, analysis.Fanout, 0, 0.2).DroppingFailure, 6)
	for domainCount, expected := range map[int]float64{0: independent, 1: 0.1 + 0.9*withoutFaults, 200_000: independent} {
		actual, err := analysis.ComputeBurstFailure(6, domainCount)
		if err != nil {
			t.Fatal(err)
		}
		checkClose(t, "burst failure", actual, expected, 1e-5)
	}
}
