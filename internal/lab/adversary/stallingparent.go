package adversary

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// A stallingParent repeats the rule by which its child derives the timeout of requests from the latency of replies.
const (
	initialStall       = 600 * time.Millisecond
	stallLatencyFactor = 4
	stallLatencyWeight = 32
)

// stalledMessageShare of the messages may be kept from one child. Otherwise all children would lack the first of a round.
const stalledMessageShare = 0.25

// stallingParent keeps single messages from its children until their senders' retry deadline, so that a retry shows whether
// the child is the sender. It offers such a message before any honest neighbor does, and answers each request a little later than the
// one before, which extends the child's timeout. It pushes the message just before that answer, so the child counts no miss.
type stallingParent struct {
	Honest
	colluder *Colluder
	maxStall time.Duration
	children map[roster.Index]*stalledChild
	delayed  delayQueue[wire.AddressedFrame]
}

type stalledChild struct {
	stalledUntil clock.Local
	meanLatency  time.Duration
}

func newStallingParent(colluder *Colluder) Behavior {
	parameters := colluder.Node.Roster.Parameters
	maxStall := cmp.Or(colluder.Adversary.Settings.Delay.Duration(), roster.ToDuration(parameters.RetryDelayMs)+roster.ToDuration(parameters.RoundMs))
	return &stallingParent{colluder: colluder, maxStall: maxStall, children: map[roster.Index]*stalledChild{}}
}

// findChild returns nil unless peer is a target. All colluders have the same targets.
func (behavior *stallingParent) findChild(peer roster.Index) *stalledChild {
	adversary := behavior.colluder.Adversary
	if behavior.children[peer] == nil && !adversary.IsColluder[peer] && hashToShare(peer, 0) < adversary.Settings.Probability {
		behavior.children[peer] = &stalledChild{}
	}
	return behavior.children[peer]
}

func (behavior *stallingParent) RewriteActions(now clock.Local, actions *node.Actions) {
	dueFrames := behavior.delayed.appendDue(now, nil)
	var offers []func()
	behavior.colluder.RewriteSentFrames(actions, func(link *Link, frame *wire.Frame) {
		child := behavior.findChild(link.Peer)
		if child == nil {
			return
		}
		index := slices.IndexFunc(frame.Pushes, func(pushed wire.Push) bool {
			return hashToShare(link.Peer, pushed.Body.Fingerprint().High) < stalledMessageShare
		})
		if index >= 0 && now >= child.stalledUntil {
			stall, withheld := min(max(stallLatencyFactor*child.meanLatency, initialStall), behavior.maxStall), frame.Pushes[index]
			child.stalledUntil, child.meanLatency = now.Add(stall), child.meanLatency+(stall-child.meanLatency)/stallLatencyWeight
			behavior.delayed.insert(child.stalledUntil, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Pushes: []wire.Push{withheld}}})
			frame.Pushes, offers = slices.Delete(slices.Clone(frame.Pushes), index, index+1), append(offers, func() { link.offerMessages(actions, withheld.Body) })
		}
		if len(frame.Bodies) > 0 && !frame.IsHistory && now < child.stalledUntil {
			behavior.delayed.insert(child.stalledUntil, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{Bodies: frame.Bodies}})
			frame.Bodies = nil
		}
	})
	for _, sendOffer := range offers {
		sendOffer()
	}
	actions.Frames = slices.Concat(dueFrames, actions.Frames)
}

func (behavior *stallingParent) NextTick() clock.Local { return behavior.delayed.getNextDue() }
