// Package shape describes the geometry of a relay tree.
package shape

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Fanout lists the child count of each tree node by depth. Fanout[0] is the
// number of cells that the sender uploads, and Fanout[i] is the child count of
// a relay in layer i. Layers are numbered from 1; layer len(Fanout) holds the
// leaves. 3,3,3 is a complete ternary tree and 3,1,1 is three linear paths.
type Fanout []int

// Limits on a Fanout.
const (
	MaxLayerCount = 16
	MaxChildCount = 255
)

// ParseFanout parses a comma-separated list such as "2,1,1,2".
func ParseFanout(text string) (Fanout, error) {
	var fanout Fanout
	for field := range strings.SplitSeq(text, ",") {
		childCount, err := strconv.Atoi(strings.TrimSpace(field))
		if err != nil {
			return nil, fmt.Errorf("fanout %q: %q is not an integer; expected a list such as 2,1,1,2", text, field)
		}
		fanout = append(fanout, childCount)
	}
	return fanout, fanout.Validate()
}

// Validate checks the layer count and each child count.
func (fanout Fanout) Validate() error {
	if len(fanout) < 1 || len(fanout) > MaxLayerCount {
		return fmt.Errorf("fanout has %d layers; expected 1 to %d", len(fanout), MaxLayerCount)
	}
	if slices.Min(fanout) < 1 || slices.Max(fanout) > MaxChildCount {
		return fmt.Errorf("fanout %s: each child count must be 1 to %d", fanout, MaxChildCount)
	}
	if fanout.countRelaysBelow(0) > math.MaxInt32 {
		return fmt.Errorf("fanout %s has more than %d relays", fanout, math.MaxInt32)
	}
	return nil
}

// String returns the form that ParseFanout reads.
func (fanout Fanout) String() string {
	fields := make([]string, len(fanout))
	for index, childCount := range fanout {
		fields[index] = strconv.Itoa(childCount)
	}
	return strings.Join(fields, ",")
}

// LayerCount returns L, the number of relay layers including the leaves.
func (fanout Fanout) LayerCount() int { return len(fanout) }

// BranchingFactor returns b, the largest child count.
func (fanout Fanout) BranchingFactor() int { return slices.Max(fanout) }

// ChildCount returns the number of children of a node in layer. Layer 0 is the
// sender, and leaves have no children.
func (fanout Fanout) ChildCount(layer int) int {
	if layer == len(fanout) {
		return 0
	}
	return fanout[layer]
}

// Width returns the number of nodes of one tree in layer.
func (fanout Fanout) Width(layer int) int {
	width := 1
	for _, childCount := range fanout[:layer] {
		width *= childCount
	}
	return width
}

// RelayCount returns the number of relays in one tree.
func (fanout Fanout) RelayCount() int { return fanout.DescendantCount(0) }

// DescendantCount returns the number of relays below one node in layer.
func (fanout Fanout) DescendantCount(layer int) int { return int(fanout.countRelaysBelow(layer)) }

func (fanout Fanout) countRelaysBelow(layer int) float64 {
	count := 0.0
	for _, childCount := range slices.Backward(fanout[layer:]) {
		count = float64(childCount) * (1 + count)
	}
	return count
}

// PathProbability returns the probability that some root-to-leaf path consists
// only of relays with a property that each relay has independently with
// relayProbability. For the property "forwards", it is the probability that an
// attempt succeeds.
func (fanout Fanout) PathProbability(relayProbability float64) float64 {
	probability := 1.0
	for _, childCount := range slices.Backward(fanout) {
		probability = 1 - math.Pow(1-relayProbability*probability, float64(childCount))
	}
	return probability
}

// CountSubsets returns the binomial coefficient, which is 0 if subsetSize exceeds setSize.
func CountSubsets(setSize, subsetSize int) float64 {
	return math.Round(math.Ldexp(ComputeBinomial(setSize, subsetSize, 0.5), setSize))
}

// ComputeBinomial returns the probability of successCount successes in trialCount independent trials.
func ComputeBinomial(trialCount, successCount int, probability float64) float64 {
	if successCount > trialCount {
		return 0
	}
	mass := math.Pow(probability, float64(successCount)) * math.Pow(1-probability, float64(trialCount-successCount))
	for index := range successCount {
		mass *= float64(trialCount-index) / float64(index+1)
	}
	return mass
}
