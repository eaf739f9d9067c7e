package adversary

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/directory"
	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
)

const (
	// twinStartDelay lets the leader's disk sync each entry that precedes the recorded messages.
	twinStartDelay = time.Second
	// twinLifetime after the fork bounds the twin's checkpoints, none of which it sees certified.
	twinLifetime = 10 * time.Second
)

// forker is a leader that sends two logs under the same raft indexes, and signs both. The first half of the directories,
// its victims, get zeros in place of the messages. A twin with its key follows that log too, and signs for them.
type forker struct {
	Honest
	directory *Colluder
	twin      *directory.Directory
	storage   *memorylog.DirectoryStorage
	// recorded are the raft messages to the first victim that the twin has yet to receive.
	recorded            [][]byte
	signatures          []wire.AddressedFrame
	leadingAt, forkedAt clock.Local
}

func (behavior *forker) listVictims() []roster.Index {
	directories := behavior.directory.Adversary.Directories
	return directories[:len(directories)/2]
}

func (behavior *forker) RewriteActions(now clock.Local, actions *node.Actions) {
	if behavior.leadingAt == 0 && behavior.directory.GetStatus(now).Directory.IsLeader {
		behavior.leadingAt = now
	}
	victims := behavior.listVictims()
	if behavior.leadingAt == 0 || behavior.forkedAt != 0 && now.Sub(behavior.forkedAt) > twinLifetime {
		return
	}
	behavior.directory.RewriteSentFrames(actions, func(link *Link, frame *wire.Frame) {
		switch {
		case !slices.Contains(victims, link.Peer):
		case hasDirectoryMessage(frame, kindSignature) && behavior.forkedAt != 0:
			frame.DirectoryMessage = nil
		case hasDirectoryMessage(frame, kindRaft):
			frame.DirectoryMessage = bytes.Clone(frame.DirectoryMessage)
			if behavior.twin != nil && eraseBodies(frame.DirectoryMessage) && behavior.forkedAt == 0 {
				behavior.forkedAt = now
			}
			if link.Peer == victims[0] {
				behavior.recorded = append(behavior.recorded, frame.DirectoryMessage)
			}
		}
	})
	if now.Sub(behavior.leadingAt) >= twinStartDelay {
		behavior.runTwin(clock.Instant{Local: now})
		actions.Frames, behavior.signatures = append(actions.Frames, behavior.signatures...), nil
	}
}

// eraseBodies reports whether a raft message had an entry with messages.
func eraseBodies(encoded []byte) (hasErased bool) {
	const headerSize, termSize, lengthSize, entryBodies = 48, 8, 4, 1
	for entries := encoded[headerSize:]; len(entries) > 0; {
		data := entries[termSize+lengthSize:][:binary.BigEndian.Uint32(entries[termSize:])]
		if entries = entries[termSize+lengthSize+len(data):]; len(data) > 0 && data[0] == entryBodies {
			clear(data)
			hasErased = true
		}
	}
	return hasErased
}

func (behavior *forker) runTwin(now clock.Instant) {
	if behavior.twin == nil && !behavior.startTwin(now) {
		return
	}
	behavior.twin.Tick(now, false)
	for _, payload := range behavior.recorded {
		behavior.twin.HandleMessage(now, behavior.listVictims()[0], payload) // A raft message does not name its sender.
	}
	behavior.recorded = nil
	behavior.storage.Sync()
}

// startTwin returns false if the directory's database cannot be read.
func (behavior *forker) startTwin(now clock.Instant) bool {
	config := behavior.directory.Node
	var err error
	if behavior.storage, err = memorylog.CopyDirectoryStorage(config.DirectoryStorage); err != nil {
		return false
	}
	twinInbox := inbox.New(inbox.Config{Roster: config.Roster, Self: config.Self, Log: memorylog.New(0), Counters: &counter.Set{}})
	behavior.twin = directory.New(directory.Config{
		Inbox:   directory.ViewInbox(twinInbox),
		Storage: behavior.storage, Random: behavior.directory.Random, Output: &wire.Output{}, IsTokenBound: config.TokenScheme.IsBound,
		GetFloodReport: func() wire.FloodReport { return 0 }, SetPeers: func([]roster.Index) {}, Send: behavior.sendFromTwin,
	})
	twinInbox.HandleEpoch(now, behavior.directory.GetStatus(now.Local).Chain.Epoch)
	return true
}

func (behavior *forker) sendFromTwin(peer roster.Index, payload []byte) bool {
	for _, link := range behavior.directory.links {
		if link.Peer == peer && payload[0] == kindSignature && behavior.forkedAt != 0 && slices.Contains(behavior.listVictims(), peer) {
			behavior.signatures = append(behavior.signatures, wire.AddressedFrame{Link: link.ID, Frame: &wire.Frame{DirectoryMessage: payload}})
		}
	}
	return true
}
