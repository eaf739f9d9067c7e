package leak

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// A mixRound is one round in which each of senderCount desks sends one cell along a single path. It shares no code with the tracer.
const (
	senderCount   = 2048
	mixLayerCount = 7
	mixBatchSize  = 8
	mixGroupSize  = 16
	mixPoolSize   = senderCount / mixBatchSize
	mixGroupCount = mixPoolSize / mixGroupSize
	mixColluding  = 0.25
)

type mixRound struct {
	// relays[layer][sender] is the offset of the relay that has the sender's cell. Layer 0 holds the senders.
	relays     [mixLayerCount + 1][senderCount]int
	isColluder [mixLayerCount + 1][senderCount]bool
	batches    [mixLayerCount + 1][mixPoolSize][]int
}

func newMixRound(random *rand.Rand) *mixRound {
	round := new(mixRound)
	for sender, offset := range random.Perm(senderCount) {
		round.relays[0][sender] = offset
	}
	for layer := 1; layer <= mixLayerCount; layer++ {
		for offset := range mixPoolSize {
			round.isColluder[layer][offset] = random.Float64() < mixColluding
		}
		for sender, parent := range round.relays[layer-1] {
			relay := parent%mixGroupCount*mixGroupSize + random.IntN(mixGroupSize)
			round.relays[layer][sender], round.batches[layer][relay] = relay, append(round.batches[layer][relay], sender)
		}
	}
	return round
}

// addScores follows the release of sender back, and adds the logarithm of each desk's posterior to scores.
func (round *mixRound) addScores(sender int, scores []float64) {
	// cellMasses are on cells that a colluder has, by their sender, and relayMasses on honest relays.
	var cellMasses, relayMasses [senderCount]float64
	if leaf := round.relays[mixLayerCount][sender]; round.isColluder[mixLayerCount][leaf] {
		cellMasses[sender] = 1
	} else {
		relayMasses[leaf] = 1
	}
	for layer := mixLayerCount; layer >= 1; layer-- {
		var nextCells, nextRelays [senderCount]float64
		var groupMasses [mixGroupCount]float64
		// isHidden holds the parents whose cells colluders may not have seen.
		var isHidden [senderCount]bool
		var hiddenCounts [mixGroupCount]float64
		for cell, relay := range round.relays[layer] {
			parent, mass := round.relays[layer-1][cell], cellMasses[cell]+relayMasses[relay]/float64(len(round.batches[layer][relay]))
			switch {
			case round.isColluder[layer-1][parent]:
				nextCells[cell] += mass
			case round.isColluder[layer][relay]:
				nextRelays[parent] += mass
			default:
				groupMasses[relay/mixGroupSize] += mass
				if !isHidden[parent] {
					isHidden[parent] = true
					hiddenCounts[parent%mixGroupCount]++
				}
			}
		}
		for parent := range isHidden {
			if isHidden[parent] {
				nextRelays[parent] += groupMasses[parent%mixGroupCount] / hiddenCounts[parent%mixGroupCount]
			}
		}
		cellMasses, relayMasses = nextCells, nextRelays
	}
	for suspect, offset := range round.relays[0] {
		scores[suspect] += math.Log(relayMasses[offset])
	}
}

func TestTracesBoundABayesianAttackerOnSampledPaths(t *testing.T) {
	const networkCount, channelCount, tipCount = 25, 80, 12
	random, namedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range networkCount {
		scores := make([][senderCount]float64, channelCount)
		for range tipCount {
			round := newMixRound(random)
			for sender := range scores {
				round.addScores(sender, scores[sender][:])
			}
		}
		for sender, suspects := range scores {
			if slices.Index(suspects[:], slices.Max(suspects[:])) == sender {
				namedCount++
			}
		}
	}
	layer := Layer{Width: 1, BatchSize: mixBatchSize / mixedCellShare, GroupSize: mixGroupSize, CoverShare: 1}
	tree := Tree{RootCellCount: 1, MinCopyCount: 1, MaxCopyCount: 1, Layers: slices.Repeat([]Layer{layer}, mixLayerCount), BurstSizes: []int{1}}
	network := Network{DeskCount: senderCount, HonestShare: 1, OnlineShare: 1, ColluderShare: mixColluding, EligibleShare: 1}
	attack := NewAttacker(tree, network).NewAttack(Policy{})
	attack.deadlineNats = 0
	measured, predicted := float64(namedCount)/networkCount/channelCount, attack.NewExposure().EstimateNamedShare(tipCount, 1)
	if t.Logf("measured %.4f, predicted %.4f", measured, predicted); predicted < measured || predicted > 2*measured {
		t.Error("expected a prediction of 1 to 2 times the measured share")
	}
}
