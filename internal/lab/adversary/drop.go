package adversary

import (
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// withholdMessages answers every request for a body or a checkpoint negatively, which keeps the link within the protocol.
func withholdMessages(_ *Link, frame *wire.Frame) {
	frame.Bodies, frame.Pushes, frame.Epoch = make([]*message.Message, len(frame.Bodies)), nil, nil
	if frame.Heads != nil {
		frame.Heads = &wire.CheckpointReply{}
	}
	withholdLists(frame)
}

func withholdLists(frame *wire.Frame) {
	if frame.Lists != nil {
		frame.Lists = &wire.CheckpointReply{}
	}
}

// dropper passes on neither cells, messages nor checkpoints. Its core still peels and downloads,
// so the colluder sees as much as one that relays. What it releases as a leaf stays in its own log.
type dropper struct {
	Honest
	colluder *Colluder
}

func newDropper(colluder *Colluder) Behavior {
	colluder.areOffersWithheld = true
	return dropper{colluder: colluder}
}

func (behavior dropper) RewriteActions(_ clock.Local, actions *node.Actions) {
	actions.Packets = slices.DeleteFunc(actions.Packets, IsForwardedCell)
	behavior.colluder.RewriteSentFrames(actions, withholdMessages)
}
