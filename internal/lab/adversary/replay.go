package adversary

import (
	"cmp"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// replayer repeats each selected cell that it forwards: adversary.count times at
// once, and twice after a delay, unchanged and relabeled with the next round.
type replayer struct {
	Honest
	colluder *Colluder
	cells    delayQueue[wire.AddressedPacket]
}

func newReplayer(colluder *Colluder) Behavior {
	behavior := &replayer{colluder: colluder}
	behavior.cells.delay = cmp.Or(colluder.Adversary.Settings.Delay.Duration(), roster.ToDuration(colluder.Node.Roster.Parameters.RoundMs))
	return behavior
}

func (behavior *replayer) RewriteActions(now clock.Local, actions *node.Actions) {
	for _, outgoing := range actions.Packets {
		if !IsForwardedCell(outgoing) || !behavior.colluder.isSelected() {
			continue
		}
		for range max(behavior.colluder.Adversary.Settings.Count, 1) {
			actions.Packets = append(actions.Packets, outgoing)
		}
		behavior.cells.push(now, outgoing)
		relabeled := *outgoing.Packet.Cell
		relabeled.Round++
		outgoing.Packet.Cell = &relabeled
		behavior.cells.push(now, outgoing)
	}
	actions.Packets = behavior.cells.appendDue(now, actions.Packets)
}

func (behavior *replayer) NextTick() clock.Local { return behavior.cells.getNextDue() }
