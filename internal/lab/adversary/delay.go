package adversary

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// defaultDelay makes some cells miss a slot of the default length, while most gossip
// replies stay within the request timeout.
const defaultDelay = 500 * time.Millisecond

// delayer holds back the selected cells that it forwards, and all frames.
type delayer struct {
	Honest
	colluder *Colluder
	cells    delayQueue[wire.AddressedPacket]
	frames   delayQueue[wire.AddressedFrame]
}

func newDelayer(colluder *Colluder) Behavior {
	behavior := &delayer{colluder: colluder}
	behavior.cells.delay = cmp.Or(colluder.Adversary.Settings.Delay.Duration(), defaultDelay)
	behavior.frames.delay = behavior.cells.delay
	return behavior
}

func (behavior *delayer) RewriteActions(now clock.Local, actions *node.Actions) {
	actions.Packets = slices.DeleteFunc(actions.Packets, func(outgoing wire.AddressedPacket) bool {
		isDelayed := IsForwardedCell(outgoing) && behavior.colluder.isSelected()
		if isDelayed {
			behavior.cells.push(now, outgoing)
		}
		return isDelayed
	})
	for _, outgoing := range actions.Frames {
		behavior.frames.push(now, outgoing)
	}
	actions.Packets = behavior.cells.appendDue(now, actions.Packets)
	actions.Frames = behavior.frames.appendDue(now, actions.Frames[:0])
}

func (behavior *delayer) NextTick() clock.Local {
	return min(behavior.cells.getNextDue(), behavior.frames.getNextDue())
}
