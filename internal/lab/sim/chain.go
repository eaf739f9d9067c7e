package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/directory"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
)

// The bounds of invariant 11.
const (
	maxPooledCount = 1 << 18
	// A directory's database may have maxDatabaseSize bytes, and indexRecordSize more for each position.
	maxDatabaseSize = 256 << 20
	indexRecordSize = 48
)

// observedCheckpoint is a checkpoint that a directory has, and that the checker gets at the end of the window.
type observedCheckpoint struct {
	*chain.Checkpoint
	at time.Duration
}

// directoryLog shows the checker each checkpoint with listings as soon as a directory has it.
type directoryLog struct {
	*memorylog.Log
	peer *peer
}

func (log directoryLog) PutCheckpoint(checkpoint *chain.Checkpoint) {
	log.peer.observeCheckpoints(checkpoint)
	log.Log.PutCheckpoint(checkpoint)
}

// observeCheckpoints ignores all peers but the directories, where every checkpoint originates.
func (peer *peer) observeCheckpoints(checkpoints ...*chain.Checkpoint) {
	for _, checkpoint := range checkpoints {
		if peer.isDirectory && checkpoint != nil {
			peer.observedCheckpoints = append(peer.observedCheckpoints, observedCheckpoint{checkpoint, peer.now})
		}
	}
}

// headID identifies a node's head within one branch.
type headID struct {
	epoch  chain.EpochID
	height chain.Height
}

// observeHeadInCut follows each event, and tells the checker when a sender in a minority gets a new head.
func (peer *peer) observeHeadInCut() {
	client := &peer.application
	if len(client.open) == 0 || !peer.simulation.paths.isCutOff(peer.index, peer.now) {
		client.headInCut = nil
		return
	}
	head, previous := peer.getStatus().Chain.Head, client.headInCut
	if client.headInCut = (&headID{head.Epoch, head.Height}); previous != nil && (head.Epoch > previous.epoch || head.Height > previous.height) {
		peer.recorder.RecordHeadInCut(peer.now)
	}
}

func (peer *peer) observeSentFrame(frame *wire.Frame) {
	if frame.Heads != nil {
		peer.observeCheckpoints(frame.Heads.Checkpoints...)
	}
}

// recordCheckpoints passes the directories' valid checkpoints to the checker. It is called between two windows.
func (simulation *simulation) recordCheckpoints() {
	var observations []observedCheckpoint
	for _, index := range simulation.directories {
		directory := &simulation.peers[index]
		observations, directory.observedCheckpoints = append(observations, directory.observedCheckpoints...), directory.observedCheckpoints[:0]
	}
	slices.SortStableFunc(observations, func(a, b observedCheckpoint) int { return cmp.Compare(a.at, b.at) })
	for _, observed := range observations {
		epochs, number := simulation.operator.epochs, int(observed.Epoch)
		if number >= 1 && number <= len(epochs) && epochs[number-1].VerifyCheckpoint(simulation.roster.NetworkID(), observed.Checkpoint) == nil {
			simulation.checker.RecordCheckpoint(observed.at, observed.Checkpoint, simulation.hasSynced)
			simulation.operator.recordCheckpoint(observed.Checkpoint)
		}
	}
}

// hasSynced reports whether a directory's log or database durably has the message of a submission.
func (simulation *simulation) hasSynced(member roster.Index, listing *chain.Listing, number int) bool {
	holder := &simulation.peers[member]
	defer holder.setReadErrorProbability(holder.disk.readErrorProbability)
	holder.setReadErrorProbability(0)
	log := holder.disk.log
	if position, isLogged, _ := log.Find(listing.Fingerprint().Key(log.Salt())); isLogged && position < log.SyncedEnd() {
		return true
	}
	payload := simulation.plan.BuildPayload(number)
	return slices.ContainsFunc(holder.disk.directory.ListValues(), func(value directory.Change) bool { return bytes.Contains(value.Value, payload) })
}

// recordFinalState passes an honest peer's stored progress to the checker.
func (peer *peer) recordFinalState(end time.Duration) {
	if peer.disk.log == nil || peer.disk.isErased {
		return
	}
	progress := peer.disk.log.StoredProgress()
	peer.observeCheckpoints(progress.Head)
	peer.recorder.RecordProgress(end, progress.Epoch.ID(), progress.Done, progress.Gaps)
	peer.recordTableSizes()
}

// sampleTableSizes checks invariant 11 at the honest peers. It is called between two windows.
func (simulation *simulation) sampleTableSizes() {
	for index := range simulation.peers {
		if sampled := &simulation.peers[index]; !simulation.plan.Peers[index].IsAdversary && sampled.isRunning() {
			sampled.recordTableSizes()
		}
	}
}

func (peer *peer) recordTableSizes() {
	checker := peer.simulation.checker
	checker.RecordTableSize(peer.index, "early keys", len(peer.disk.log.StoredProgress().EarlyKeys), inbox.MaxEarlyKeyCount)
	if peer.core == nil {
		return
	}
	status, size := peer.getStatus().Chain, indexRecordSize*peer.disk.directory.CountRecords()
	for _, value := range peer.disk.directory.ListValues() {
		size += len(value.Key) + len(value.Value)
	}
	checker.RecordTableSize(peer.index, "pooled messages", status.PooledCount, maxPooledCount)
	checker.RecordTableSize(peer.index, "bytes in its directory's database", size, maxDatabaseSize+indexRecordSize*int(status.Head.Listed.End))
}
