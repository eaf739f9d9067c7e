package directory

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
)

const (
	// minCompactionSize is the least size of the entries between two snapshots.
	minCompactionSize = 128 << 10
	// From urgentSaveSize of the log on, which is also in memory, compaction does not await the inbox's periodic save.
	urgentSaveSize     = 1 << 20
	urgentSaveInterval = time.Second
	// maxSnapshotSize exceeds the result of encodeState.
	maxSnapshotSize = maxOrphanCount*(message.MaxEncodedSize+16) + 2*chain.MaxCheckpointSize
)

// snapshotCandidate is a state that can replace the entries up to raftIndex.
type snapshotCandidate struct {
	raftIndex uint64
	state     *state
	// certified is nil until the inbox has the state's checkpoint, which it may also skip.
	certified *chain.Checkpoint
}

// compaction is the state of shortening the raft log.
type compaction struct {
	// candidates are in ascending order.
	candidates []snapshotCandidate
	// appliedSize is the size of the entries since the last candidate.
	appliedSize int
	// snapshotSpan is the index's span in the log's snapshot.
	snapshotSpan chain.Range
	nextSaveAt   clock.Local
}

func (c *compaction) recordCertified(certified *chain.Checkpoint) {
	for index, candidate := range c.candidates {
		if candidate.state.header.Height == certified.Height {
			c.candidates[index].certified = certified
		}
	}
}

// planCompaction follows the entry that has ended a checkpoint.
func (g *group) planCompaction() {
	c, previousCount := &g.compaction, len(g.compaction.candidates)
	c.candidates = slices.DeleteFunc(c.candidates, func(skipped snapshotCandidate) bool {
		return skipped.certified == nil && skipped.state.header.Height < g.signing.matchedHeight
	})
	if len(c.candidates) < previousCount || c.appliedSize >= max(minCompactionSize, g.log.size/16) {
		c.candidates, c.appliedSize = append(c.candidates, snapshotCandidate{raftIndex: g.appliedIndex, state: g.sequencer.state}), 0
	}
}

// compactLog deletes entries once most relays, and this node's own inbox, have stored all that they list.
func (g *group) compactLog() error {
	c := &g.compaction
	if len(c.candidates) == 0 {
		return nil
	}
	replicatedHeight, stored := g.Inbox.Chain.Head().ReplicatedHeight, g.Inbox.Log.StoredProgress()
	if g.log.size >= urgentSaveSize && c.candidates[0].state.header.Height <= replicatedHeight && g.now.Local >= c.nextSaveAt {
		c.nextSaveAt = g.now.Local.Add(urgentSaveInterval)
		g.Inbox.StoreProgress()
	}
	if stored.Head == nil || stored.Head.Epoch != g.epoch.ID() {
		return nil
	}
	maxHeight, maxEnd := min(replicatedHeight, stored.Head.Height), stored.Done.FindMissing(c.snapshotSpan.End).First
	for index, candidate := range slices.Backward(c.candidates) {
		if certified := candidate.certified; certified != nil && certified.Height <= maxHeight && certified.Listed.End <= maxEnd {
			if certified.IndexStart > c.snapshotSpan.First {
				// The deletion lags by one expiry, because a transfer or a new epoch can start from a slightly earlier checkpoint.
				g.index.deleteBefore(c.snapshotSpan.First)
			}
			c.candidates, c.snapshotSpan = slices.Delete(c.candidates, 0, index+1), certified.GetIndexSpan()
			return g.log.compactTo(candidate.raftIndex, encodeState(candidate.state, certified))
		}
	}
	return nil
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

// mayTakeSnapshot also holds during a transfer, because the peers may have deleted the index that the committed entries need.
func (g *group) mayTakeSnapshot() bool {
	return g.hasAppliedAll() || g.transfer != nil && g.transfer.isCompared
}

func (g *group) handleSnapshotOffer(sender int, offer *raftpb.Message) {
	if sender != g.election.leader || !g.mayTakeSnapshot() {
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
	if codec.Decode(encoded, &cursor) && cursor.RaftIndex == g.log.snapshotIndex && cursor.Offset <= uint64(len(g.log.snapshotData)) {
		g.compaction.nextSaveAt = g.now.Local.Add(urgentSaveInterval) // A new snapshot would restart the download.
		remaining := g.log.snapshotData[cursor.Offset:]
		g.sendTo(sender, g.encodeMessage(kindSnapshotPart, cursor, remaining[:min(len(remaining), maxBatchSize)]))
	}
}

// handleSnapshotPart takes a part of under maxBatchSize bytes for the last.
func (g *group) handleSnapshotPart(sender int, encoded []byte) {
	var cursor snapshotCursor
	reader, download := codec.NewReader(encoded, &cursor), g.download
	if download == nil || sender != getSigner(download.offer.GetFrom()) || cursor != download.getCursor() {
		return
	}
	if download.data = append(download.data, reader.Remaining...); len(reader.Remaining) == maxBatchSize && len(download.data) < maxSnapshotSize {
		g.requestSnapshotPart()
		return
	}
	g.download = nil
	// An earlier state would let the leader have a height signed twice. Each committed entry may have ended a checkpoint.
	maxSignedHeight := g.sequencer.state.header.Height + chain.Height(g.node.BasicStatus().GetCommit()-g.appliedIndex)
	restored, certified := parseState(g.network, g.epoch, download.data)
	if restored == nil || !g.mayTakeSnapshot() || certified.Height <= maxSignedHeight {
		return
	}
	download.offer.Snapshot.Data = download.data
	if g.stepRaft(download.offer); g.log.snapshotIndex > g.appliedIndex {
		g.restoreSequencer(restored, certified)
	}
}

// restoreSequencer continues from the log's snapshot. certified is nil at the start of the epoch.
func (g *group) restoreSequencer(restored *state, certified *chain.Checkpoint) {
	g.sequencer = sequencer{
		network: g.network, operator: g.Inbox.Roster.Operator(), isTokenBound: g.IsTokenBound,
		epoch: g.epoch, index: g.index, limits: &g.limits, state: restored, registry: restored.header.Registry,
	}
	g.hasLostEntries = g.hasLostEntries || g.appliedIndex < g.lostEntry.index && g.lostEntry.index <= g.log.snapshotIndex
	g.appliedIndex, g.committedIndex = g.log.snapshotIndex, g.log.snapshotIndex
	g.compaction = compaction{snapshotSpan: restored.header.GetIndexSpan()}
	g.transfer, g.isRebuilding = g.index.newTransfer(&restored.header), false
	if certified != nil {
		g.signing.drafts = append(g.signing.drafts, &draft{Checkpoint: certified})
	} else if g.epoch.IndexSource == chain.IndexFromFloor {
		g.transfer, g.isRebuilding = nil, true
	}
}
