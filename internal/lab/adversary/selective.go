package adversary

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// raiseCycleRoundCount is the period of a raiser, of which it drops for
	// defaultRaiseRoundCount rounds unless adversary.count is set.
	raiseCycleRoundCount   = 16
	defaultRaiseRoundCount = 8
)

// selector drops each cell whose further path can teach the colluders nothing. It
// also empties honest batches by emitting no cover, and reports the lowest hop
// success. All of this adds attempts without losing a trace.
type selector struct {
	Honest
	colluder  *Colluder
	codec     *onion.Codec
	leafLayer int
	// shortcuts are cells for colluding leaves, which need no mixing.
	shortcuts []wire.AddressedPacket
}

func newSelector(colluder *Colluder) *selector {
	members := colluder.Node.Roster
	return &selector{colluder: colluder, codec: onion.NewCodec(members, colluder.Node.HeaderCipher), leafLayer: members.Parameters.Fanout.LayerCount()}
}

func (behavior *selector) AdmitPacket(_ clock.Local, from roster.Index, packet wire.Packet) bool {
	cell := packet.Cell
	return cell == nil || (cell.Layer != 1 || behavior.colluder.isSelected()) && behavior.admitTraceable(from, cell)
}

func (behavior *selector) admitTraceable(from roster.Index, cell *wire.Cell) bool {
	isColluder := behavior.colluder.Adversary.IsColluder
	switch layer := int(cell.Layer); {
	case layer == behavior.leafLayer:
		return false // the content is known, and a release would end the retries
	case layer == 2 && !isColluder[from]:
		return false // an honest first hop ends every trace
	case layer == behavior.leafLayer-1:
		peeled, _ := behavior.codec.Peel(cell) // an invalid cell has no children
		if index := slices.IndexFunc(peeled.Children, func(child wire.AddressedPacket) bool { return isColluder[child.To] }); index >= 0 {
			behavior.shortcuts = append(behavior.shortcuts, peeled.Children[index])
			return false
		}
	}
	return true
}

func (behavior *selector) RewriteActions(_ clock.Local, actions *node.Actions) {
	actions.Packets = append(actions.Packets, behavior.shortcuts...)
	behavior.shortcuts = nil
	behavior.colluder.lowerHopSuccess(actions)
}

// lowerHopSuccess removes the colluder's cover, which would fill honest batches, and reports the lowest hop success.
func (colluder *Colluder) lowerHopSuccess(actions *node.Actions) {
	actions.Packets = slices.DeleteFunc(actions.Packets, isOwnCell)
	colluder.RewriteSentFrames(actions, func(_ *Link, frame *wire.Frame) {
		if frame.Status != nil {
			frame.Status = new(*frame.Status)
			frame.Status.HopSuccess = 1
		}
	})
}

// raiser alternates between dropping every cell, which raises the burst size, and
// listening as a selector while the honest estimates recover.
type raiser struct{ *selector }

func (behavior raiser) AdmitPacket(now clock.Local, from roster.Index, packet wire.Packet) bool {
	dropRoundCount := uint64(cmp.Or(behavior.colluder.Adversary.Settings.Count, defaultRaiseRoundCount))
	if packet.Cell != nil && packet.Cell.Round%raiseCycleRoundCount < dropRoundCount {
		return false
	}
	return behavior.selector.AdmitPacket(now, from, packet)
}

// marker drops the first-layer cells of a different half of the senders in each
// round, so that the rounds in which a channel gets through match only its sender.
type marker struct{ Honest }

func (marker) AdmitPacket(_ clock.Local, from roster.Index, packet wire.Packet) bool {
	cell := packet.Cell
	return cell == nil || cell.Layer != 1 || rand.NewPCG(cell.Round, uint64(from)).Uint64()%2 == 0
}
