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
var behaviors = map[string]func(colluder *Colluder) Behavior{
	scenario.BehaviorRelay: func(*Colluder) Behavior { return Honest{} },
	scenario.BehaviorDrop:  newDropper,
	"silent":               func(*Colluder) Behavior { return silent{} },
	"delay":                newDelayer,
	"tag":                  newTagger,
	"replay":               newReplayer,
	"stall":                newStaller,
	"download":             newDownloader,
	scenario.BehaviorLie:   newLiar,
	"forge":                newForger,
	"inject":               newInjection(injectOneShots),
	"inject-orphans":       newInjection(injectOrphans),
	"inject-tokens":        newInjection(injectTokens),
	"inject-trees":         newInjection(injectTrees),
	"selective":            func(colluder *Colluder) Behavior { return newSelector(colluder) },
	"raise":                func(colluder *Colluder) Behavior { return raiser{newSelector(colluder)} },
	"mark":                 func(*Colluder) Behavior { return marker{} },
	"reveal":               newRevealer,
	"evade":                func(colluder *Colluder) Behavior { return newEvader(colluder) },
	"alternate":            newAlternator,
	"drop-ends": func(colluder *Colluder) Behavior {
		return layerDropper{colluder: colluder, layers: []int{1, colluder.Node.Roster.Parameters.Fanout.LayerCount()}}
	},
	"drop-first":           func(colluder *Colluder) Behavior { return newFirstHopDropper(colluder) },
	scenario.BehaviorSplit: newSplitter,
	"frame":                newFramer,
	"flood":                newFlooder,
	"flood-deep":           newDeepFlooder,
	behaviorCovert:         newCovertDropper,
	"postpone":             newPostponer,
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
