package adversary

import (
	"slices"

	"treecast/internal/clock"
	"treecast/internal/message"
	"treecast/internal/node"
	"treecast/internal/wire"
)

// withholder downloads and acknowledges, but announces and serves nothing. What its
// core releases as a leaf therefore stays in its own log.
type withholder struct {
	Honest
	colluder *Colluder
	// frame and status back the result of RewriteReceivedFrame, which the core does
	// not retain.
	frame  wire.Frame
	status wire.Status
}

// RewriteReceivedFrame acknowledges the withheld announcements in the neighbor's
// name. The core would otherwise close the link as stalled.
func (behavior *withholder) RewriteReceivedFrame(_ clock.Local, link *Link, frame *wire.Frame) *wire.Frame {
	if frame.Status == nil {
		return frame
	}
	behavior.frame, behavior.status = *frame, *frame.Status
	behavior.frame.Status, behavior.status.Settled = &behavior.status, link.CoreAnnounced
	return &behavior.frame
}

func (behavior *withholder) RewriteActions(_ clock.Local, actions *node.Actions) {
	behavior.colluder.RewriteSentFrames(actions, withholdMessages)
}

// withholdMessages removes the announcements, and answers every request and query
// negatively, which keeps the link within the protocol.
func withholdMessages(_ *Link, frame *wire.Frame) {
	frame.Runs = nil
	frame.Bodies = make([]*message.Message, len(frame.Bodies))
	frame.Answers = make([]wire.Answer, len(frame.Answers))
}

// dropper is a withholder that forwards no cell either.
type dropper struct{ withholder }

func newDropper(colluder *Colluder) Behavior { return &dropper{withholder{colluder: colluder}} }

func (behavior *dropper) RewriteActions(now clock.Local, actions *node.Actions) {
	actions.Packets = slices.DeleteFunc(actions.Packets, IsForwardedCell)
	behavior.withholder.RewriteActions(now, actions)
}
