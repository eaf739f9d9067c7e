package adversary

import (
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// linkKeeper acknowledges the core's announcements in the neighbors' names.
// Behaviors that withhold announcements embed it, because the core would otherwise
// close its links as stalled.
type linkKeeper struct {
	Honest
	colluder *Colluder
	// passedStreams keep the neighbor's own acknowledgements, and so their flow control.
	passedStreams []wire.Stream
	// frame and status back the result of RewriteReceivedFrame, which the core does
	// not retain.
	frame  wire.Frame
	status wire.Status
}

// RewriteReceivedFrame returns a copy, which the caller may edit further.
func (behavior *linkKeeper) RewriteReceivedFrame(_ clock.Local, link *Link, frame *wire.Frame) *wire.Frame {
	behavior.frame = *frame
	if frame.Status != nil {
		behavior.status = *frame.Status
		behavior.frame.Status, behavior.status.Settled = &behavior.status, link.CoreAnnounced
		for _, stream := range behavior.passedStreams {
			behavior.status.Settled[stream] = frame.Status.Settled[stream]
		}
	}
	return &behavior.frame
}

// withholdMessages removes the announcements, and answers every request, query and
// listing request negatively, which keeps the link within the protocol. What the core releases as a
// leaf therefore stays in its own log.
func withholdMessages(_ *Link, frame *wire.Frame) {
	frame.Runs = nil
	frame.Bodies = make([]*message.Message, len(frame.Bodies))
	frame.Answers = make([]wire.Answer, len(frame.Answers))
	withholdListing(frame)
}

// withholdListing claims an empty log.
func withholdListing(frame *wire.Frame) {
	frame.Ancestors = nil // a comparison offers entries there too
	if frame.Listing != nil {
		frame.Listing = &wire.Listing{}
	}
}

// dropper passes on neither cells nor messages. Its core still peels and downloads,
// so the colluder sees as much as one that relays.
type dropper struct{ linkKeeper }

func newDropper(colluder *Colluder) Behavior { return &dropper{linkKeeper{colluder: colluder}} }

func (behavior *dropper) RewriteActions(_ clock.Local, actions *node.Actions) {
	actions.Packets = slices.DeleteFunc(actions.Packets, IsForwardedCell)
	behavior.colluder.RewriteSentFrames(actions, withholdMessages)
}
