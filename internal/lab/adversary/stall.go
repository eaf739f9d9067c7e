package adversary

import (
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// staller attracts requests: it offers each message as soon as it arrives, ahead of the honest nodes'
// batched offers, and announces each height before it exists. It serves bodies and checkpoints after
// adversary.delay_ms, or never if that is 0.
type staller struct {
	Honest
	colluder *Colluder
	// arrived holds the bodies received since the last RewriteActions.
	arrived []*message.Message
	replies delayQueue[wire.AddressedFrame]
}

func newStaller(colluder *Colluder) Behavior {
	behavior := &staller{colluder: colluder}
	behavior.replies.delay, colluder.areOffersWithheld = colluder.Adversary.Settings.Delay.Duration(), true
	return behavior
}

func (behavior *staller) RewriteReceivedFrame(_ clock.Local, _ *Link, frame *wire.Frame) *wire.Frame {
	for _, body := range frame.ListBodies() {
		if body != nil {
			behavior.arrived = append(behavior.arrived, body)
		}
	}
	return frame
}

func (behavior *staller) RewriteActions(now clock.Local, actions *node.Actions) {
	behavior.colluder.RewriteSentFrames(actions, func(link *Link, frame *wire.Frame) {
		if behavior.replies.delay > 0 && (len(frame.Bodies) > 0 || frame.Heads != nil || frame.Lists != nil) {
			behavior.replies.push(now, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Bodies: frame.Bodies, IsHistory: frame.IsHistory, Heads: frame.Heads, Lists: frame.Lists}})
		}
		frame.Bodies, frame.Heads, frame.Lists = nil, nil, nil
		if frame.Status != nil {
			frame.Status = new(*frame.Status)
			frame.Status.Height++
		}
	})
	behavior.colluder.offerToAll(actions, behavior.arrived...)
	behavior.arrived = behavior.arrived[:0]
	actions.Frames = behavior.replies.appendDue(now, actions.Frames)
}

func (behavior *staller) NextTick() clock.Local { return behavior.replies.getNextDue() }
