package adversary

import (
	"cmp"
	"math"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

const (
	// defaultClockError is just small enough to count as agreement.
	defaultClockError = 900 * time.Millisecond
	// endOfTime is a claim about all messages that will ever exist.
	endOfTime clock.Network = math.MaxInt64
)

// liar relays and gossips live messages, and falsifies every claim that a neighbor
// cannot verify. All liars err in the same direction.
type liar struct {
	linkKeeper
	clockError time.Duration
}

func newLiar(colluder *Colluder) Behavior {
	keeper := linkKeeper{colluder: colluder, passedStreams: []wire.Stream{wire.StreamLive, wire.StreamOrphan}}
	return &liar{keeper, cmp.Or(colluder.Adversary.Settings.Delay.Duration(), defaultClockError)}
}

func (behavior *liar) RewriteActions(_ clock.Local, actions *node.Actions) {
	for index, outgoing := range actions.Packets {
		if outgoing.Packet.ProbeReply != nil {
			reply := *outgoing.Packet.ProbeReply
			reply.Time = clock.Instant{Local: reply.Time.Local.Add(behavior.clockError), Network: reply.Time.Network.Add(behavior.clockError)}
			reply.MissedUntil, reply.Flood = endOfTime, wire.ReportStrict|wire.ReportEnforced|wire.ReportSaturated
			actions.Packets[index].Packet.ProbeReply = &reply
		}
	}
	behavior.colluder.RewriteSentFrames(actions, falsifyFrame)
}

// falsifyFrame withholds history, and claims both that the neighbor has been told
// everything and that what it lacks is gone for good.
func falsifyFrame(link *Link, frame *wire.Frame) {
	frame.Runs = removeRuns(frame.Runs, wire.StreamHistory)
	withholdListing(frame)
	frame.Answers = slices.Repeat([]wire.Answer{{Presence: wire.PresenceRemoved}}, len(frame.Answers))
	if frame.Range != nil {
		frame.Range = new(*frame.Range)
		frame.Range.MissedUntil = endOfTime
	}
	acknowledgeEverything(link, frame)
	if status := frame.Status; status != nil {
		// The lowest hop success asks for the largest bursts, and so for the most exposure.
		status.AnnouncedUntil, status.IsCaughtUp, status.HopSuccess = endOfTime, true, 1
	}
}
