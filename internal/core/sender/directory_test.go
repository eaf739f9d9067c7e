package sender_test

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

var directoryKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// directory is the state of a single directory that signs what a test tells it to.
type directory struct {
	operator keys.OperatorPrivate
	epoch    *chain.Epoch
	// header is that of the last checkpoint, with a test's changes for the next.
	header      chain.Header
	rejections  []chain.Rejection
	checkpoints []*chain.Checkpoint
	positions   map[message.ID]chain.Position
	// isRunning: runUntilSent keeps the head fresh.
	isRunning bool
	// pool has the messages that have returned to the node.
	pool []*message.Message
}

// resetNetwork starts again with an empty chain, log and outbox.
func (f *fixture) resetNetwork() {
	f.directory = directory{operator: f.directory.operator}
	f.signEpoch(chain.Header{})
	f.restore(outbox.Snapshot{})
}

// signEpoch voids the checkpoints after base.
func (f *fixture) signEpoch(base chain.Header) { f.signEpochWithIndex(base, chain.IndexInherited) }

func (f *fixture) signEpochWithIndex(base chain.Header, source chain.IndexSource) {
	d := &f.directory
	epoch, err := chain.SignEpoch(d.operator, 0, d.epoch, base, source, []chain.Directory{{Key: chain.DirectoryKey(directoryKey[ed25519.SeedSize:])}})
	if err != nil {
		f.t.Fatal(err)
	}
	d.epoch, d.header, d.checkpoints, d.positions = epoch, base, nil, map[message.ID]chain.Position{}
}

// signCheckpoint lists those of the messages that are new. The node does not receive the result.
func (f *fixture) signCheckpoint(listed ...*message.Message) *chain.Checkpoint {
	d := &f.directory
	var listings []chain.Listing
	for _, added := range listed {
		if _, exists := d.positions[added.ID()]; exists {
			continue
		}
		listing, position := chain.Listing{ID: added.ID(), Hour: added.Hour(), Form: added.Form()}, d.header.Listed.End+chain.Position(len(listings))
		if added.HasPredecessor() {
			listing.PredecessorDistance = position - d.positions[added.PredecessorID()]
		}
		listings, d.positions[added.ID()] = append(listings, listing), position
	}
	header := d.header
	header.HistoryHash = header.ExtendHistoryHash()
	if len(d.checkpoints) > 0 {
		header.Previous = d.checkpoints[len(d.checkpoints)-1].Hash()
	}
	header.Epoch, header.Height, header.ReplicatedHeight = d.epoch.ID(), header.Height+1, header.Height
	header.Time, header.Listed.First = max(header.Time, f.getTime().Network), header.Listed.End
	checkpoint := chain.NewCheckpoint(header, listings, d.rejections)
	checkpoint = checkpoint.WithSignatures([]chain.Signature{checkpoint.Sign(f.Roster.NetworkID(), 0, directoryKey)})
	d.header, d.rejections, d.checkpoints = checkpoint.Header, nil, append(d.checkpoints, checkpoint)
	return checkpoint
}

func (f *fixture) fetchCheckpoints(checkpoints ...*chain.Checkpoint) {
	f.t.Helper()
	for _, checkpoint := range checkpoints {
		if err := f.Inbox.HandleCheckpoint(f.getTime(), checkpoint); err != nil {
			f.t.Fatal(err)
		}
	}
}

func (f *fixture) publishCheckpoint(listed ...*message.Message) {
	f.fetchCheckpoints(f.signCheckpoint(listed...))
}

// signReplication returns a checkpoint that calls all listings replicated.
func (f *fixture) signReplication() *chain.Checkpoint {
	f.directory.header.ReplicatedEnd = f.directory.header.Listed.End
	return f.signCheckpoint()
}

// confirmSpread lists and replicates all messages that have returned.
func (f *fixture) confirmSpread() {
	slices.SortStableFunc(f.directory.pool, func(a, b *message.Message) int { return cmp.Compare(a.Sequence(), b.Sequence()) })
	f.publishCheckpoint(f.directory.pool...)
	f.fetchCheckpoints(f.signReplication())
}

func (f *fixture) rejectMessage(rejected *message.Message, reason chain.Reason) {
	f.directory.rejections = []chain.Rejection{{ID: rejected.ID(), Hour: rejected.Hour(), Reason: reason}}
	f.publishCheckpoint()
}

// runWithCheckpoints runs for roundCount rounds, in which the head stays fresh.
func (f *fixture) runWithCheckpoints(roundCount int) {
	for end := f.round + roundCount; f.round < end; f.runUntil(f.round + 1) {
		if !f.Inbox.Chain.IsFresh(f.getTime().Local.Add(2 * time.Second)) {
			f.publishCheckpoint()
		}
	}
}

// skipHistory moves the floor past a checkpoint that the node lacks.
func (f *fixture) skipHistory() {
	missed := f.signCheckpoint(f.signForeignMessage())
	f.directory.header.Floor, f.directory.header.FloorTime = missed.Listed.End, missed.Time
	f.fetchCheckpoints(f.signReplication())
}

// rebuildIndex starts an epoch whose index lacks a checkpoint that the node lacks too.
func (f *fixture) rebuildIndex() {
	f.skipHistory()
	base := f.directory.header
	base.IndexStart = base.Floor
	f.signEpoch(base)
	f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
	f.publishCheckpoint()
}
