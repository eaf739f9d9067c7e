package adversary

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"treecast/internal/core/follower"
	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// directoryBehaviors maps each value of adversary.directory_behavior to its constructor.
var directoryBehaviors = map[string]func(directory *Colluder) Behavior{
	"censor": func(directory *Colluder) Behavior { return censor{directory: directory} },
	"fork":   func(directory *Colluder) Behavior { return &forker{directory: directory} },
	"lie":    func(directory *Colluder) Behavior { return &pollForger{directory: directory} },
	"clock": func(directory *Colluder) Behavior {
		return &pollForger{directory: directory, clockError: 365 * 24 * time.Hour}
	},
	"delay": newSignatureDelayer,
}

// The first byte of a wire.Frame.DirectoryMessage, as in docs/wire-format.md.
const (
	kindRaft      = 1
	kindProposal  = 3
	kindSignature = 5
)

func hasDirectoryMessage(frame *wire.Frame, kind byte) bool {
	return len(frame.DirectoryMessage) > 0 && frame.DirectoryMessage[0] == kind
}

// usurper deposes each leader until the directory has been elected itself. It ends the directory's
// behavior with the first epoch, for whose successor the operator cleans the host.
type usurper struct {
	Behavior
	directory *Colluder
	hasLed    bool
}

func (behavior *usurper) RewriteActions(now clock.Local, actions *node.Actions) {
	behavior.Behavior.RewriteActions(now, actions)
	if behavior.hasLed = behavior.hasLed || behavior.directory.GetStatus(now).Directory.IsLeader; !behavior.hasLed {
		behavior.directory.RewriteSentFrames(actions, raiseTerm)
	}
	if behavior.directory.Node.Log.StoredProgress().Epoch.ID() > 1 {
		behavior.directory.behavior = Honest{}
	}
}

// raiseTerm answers a heartbeat with a later term, at which the leader steps down.
func raiseTerm(_ *Link, frame *wire.Frame) {
	const typeOffset, termOffset = 5, 6
	if hasDirectoryMessage(frame, kindRaft) && raftpb.MessageType(frame.DirectoryMessage[typeOffset]) == raftpb.MsgHeartbeatResp {
		frame.DirectoryMessage = bytes.Clone(frame.DirectoryMessage)
		term := frame.DirectoryMessage[termOffset:]
		binary.BigEndian.PutUint64(term, binary.BigEndian.Uint64(term)+1)
	}
}

// censor signs checkpoints and sends heartbeats, but as the leader it lists no message.
type censor struct {
	Honest
	directory *Colluder
}

func (behavior censor) AdmitPacket(_ clock.Local, _ roster.Index, packet wire.Packet) bool {
	return !behavior.directory.isLeafCell(packet)
}

func (behavior censor) RewriteReceivedFrame(_ clock.Local, _ *Link, frame *wire.Frame) *wire.Frame {
	if frame = new(*frame); hasDirectoryMessage(frame, kindProposal) {
		frame.DirectoryMessage = nil
	}
	frame.Offers = slices.Repeat([]wire.Offer{{Hour: ^message.Hour(0)}}, len(frame.Offers)) // No pool takes that hour.
	frame.Pushes = nil
	return frame
}

// pollForger answers the directory's probes in the relays' names, so it reports every height as
// replicated, wherever it is. Its network time is clockError ahead.
type pollForger struct {
	// epoch is that of the node's own latest reply.
	epoch chain.EpochDigest
	Honest
	directory  *Colluder
	clockError time.Duration
	// clockOffset is network time minus local time. The forging starts once it is known.
	clockOffset time.Duration
	isForging   bool
}

func (behavior *pollForger) AdmitPacket(now clock.Local, _ roster.Index, packet wire.Packet) bool {
	if packet.ProbeReply != nil && !behavior.isForging {
		status := behavior.directory.GetStatus(now)
		behavior.isForging, behavior.clockOffset = status.Chain.IsFresh, status.Time.Network.Sub(clock.Network(now))
	}
	return packet.ProbeReply == nil || !behavior.isForging
}

func (behavior *pollForger) RewriteActions(now clock.Local, actions *node.Actions) {
	if !behavior.isForging {
		return
	}
	reported := now.Add(behavior.clockOffset + behavior.clockError)
	actions.Packets = slices.Clone(actions.Packets) // The core reuses the slice.
	for _, outgoing := range actions.Packets {
		if reply := outgoing.Packet.ProbeReply; reply != nil {
			behavior.epoch = reply.Epoch
		}
		if probe := outgoing.Packet.Probe; probe != nil {
			behavior.directory.Core.HandlePacket(now, outgoing.To, wire.Packet{ProbeReply: &wire.ProbeReply{
				Nonce: probe.Nonce, Time: clock.Instant{Local: reported, Network: clock.Network(reported)}, Epoch: behavior.epoch, SyncedHeight: chain.MaxPosition,
			}})
		}
	}
}

// signatureDelayer releases each signature after adversary.delay_ms, by default just before the checkpoint takes
// effect, and serves no checkpoint. That matters while the other running directories are one short of a quorum.
type signatureDelayer struct {
	Honest
	directory  *Colluder
	signatures delayQueue[wire.AddressedFrame]
}

func newSignatureDelayer(directory *Colluder) Behavior {
	behavior := &signatureDelayer{directory: directory}
	behavior.signatures.delay = cmp.Or(directory.Adversary.Settings.Delay.Duration(), follower.EffectDelay-defaultRevealLead)
	return behavior
}

func (behavior *signatureDelayer) RewriteActions(now clock.Local, actions *node.Actions) {
	behavior.directory.RewriteSentFrames(actions, func(link *Link, frame *wire.Frame) {
		if hasDirectoryMessage(frame, kindSignature) {
			behavior.signatures.push(now, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{DirectoryMessage: frame.DirectoryMessage}})
			frame.DirectoryMessage = nil
		}
		if frame.Heads != nil {
			frame.Heads = &wire.CheckpointReply{}
		}
	})
	actions.Frames = behavior.signatures.appendDue(now, actions.Frames)
}

func (behavior *signatureDelayer) NextTick() clock.Local { return behavior.signatures.getNextDue() }
