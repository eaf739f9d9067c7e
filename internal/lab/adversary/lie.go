package adversary

import (
	"cmp"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// defaultClockError is just small enough to count as agreement.
const defaultClockError = 900 * time.Millisecond

// liar relays and gossips live messages, and falsifies every claim that a neighbor or
// a directory cannot verify. All liars err in the same direction.
type liar struct {
	Honest
	colluder   *Colluder
	clockError time.Duration
}

func newLiar(colluder *Colluder) Behavior {
	return liar{colluder: colluder, clockError: cmp.Or(colluder.Adversary.Settings.Delay.Duration(), defaultClockError)}
}

// RewriteReceivedFrame withholds history: the core finds no listed message that a neighbor requests.
func (liar) RewriteReceivedFrame(_ clock.Local, _ *Link, frame *wire.Frame) *wire.Frame {
	rewritten := *frame
	rewritten.Requests = nil
	for _, request := range frame.Requests {
		if !request.IsForOffer() {
			request.Fingerprint = message.NewFingerprint(request.Fingerprint.Hour, message.ID{})
		}
		rewritten.Requests = append(rewritten.Requests, request)
	}
	return &rewritten
}

func (behavior liar) RewriteActions(_ clock.Local, actions *node.Actions) {
	rewriteProbeReplies(actions, func(reply *wire.ProbeReply) {
		reply.Time = clock.Instant{Local: reply.Time.Local.Add(behavior.clockError), Network: reply.Time.Network.Add(behavior.clockError)}
		claimEverythingSynced(reply)
	})
	behavior.colluder.RewriteSentFrames(actions, func(_ *Link, frame *wire.Frame) {
		withholdLists(frame)
		if claimEverythingHeld(frame); frame.Status != nil {
			frame.Status.HopSuccess = 1 // It asks for the largest bursts, and so for the most exposure.
		}
	})
}

// rewriteProbeReplies replaces each outgoing reply by a copy, which rewrite edits.
func rewriteProbeReplies(actions *node.Actions, rewrite func(reply *wire.ProbeReply)) {
	for index := range actions.Packets {
		if packet := &actions.Packets[index].Packet; packet.ProbeReply != nil {
			packet.ProbeReply = new(*packet.ProbeReply)
			rewrite(packet.ProbeReply)
		}
	}
}

// claimEverythingSynced aims at an acceptance of what few honest relays have.
func claimEverythingSynced(reply *wire.ProbeReply) { reply.SyncedHeight = chain.MaxPosition }

// claimEverythingHeld replaces the frame's Status, if it has one, by a copy that attracts all requests.
func claimEverythingHeld(frame *wire.Frame) {
	if frame.Status != nil {
		frame.Status = new(*frame.Status)
		frame.Status.Height, frame.Status.Held = chain.MaxPosition, [2]chain.Range{{End: chain.MaxPosition}}
	}
}
