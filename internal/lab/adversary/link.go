package adversary

import (
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Link is what a colluder knows about one of its gossip links.
type Link struct {
	ID         wire.LinkID
	Peer       roster.Index
	IsOutbound bool
	// CoreAnnounced is how far the wrapped core believes that it has announced, and
	// NeighborAnnounced how far the neighbor has.
	CoreAnnounced, NeighborAnnounced Positions

	// announced is how far the neighbor has been told.
	announced Positions
	// neighborHello is nil until the neighbor's first frame.
	neighborHello *wire.Hello
	// unansweredCount is the requests sent whose bodies have not arrived.
	unansweredCount int
	// A postponer holds these back. The first acknowledgement is the last one sent.
	acknowledgements []acknowledgement
	heldRuns         []wire.Run
	heldFrames       []wire.AddressedFrame
	flushedAt        clock.Network
	markedRound      uint64
	// A historyFaker starts once the core's history is announced, and tracks the neighbor's requests.
	isHistoryAnnounced bool
	unservedRequests   []wire.Request
}

func (link *Link) recordReceived(frame *wire.Frame) {
	if frame.Hello != nil {
		link.neighborHello = frame.Hello
	}
	link.NeighborAnnounced.advance(frame)
	link.unansweredCount -= len(frame.Bodies)
}

func (link *Link) recordSent(frame *wire.Frame) {
	link.announced.advance(frame)
	link.unansweredCount += len(frame.Requests)
}

// Positions holds, for each stream, the position after the last announced one.
type Positions [wire.StreamCount]uint64

func (positions *Positions) advance(frame *wire.Frame) {
	if frame.Range != nil {
		for stream, first := range frame.Range.First {
			positions[stream] = max(positions[stream], first)
		}
	}
	for _, run := range frame.Runs {
		positions[run.Stream] = max(positions[run.Stream], run.First+uint64(len(run.ShortIDs)))
	}
}
