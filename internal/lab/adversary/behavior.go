package adversary

import (
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
)

// behaviors maps each value of adversary.behavior to its constructor, which runs
// once per colluder process, at adversary.start_s.
// The comments name the options of the [adversary] table, with their defaults in parentheses.
var behaviors = map[string]func(colluder *Colluder) Behavior{
	// Follows the protocol.
	scenario.BehaviorRelay: func(*Colluder) Behavior { return Honest{} },
	// Forwards no cell and serves no message or checkpoint, but emits cover and answers probes.
	scenario.BehaviorDrop: newDropper,
	// Sends no cell, frame or probe reply.
	"silent": func(*Colluder) Behavior { return silent{} },
	// Delays all frames, and each forwarded cell with probability, by delay_ms (500).
	"delay": newDelayer,
	// Flips one bit of each forwarded cell with probability.
	"tag": newTagger,
	// Repeats each forwarded cell with probability: count times at once (1), and after delay_ms (one round) both
	// unchanged and relabeled with the next round.
	"replay": newReplayer,
	// Offers messages and checkpoints first, and serves them after delay_ms (0: never).
	"stall": newStaller,
	// Promises its pushes count ms earlier than it can send them (0), and in each round with probability delays them by
	// delay_ms (0: drops them).
	"bad-parent": newBadParent,
	// Keeps one message at a time from each of its children among the share probability of the peers, for up to delay_ms
	// (retry_delay_ms and a round).
	"stalling-parent": newStallingParent,
	// Forwards cells but serves nothing, and claims to have synced everything. It sends count requests per offer (0:
	// one copy in all).
	"download": newDownloader,
	// Reports a clock that is delay_ms off (900), the lowest hop success and every height, and serves no history.
	scenario.BehaviorLie: newLiar,
	// Once in delay_ms (10,000), sends forged successors, two branches of its own channel, count orphans (1) and old
	// messages.
	"forge": newForger,
	// In these floods, count colluders (1) send probability times four times max_broadcast_rate, while the others drop.
	// They offer one-shot messages, orphans or messages with reused tokens to gossip, or send messages through relay
	// trees.
	"inject":         newInjection(injectOneShots),
	"inject-orphans": newInjection(injectOrphans),
	"inject-tokens":  newInjection(injectTokens),
	"inject-trees":   newInjection(injectTrees),
	// Drops what teaches the colluders nothing: second-layer cells from honest parents, leaf cells, and the honest
	// siblings of colluding leaves. It emits no cover and reports the lowest hop success, which raises the burst size.
	// It forwards a first-layer cell with probability.
	"selective": func(colluder *Colluder) Behavior { return newSelector(colluder) },
	// Drops everything in count of every 16 rounds (8), and acts as selective in the others.
	"raise": func(colluder *Colluder) Behavior { return raiser{newSelector(colluder)} },
	// Drops the first-layer cells of a different half of the senders in each round.
	"mark": func(*Colluder) Behavior { return marker{} },
	// Acts as selective, but as a leaf shows a message to its neighbors delay_ms before the sender's retry deadline
	// (700).
	"reveal": newRevealer,
	// Passes every cell that may be a probe: all while it is excluded, and those from an excluded parent. It drops
	// leaf cells, and with probability the cells after an honest first hop or between two honest
	// relays.
	"evade": func(colluder *Colluder) Behavior { return newEvader(colluder) },
	// All colluders act as evade together, in count of every 32 rounds (8).
	"alternate": newAlternator,
	// Drops only as a first hop and as a leaf, each cell with probability.
	"drop-ends": func(colluder *Colluder) Behavior {
		return layerDropper{colluder: colluder, layers: []int{1, colluder.Node.Roster.Parameters.Fanout.LayerCount()}}
	},
	// Drops only as a first hop, each cell with probability. Nearly every failed attempt then has a known sender. The
	// monitor excludes most of the colluders that drop all such cells.
	"drop-first": func(colluder *Colluder) Behavior { return newFirstHopDropper(colluder) },
	// Gives each round's bitmap in time to only one peer in count (2). Only the simulator supports it. See split.go.
	scenario.BehaviorSplit: newSplitter,
	// Drops every cell from or to a share probability of the honest relays, and turns to the next share after count
	// rounds (0: never).
	"frame": newFramer,
	// Acts as selective, and overflows the honest children in the first count layers (3).
	"flood": newFlooder,
	// Overflows the thinned layers with trees that reach the leaves.
	"flood-deep": newDeepFlooder,
	// Acts as flood-deep, and also sends such trees to its children in every layer.
	"flood-relays": newRelayFlooder,
	// count is a sum of covertMethod values (33). probability applies to dropFirst and spareSuspects, which needs the
	// simulator, and delay_ms to revealAtDeadline. With the real cipher
	// suite, a parent under withholdAtLeaves lacks its leaf's key, and treats cover like messages.
	behaviorCovert: newCovertDropper,
	// Keeps checkpoints from the peers that it marks with probability, anew every delay_ms (one round). count is a sum
	// of postponeMethod values (130).
	"postpone": newPostponer,
}

// Behavior is how one colluder deviates from the protocol.
//
// Packets, frames and their parts are shared with other peers, so a Behavior
// changes only copies. It passes on the packet kinds and frame parts that it does
// not know.
type Behavior interface {
	// AdmitPacket reports whether the core receives a packet.
	AdmitPacket(now clock.Local, from roster.Index, packet wire.Packet) bool
	// RewriteReceivedFrame returns the frame that the core receives, or nil for none.
	RewriteReceivedFrame(now clock.Local, link *Link, frame *wire.Frame) *wire.Frame
	// RewriteActions edits the core's actions in place, and adds its own.
	RewriteActions(now clock.Local, actions *node.Actions)
	// NextTick returns when RewriteActions must next be called, or clock.Never.
	NextTick() clock.Local
}

// Honest is the Behavior that changes nothing. Others embed it.
type Honest struct{}

// AdmitPacket implements Behavior.
func (Honest) AdmitPacket(clock.Local, roster.Index, wire.Packet) bool { return true }

// RewriteReceivedFrame implements Behavior.
func (Honest) RewriteReceivedFrame(_ clock.Local, _ *Link, frame *wire.Frame) *wire.Frame {
	return frame
}

// RewriteActions implements Behavior.
func (Honest) RewriteActions(clock.Local, *node.Actions) {}

// NextTick implements Behavior.
func (Honest) NextTick() clock.Local { return clock.Never }

// IsForwardedCell reports whether an outgoing packet is a cell of another member's
// tree, as opposed to the colluder's own cover or any other kind of packet.
func IsForwardedCell(outgoing wire.AddressedPacket) bool {
	return outgoing.Packet.Cell != nil && outgoing.Packet.Cell.Layer > 1
}
