package adversary

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"treecast/internal/clock"
	"treecast/internal/node"
	"treecast/internal/onion"
	"treecast/internal/roster"
	"treecast/internal/schedule"
	"treecast/internal/wire"
)

// floodFactor times the mean batch size is a little above a relay's batch limit.
const floodFactor = 3.3

// flooder is a selector that fills the batch of every honest first-layer relay
// before its round begins, within the limit per parent. Only copies whose first hop
// colludes then survive, and of those it forwards adversary.probability. Senders
// retry until they get through, among ever fewer other cells.
type flooder struct {
	*selector
	duties *schedule.Schedule
	source *rand.ChaCha8
	// rank is this colluder's index among all colluderCount colluders.
	rank, colluderCount int
	floodedRound        uint64
	cells               delayQueue[wire.AddressedPacket]
}

func newFlooder(colluder *Colluder) Behavior {
	behavior := &flooder{
		selector: newSelector(colluder), duties: schedule.New(colluder.Node.Roster),
		source: rand.NewChaCha8(deriveSeed("flooder", colluder.Node.Seed)),
	}
	// By then every relay has opened the next round's batch.
	behavior.cells.delay = behavior.duties.RoundDuration() / 4
	for index, isColluder := range colluder.Adversary.IsColluder {
		if roster.Index(index) == colluder.Node.Self {
			behavior.rank = behavior.colluderCount
		}
		if isColluder {
			behavior.colluderCount++
		}
	}
	return behavior
}

// RewriteActions acts when the core emits cover, which gives the network's round.
func (behavior *flooder) RewriteActions(now clock.Local, actions *node.Actions) {
	if index := slices.IndexFunc(actions.Packets, isOwnCell); index >= 0 && actions.Packets[index].Packet.Cell.Round >= behavior.floodedRound {
		behavior.floodedRound = actions.Packets[index].Packet.Cell.Round + 1
		behavior.floodRound(now, behavior.floodedRound)
	}
	behavior.selector.RewriteActions(now, actions)
	actions.Packets = behavior.cells.appendDue(now, actions.Packets)
}

func (behavior *flooder) NextTick() clock.Local { return behavior.cells.getNextDue() }

// floodRound sends this colluder's part: each relay gets the most cells that one
// parent may send, from as many colluders as it takes.
func (behavior *flooder) floodRound(now clock.Local, round uint64) {
	config := behavior.colluder.Node
	parameters := config.Roster.Parameters
	cellsPerParent := float64(parameters.TreesPerRound) * float64(parameters.Fanout[0])
	parentCount := int(math.Ceil(floodFactor * behavior.duties.GetMeanBatchSize(1) / cellsPerParent))
	sampler := behavior.duties.NewSampler(behavior.colluder.Random, round, config.Self, nil)
	for task := behavior.rank; task < behavior.duties.GetPoolSize(1)*parentCount; task += behavior.colluderCount {
		target := behavior.duties.GetPoolMember(round, 1, task/parentCount)
		if behavior.colluder.Adversary.IsColluder[target] {
			continue
		}
		sampleChildren := func(layer int, parent roster.Index) []roster.Index {
			if layer == 1 {
				return slices.Repeat([]roster.Index{target}, int(cellsPerParent))
			}
			return sampler.SampleChildren(layer, parent)
		}
		codec := onion.NewCodec(config.Roster, firstHopCipher{config.HeaderCipher, target})
		for _, cell := range codec.BuildTree(behavior.source, round, config.Self, nil, sampleChildren) {
			behavior.cells.push(now, cell)
		}
	}
}

// firstHopCipher leaves the headers of all other relays random, so that a flood
// cell ends at the second layer and gives no cover there.
type firstHopCipher struct {
	onion.HeaderCipher
	firstHop roster.Index
}

func (cipher firstHopCipher) Seal(random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	if recipient != cipher.firstHop {
		return nil, errors.New("recipient is not the first hop")
	}
	return cipher.HeaderCipher.Seal(random, recipient, associatedData, plaintext)
}
