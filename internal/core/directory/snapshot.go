package directory

import (
	"go.etcd.io/raft/v3/raftpb"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

const (
	// The log is compacted once it has compactionEntryCount entries or compactionSize bytes.
	compactionEntryCount = 256
	compactionSize       = 8 << 20
	// maxSnapshotSize exceeds the result of encodeState.
	maxSnapshotSize = maxOrphanCount*(message.MaxEncodedSize+16) + 2*chain.MaxCheckpointSize
)

// compaction is the next snapshot, or zero.
type compaction struct {
	raftIndex uint64
	state     *state
	certified *chain.Checkpoint
}

func (next *compaction) recordCertified(certified *chain.Checkpoint) {
	if next.state != nil && next.state.header.Height == certified.Height {
		next.certified = certified
	}
}

// planCompaction follows the entry that has ended a checkpoint.
func (g *group) planCompaction() {
	next := &g.compaction
	// The inbox can skip a checkpoint, whose signatures then never arrive.
	isObsolete := next.state == nil || next.certified == nil && next.state.header.Height < g.signing.matchedHeight
	if isObsolete && (g.appliedIndex-g.log.snapshotIndex >= compactionEntryCount || g.log.size >= compactionSize) {
		*next = compaction{raftIndex: g.appliedIndex, state: g.sequencer.state}
	}
}

// compactLog deletes entries once most relays, and this node's own inbox, have stored all that they list.
func (g *group) compactLog() error {
	next := g.compaction
	if next.certified == nil || next.certified.Height > g.Inbox.Chain.Head().ReplicatedHeight {
		return nil
	}
	stored := g.Inbox.Log.StoredProgress()
	if stored.Head == nil || stored.Head.Epoch != g.epoch.Number() || stored.Head.Height < next.certified.Height ||
		stored.Done.FindMissing(g.compactedEnd).First < next.certified.Listed.End {
		return nil
	}
	g.compaction, g.compactedEnd = compaction{}, next.certified.Listed.End
	return g.log.compactTo(next.raftIndex, encodeState(next.state, next.certified))
}

// snapshotDownload is the data of the snapshot that the leader offers, as far as it has arrived.
type snapshotDownload struct {
	offer         *raftpb.Message
	data          []byte
	nextRequestAt clock.Local
}

// snapshotCursor names a byte of a snapshot's data.
type snapshotCursor struct{ RaftIndex, Offset uint64 }

func (download *snapshotDownload) getCursor() snapshotCursor {
	return snapshotCursor{download.offer.GetIndex(), uint64(len(download.data))}
}

func (g *group) handleSnapshotOffer(sender int, offer *raftpb.Message) {
	if sender != g.election.leader || !g.hasAppliedAll() {
		return
	}
	if g.download == nil || g.download.offer.GetIndex() != offer.GetIndex() {
		g.download = &snapshotDownload{}
	}
	if g.download.offer = offer; g.now.Local >= g.download.nextRequestAt {
		g.requestSnapshotPart()
	}
}

func (g *group) requestSnapshotPart() {
	g.download.nextRequestAt = g.now.Local.Add(requestTimeout)
	g.sendTo(getSigner(g.download.offer.GetFrom()), g.encodeMessage(kindSnapshotRequest, g.download.getCursor()))
}

func (g *group) handleSnapshotRequest(sender int, encoded []byte) {
	var cursor snapshotCursor
	if decodeFixed(encoded, &cursor) && cursor.RaftIndex == g.log.snapshotIndex && cursor.Offset <= uint64(len(g.log.snapshotData)) {
		remaining := g.log.snapshotData[cursor.Offset:]
		g.sendTo(sender, g.encodeMessage(kindSnapshotPart, cursor, remaining[:min(len(remaining), maxBatchSize)]))
	}
}

// handleSnapshotPart takes a part of under maxBatchSize bytes for the last.
func (g *group) handleSnapshotPart(sender int, encoded []byte) {
	var cursor snapshotCursor
	reader, download := decoder{remaining: encoded}, g.download
	if reader.readFixed(&cursor); download == nil || sender != getSigner(download.offer.GetFrom()) || cursor != download.getCursor() {
		return
	}
	if download.data = append(download.data, reader.remaining...); len(reader.remaining) == maxBatchSize && len(download.data) < maxSnapshotSize {
		g.requestSnapshotPart()
		return
	}
	g.download = nil
	// An earlier state would let the leader have a height signed twice.
	restored, certified := parseState(g.network, g.epoch, download.data)
	if restored == nil || !g.hasAppliedAll() || certified.Height <= g.sequencer.state.header.Height {
		return
	}
	download.offer.Snapshot.Data = download.data
	if g.stepRaft(download.offer); g.log.snapshotIndex > g.appliedIndex {
		g.restoreSequencer(restored, certified)
	}
}

// restoreSequencer continues from the log's snapshot. certified is nil at the start of the epoch.
func (g *group) restoreSequencer(restored *state, certified *chain.Checkpoint) {
	g.sequencer = sequencer{network: g.network, epoch: g.epoch, index: g.index, state: restored}
	g.appliedIndex, g.committedIndex = g.log.snapshotIndex, g.log.snapshotIndex
	g.compaction, g.compactedEnd = compaction{}, restored.header.Listed.End
	g.transfer, g.isRebuilding = newIndexTransfer(&restored.header), false
	if certified != nil {
		g.signing.drafts = append(g.signing.drafts, &draft{Checkpoint: certified})
	} else if g.epoch.IndexSource == chain.IndexFromFloor {
		g.transfer, g.isRebuilding = nil, true
		g.index.stored = chain.Range{First: restored.header.IndexStart, End: restored.header.IndexStart}
	}
}
