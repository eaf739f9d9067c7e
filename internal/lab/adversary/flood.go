package adversary

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// defaultFloodedLayerCount covers the layers in which a flood says most about senders.
const defaultFloodedLayerCount = 3

// flooder is a selector that sends every honest child in the first adversary.count
// layers as many cells as that takes, before the round begins. The aim is to let
// through only the copies whose first hops collude, of which it forwards
// adversary.probability.
type flooder struct {
	*selector
	duties       *schedule.Schedule
	source       *rand.ChaCha8
	floodedRound uint64
	cells        delayQueue[wire.AddressedPacket]
}

func newFlooder(colluder *Colluder) Behavior {
	return &flooder{
		selector: newSelector(colluder), duties: colluder.getSchedule(),
		source: rand.NewChaCha8(deriveSeed("flooder", colluder.Node.Seed)),
	}
}

// RewriteActions acts when the core emits cover, which gives the network's round.
func (behavior *flooder) RewriteActions(now clock.Local, actions *node.Actions) {
	if index := slices.IndexFunc(actions.Packets, isOwnCell); index >= 0 && actions.Packets[index].Packet.Cell.Round >= behavior.floodedRound {
		behavior.floodedRound = actions.Packets[index].Packet.Cell.Round + 1
		layerCount := min(cmp.Or(behavior.colluder.Adversary.Settings.Count, defaultFloodedLayerCount), behavior.leafLayer-1)
		for layer := 1; layer <= layerCount; layer++ {
			behavior.floodGroup(now, behavior.floodedRound, layer)
		}
	}
	behavior.selector.RewriteActions(now, actions)
	actions.Packets = behavior.cells.appendDue(now, actions.Packets)
}

func (behavior *flooder) NextTick() clock.Local { return behavior.cells.getNextDue() }

// floodGroup starts when every relay has opened the batch, and paces the cells over
// most of a round so that the colluder's own uplink does not drop them.
func (behavior *flooder) floodGroup(now clock.Local, round uint64, layer int) {
	group, isOnDuty := behavior.duties.GetChildGroup(round, layer, behavior.colluder.Node.Self)
	for offset := 0; isOnDuty && offset < group.Size; offset++ {
		target := behavior.duties.GetPoolMember(round, layer, group.GetOffset(offset))
		if behavior.colluder.Adversary.IsColluder[target] {
			continue
		}
		roundDuration := behavior.duties.RoundDuration()
		for range behavior.duties.GetEdgeLimit(layer) {
			behavior.cells.insert(now.Add(roundDuration/4+roundDuration*time.Duration(offset)/time.Duration(group.Size)), behavior.buildCell(round, layer, target))
		}
	}
}

// buildCell returns a cell that target accepts in layer. It goes on to one of a few
// children, where it uses up the limit for target's cells and then fails to open, so
// that it gives no cover.
func (behavior *flooder) buildCell(round uint64, layer int, target roster.Index) wire.AddressedPacket {
	config := behavior.colluder.Node
	parameters := config.Roster.Parameters
	children, _ := behavior.duties.GetChildGroup(round, layer+1, target)
	codec := onion.NewCodec(config.Roster, targetCipher{config.HeaderCipher, config.Self, target})
	cell := codec.BuildTree(behavior.source, round, config.Self, nil, func(childLayer int, _ roster.Index) []roster.Index {
		child := config.Self
		if childLayer == layer {
			child = target
		} else if childLayer > layer {
			child = behavior.duties.GetPoolMember(round, layer+1, children.Start+behavior.colluder.Random.IntN((children.Size+3)/4))
		}
		if childLayer == 1 {
			return []roster.Index{child}
		}
		return slices.Repeat([]roster.Index{child}, parameters.Fanout.ChildCount(childLayer-1)*parameters.CountTwins(childLayer))
	})[0]
	for range layer - 1 {
		peeled, _ := codec.Peel(cell.Packet.Cell) // it is sealed to this colluder
		cell = peeled.Children[0]
	}
	return cell
}

// targetCipher leaves the headers of all other relays random.
type targetCipher struct {
	onion.HeaderCipher
	self, target roster.Index
}

func (cipher targetCipher) Seal(output []byte, random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	if recipient != cipher.self && recipient != cipher.target {
		return nil, errors.New("recipient is not the target")
	}
	return cipher.HeaderCipher.Seal(output, random, recipient, associatedData, plaintext)
}
