package defect

import (
	"crypto/ed25519"
	"slices"
	"sync"

	"treecast/internal/core/directory"
	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
)

// newConfigEditor replaces a node that has had no event, and so is due at once, by one with another configuration.
func newConfigEditor(edit func(config *node.Config)) Wrapper {
	return func(core node.Core, config node.Config) node.Core {
		edit(&config)
		return node.New(config, core.NextTick())
	}
}

// keepDatabaseInMemory lets a directory sign what is not on its disk.
func keepDatabaseInMemory(config *node.Config) {
	config.DirectoryStorage = volatileStorage{memorylog.NewDirectoryStorage(config.DirectoryStorage.GetKey())}
}

type volatileStorage struct{ *memorylog.DirectoryStorage }

func (storage volatileStorage) Write(batch []directory.Change) {
	storage.DirectoryStorage.Write(batch)
	storage.Sync()
}

func (storage volatileStorage) WriteIndex(write directory.IndexWrite) {
	storage.DirectoryStorage.WriteIndex(write)
	storage.Sync()
}

// growDatabase stores 1 GiB that the directory never deletes.
func growDatabase(core node.Core, config node.Config) node.Core {
	value := make([]byte, 4<<20)
	for number := range 256 {
		config.DirectoryStorage.Write([]directory.Change{{Key: []byte{'z', byte(number)}, Value: value}})
	}
	return core
}

// pollSkipper takes every relay that answers a probe for a holder of all messages.
type pollSkipper struct{ node.Core }

func (core pollSkipper) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	if packet.ProbeReply != nil {
		packet.ProbeReply = new(*packet.ProbeReply)
		packet.ProbeReply.SyncedHeight = chain.MaxPosition
	}
	core.Core.HandlePacket(now, from, packet)
}

// checkpointForger is a directory that has the keys of all, and serves other checkpoints than those of its chain.
type checkpointForger struct {
	node.Core
	config node.Config
	// keys maps each directory's roster.Index to its ed25519.PrivateKey.
	keys *sync.Map
	edit func(header *chain.Header)
}

func newCheckpointForger(edit func(header *chain.Header)) func() Wrapper {
	return func() Wrapper {
		keys := &sync.Map{}
		return func(core node.Core, config node.Config) node.Core {
			keys.Store(config.Self, config.DirectoryStorage.GetKey())
			return checkpointForger{core, config, keys, edit}
		}
	}
}

func changeTime(header *chain.Header) { header.Time++ }

// repeatListings lists the same messages again in the next height.
func repeatListings(header *chain.Header) {
	header.Previous, header.Height, header.Listed.First = header.ComputeHash(), header.Height+1, header.Listed.End
}

func (core checkpointForger) TakeActions() node.Actions {
	actions, epoch := core.Core.TakeActions(), core.config.Log.StoredProgress().Epoch
	for index, outgoing := range actions.Frames {
		heads := outgoing.Frame.Heads
		if epoch == nil || heads == nil || len(heads.Checkpoints) == 0 || len(heads.Checkpoints[0].Listings) == 0 {
			continue
		}
		header := heads.Checkpoints[0].Header
		core.edit(&header)
		forged, term := chain.NewCheckpoint(header, heads.Checkpoints[0].Listings, nil), epoch.GetTerm()
		var signatures []chain.Signature
		for signer, other := range term.Directories[:term.GetQuorum()] {
			key, _ := core.keys.Load(other.Member)
			signatures = append(signatures, forged.Sign(core.config.Roster.NetworkID(), signer, key.(ed25519.PrivateKey)))
		}
		actions.Frames[index].Frame = new(*outgoing.Frame)
		actions.Frames[index].Frame.Heads = &wire.CheckpointReply{Checkpoints: []*chain.Checkpoint{forged.WithSignatures(signatures)}}
	}
	return actions
}

// lossyLog discards about every fourth message that the inbox appends.
type lossyLog struct{ inbox.Log }

func (log lossyLog) AppendMessage(appended *message.Message, appendTime clock.Network) {
	if appended.ID()[0]%4 > 0 {
		log.Log.AppendMessage(appended, appendTime)
	}
}

// phantomLog restores a pooled message that no node has, and that therefore gets no verdict.
type phantomLog struct{ inbox.Log }

func (log phantomLog) StoredProgress() *inbox.Progress {
	progress := *log.Log.StoredProgress()
	phantom := inbox.EarlyKey{Fingerprint: message.NewFingerprint(^message.Hour(0), message.ID{1}), IsPooled: true}
	progress.EarlyKeys = append(slices.Clip(progress.EarlyKeys), phantom)
	return &progress
}

// hastyAcceptor accepts a broadcast when the checkpoint that replicates it arrives, which is a different moment at each node.
type hastyAcceptor struct {
	node.Core
	pending       []outbox.Receipt
	positions     map[message.ID]chain.Position
	replicatedEnd chain.Position
}

func (core *hastyAcceptor) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	for index := 0; frame.Heads != nil && index < len(frame.Heads.Checkpoints); index++ {
		checkpoint := frame.Heads.Checkpoints[index]
		for offset, listing := range checkpoint.Listings {
			core.positions[listing.ID] = checkpoint.Listed.First + chain.Position(offset)
		}
		core.replicatedEnd = max(core.replicatedEnd, checkpoint.ReplicatedEnd)
	}
	core.Core.HandleFrame(now, link, frame)
}

func (core *hastyAcceptor) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	core.pending = slices.DeleteFunc(append(core.pending, actions.Receipts...), func(receipt outbox.Receipt) bool {
		position, isListed := core.positions[receipt.ID]
		if receipt.State == outbox.StatePending && isListed && position < core.replicatedEnd {
			receipt.State = outbox.StateAccepted
			actions.Receipts = append(actions.Receipts, receipt)
		}
		return receipt.State != outbox.StatePending
	})
	return actions
}

// barlessLog forgets the bar of its gaps at a restart.
type barlessLog struct{ inbox.Log }

func (log barlessLog) StoredProgress() *inbox.Progress {
	progress := *log.Log.StoredProgress()
	progress.BarHour = 0
	return &progress
}
