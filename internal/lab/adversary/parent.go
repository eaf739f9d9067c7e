package adversary

import (
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// badParent attracts subscriptions, and then delays or drops the pushes of random rounds. It relays cells and
// offers every message, so that neither the monitor nor a neighbor's audit excludes it.
type badParent struct {
	Honest
	colluder *Colluder
	delayed  delayQueue[wire.AddressedFrame]
	// isWithholding applies to the pushes of round.
	round         uint64
	isWithholding bool
}

func newBadParent(colluder *Colluder) Behavior {
	behavior := &badParent{colluder: colluder}
	behavior.delayed.delay = colluder.Adversary.Settings.Delay.Duration()
	return behavior
}

// RewriteReceivedFrame keeps the dropped pushes from using up the neighbor's window.
func (*badParent) RewriteReceivedFrame(_ clock.Local, link *Link, frame *wire.Frame) *wire.Frame {
	if frame.Status != nil {
		frame = new(*frame)
		frame.Status = new(*frame.Status)
		frame.Status.PushLimit += link.droppedPushCount
	}
	return frame
}

func (behavior *badParent) RewriteActions(now clock.Local, actions *node.Actions) {
	lead := wire.NewDelay(time.Duration(behavior.colluder.Adversary.Settings.Count) * time.Millisecond)
	behavior.colluder.RewriteSentFrames(actions, func(link *Link, frame *wire.Frame) {
		if frame.Routes != nil {
			frame.Routes = new(*frame.Routes)
			frame.Routes.Stripes = slices.Clone(frame.Routes.Stripes)
			for index, route := range frame.Routes.Stripes {
				frame.Routes.Stripes[index].Departure = min(route.Departure, max(route.Departure, lead+1)-lead)
			}
		}
		if len(frame.Pushes) == 0 {
			return
		}
		if round := frame.Pushes[0].Round; round > behavior.round {
			behavior.round, behavior.isWithholding = round, behavior.colluder.isSelected()
		}
		if !behavior.isWithholding {
			return
		}
		if behavior.delayed.delay > 0 {
			behavior.delayed.push(now, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Pushes: frame.Pushes}})
		} else {
			link.droppedPushCount += uint64(len(frame.Pushes))
		}
		frame.Pushes = nil
	})
	actions.Frames = behavior.delayed.appendDue(now, actions.Frames)
}

func (behavior *badParent) NextTick() clock.Local { return behavior.delayed.getNextDue() }
