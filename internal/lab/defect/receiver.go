package defect

import (
	"bytes"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// lateReceiverDelay exceeds the default warm-up, a burst and the delivery deadline together.
const lateReceiverDelay = time.Minute

// logWriter appends to the log behind the inbox, for each new body from a neighbor.
type logWriter struct {
	node.Core
	config node.Config
	// getEntries returns the messages to append before the core sees the body.
	getEntries func(config node.Config, body *message.Message) []*message.Message
}

func newLogWriter(getEntries func(config node.Config, body *message.Message) []*message.Message) Wrapper {
	return func(core node.Core, config node.Config) node.Core { return logWriter{core, config, getEntries} }
}

func (core logWriter) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	log := core.config.Log
	for _, body := range frame.ListBodies() {
		if body == nil {
			continue
		}
		if _, isLogged, err := log.Find(body.Fingerprint().Key(log.Salt())); isLogged || err != nil {
			continue
		}
		for _, entry := range core.getEntries(core.config, body) {
			log.AppendMessage(entry, core.GetStatus(now).Time.Network)
		}
	}
	core.Core.HandleFrame(now, link, frame)
}

// duplicateMessage delivers the first message of each channel twice.
func duplicateMessage(_ node.Config, body *message.Message) []*message.Message {
	if body.HasPredecessor() {
		return nil
	}
	return []*message.Message{body, body}
}

// corruptMessage delivers a copy of a first message with the last payload bit set.
func corruptMessage(config node.Config, body *message.Message) []*message.Message {
	encoded := bytes.Clone(body.Bytes())
	encoded[len(encoded)-1] |= 1
	// Setting a bit is idempotent, so copies that spread are not corrupted again.
	corrupted, err := message.ParseTrusted(config.Roster.NetworkID(), encoded)
	if err != nil || body.HasPredecessor() || corrupted.ID() == body.ID() {
		return nil
	}
	return []*message.Message{corrupted}
}

// deliverUnordered delivers a message without waiting for its predecessor.
func deliverUnordered(_ node.Config, body *message.Message) []*message.Message {
	return []*message.Message{body}
}

// reportBlockedChannel appends a needless gap for the channel of each successor.
func reportBlockedChannel(config node.Config, body *message.Message) []*message.Message {
	if now := body.Hour().Start(); body.HasPredecessor() {
		config.Log.AppendGap(inbox.Gap{Tag: body.Tag(), From: now.Add(-time.Hour), Until: now}, now)
	}
	return nil
}

// reportTimeGap appends a gap although the floor has not moved.
func reportTimeGap(config node.Config, body *message.Message) []*message.Message {
	config.Log.AppendGap(inbox.Gap{Until: body.Hour().Start()}, body.Hour().Start())
	return nil
}

// lateReceiver ignores its neighbors for lateReceiverDelay after the first frame.
type lateReceiver struct {
	node.Core
	resumeAt clock.Local
}

func (core *lateReceiver) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	if core.resumeAt == 0 {
		core.resumeAt = now.Add(lateReceiverDelay)
	}
	if now >= core.resumeAt {
		core.Core.HandleFrame(now, link, frame)
	}
}

// historySkipper ignores the checkpoints of what it missed while it was away.
type historySkipper struct{ node.Core }

func (core historySkipper) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	copied := *frame
	if copied.Lists != nil {
		copied.Lists = &wire.CheckpointReply{}
	}
	if heads := copied.Heads; heads != nil {
		copied.Heads = &wire.CheckpointReply{Checkpoints: heads.Checkpoints[max(len(heads.Checkpoints)-1, 0):]}
	}
	core.Core.HandleFrame(now, link, &copied)
}
