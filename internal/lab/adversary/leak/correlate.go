package leak

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// A test multiplies the sign of a peer feature by a centered condition on the message, and sums
// that over both runs of a channel. Whatever is equal in the two runs cancels, because the
// candidates change roles. Without a leak each channel's sum is symmetric about zero, however far
// the runs have diverged, so z = sum / sqrt(sum of squares) exceeds t with probability at most exp(-t²/2).
const (
	// falseAlarmProbability bounds the probability of any finding if nothing leaks.
	falseAlarmProbability = 0.001
	// maxKeptTestCount bounds the significant tests that are kept for each condition.
	maxKeptTestCount = 100
	// unconditionalAdvantage keeps a condition that helps only by chance out of a finding.
	unconditionalAdvantage = 1.1
	// A test that a finding explains is reported too if it has over minBitsRatio times that finding's Bits.
	minBitsRatio    = 2
	maxFindingCount = 20
)

// quantiles are the points at which a message feature is divided into conditions.
var quantiles = []float64{0, 0.1, 0.3, 0.5, 0.7, 0.8, 0.9, 0.97}

// Finding is a pair of features that tells the sender from another peer.
type Finding struct {
	// PeerFeature is higher for the sender if Z is positive, and otherwise lower. With a Condition,
	// it is so for the messages that meet it, compared with the others.
	PeerFeature string `json:"peer_feature"`
	Condition   string `json:"condition"`
	// Z is the significance, and NewZ what remains of it beside the earlier findings.
	Z    float64 `json:"z"`
	NewZ float64 `json:"new_z"`
	// RunningZ is Z among the channels whose candidates both run throughout. It is near 0 for a proxy of uptime.
	RunningZ float64 `json:"running_z"`
	// Bits is what the two features say per broadcast about which of the two candidates has sent.
	// That is a lower bound of what they say about the sender among all peers.
	Bits float64 `json:"bits"`
}

// condition has a weight for each sample. The weights sum to zero unless the name is empty.
type condition struct {
	name    string
	weights []float32
}

func (set sampleSet) listConditions() []condition {
	conditions := []condition{{"", slices.Repeat([]float32{1}, len(set.channels))}}
	for _, name := range slices.Sorted(maps.Keys(set.messageFeatures)) {
		values := set.messageFeatures[name]
		sorted := slices.DeleteFunc(slices.Sorted(slices.Values(values)), math.IsNaN)
		var limits []float64
		for _, quantile := range quantiles {
			if limit := sorted[int(quantile*float64(len(sorted)))]; limit < sorted[len(sorted)-1] {
				limits = append(limits, limit)
			}
		}
		for _, limit := range slices.Compact(limits) {
			lowerCount := slices.IndexFunc(sorted, func(value float64) bool { return value > limit })
			share := float32(lowerCount) / float32(len(sorted))
			weights := make([]float32, len(values))
			for index, value := range values {
				if value > limit {
					weights[index] = share
				} else if value <= limit {
					weights[index] = share - 1
				}
			}
			conditions = append(conditions, condition{fmt.Sprintf("%s > %.6g", name, limit), weights})
		}
	}
	return conditions
}

// test is a Finding with each channel's sum.
type test struct {
	Finding
	sums []float32
}

func computeZ(sums []float32) float64 {
	total := 0.0
	for _, sum := range sums {
		total += float64(sum)
	}
	return total / math.Sqrt(max(computeDotProduct(sums, sums), 1e-6)) // the floor hides rounding errors
}

func (report *Report) computeRunningZ(sums []float32) float64 {
	var runningSums []float32
	for channel, sum := range sums {
		if !report.hasStop[channel] {
			runningSums = append(runningSums, sum)
		}
	}
	return computeZ(runningSums)
}

func computeDotProduct(first, second []float32) (product float64) {
	for index, value := range first {
		product += float64(value) * float64(second[index])
	}
	return product
}

// estimateBits returns the mutual information between the sender and a sign, given the condition.
func estimateBits(signs []int8, weights []float32) (bits float64) {
	countsByWeight := map[float32]*[3]float64{}
	for index, sign := range signs {
		if countsByWeight[weights[index]] == nil {
			countsByWeight[weights[index]] = new([3]float64)
		}
		countsByWeight[weights[index]][sign+1]++
	}
	for _, weight := range slices.Sorted(maps.Keys(countsByWeight)) {
		lowerCount, higherCount := countsByWeight[weight][0], countsByWeight[weight][2]
		for _, count := range []float64{lowerCount, higherCount} {
			if count > 0 {
				bits += count * math.Log2(2*count/(lowerCount+higherCount)) / float64(len(signs))
			}
		}
	}
	return bits
}

func (t test) getStrength() float64 {
	if t.Condition == "" {
		return unconditionalAdvantage * math.Abs(t.NewZ)
	}
	return math.Abs(t.NewZ)
}

// compareStrengths sorts the strongest test first.
func compareStrengths(a, b test) int { return cmp.Compare(b.getStrength(), a.getStrength()) }

// testCondition returns the most significant tests of one condition.
func (report *Report) testCondition(set sampleSet, featureNames []string, tested condition) (kept []test) {
	sums := make([]float32, report.ChannelCount)
	for _, name := range featureNames {
		clear(sums)
		for index, sign := range set.peerFeatures[name] {
			sums[set.channels[index]] += float32(sign) * tested.weights[index]
		}
		if z := computeZ(sums); math.Abs(z) > report.Threshold {
			finding := Finding{PeerFeature: name, Condition: tested.name, Z: z, NewZ: z}
			kept = append(kept, test{finding, slices.Clone(sums)})
		}
	}
	slices.SortStableFunc(kept, compareStrengths)
	kept = slices.Clone(kept[:min(len(kept), maxKeptTestCount)])
	for index := range kept {
		kept[index].Bits = estimateBits(set.peerFeatures[kept[index].PeerFeature], tested.weights)
		kept[index].RunningZ = report.computeRunningZ(kept[index].sums)
	}
	return kept
}

// addFindings runs every test. One leak shows in many of them, so it takes the most significant
// one, subtracts from the others what that one explains, and repeats.
// z ignores the samples whose sign is 0, so the most significant test can lack the condition
// that names the leaking messages. The explained test with the most Bits has it.
func (report *Report) addFindings(set sampleSet, workerCount int) {
	conditions, featureNames := set.listConditions(), slices.Sorted(maps.Keys(set.peerFeatures))
	report.TestCount = len(conditions) * len(featureNames)
	report.Threshold = math.Sqrt(2 * math.Log(2*float64(max(report.TestCount, 1))/falseAlarmProbability))
	kept := make([][]test, len(conditions))
	runParallel(workerCount, len(conditions), func(index int) {
		kept[index] = report.testCondition(set, featureNames, conditions[index])
	})
	isExplained := func(t test) bool { return math.Abs(t.NewZ) <= report.Threshold }
	for tests := slices.Concat(kept...); len(tests) > 0 && len(report.Findings) < maxFindingCount; {
		strongest := slices.MinFunc(tests, compareStrengths)
		report.Findings = append(report.Findings, strongest.Finding)
		explained := slices.Clone(strongest.sums)
		squareSum := computeDotProduct(explained, explained)
		mostInformative := strongest.Finding
		for index := range tests {
			remaining := &tests[index]
			factor := float32(computeDotProduct(remaining.sums, explained) / squareSum)
			for channel, sum := range explained {
				remaining.sums[channel] -= factor * sum
			}
			remaining.NewZ = computeZ(remaining.sums)
			if isExplained(*remaining) && remaining.Bits > mostInformative.Bits {
				mostInformative = remaining.Finding
			}
		}
		if mostInformative.Bits > minBitsRatio*strongest.Bits {
			report.Findings = append(report.Findings, mostInformative)
		}
		tests = slices.DeleteFunc(tests, isExplained)
	}
}
