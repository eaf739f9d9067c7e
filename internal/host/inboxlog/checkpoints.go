package inboxlog

import (
	"slices"
	"sync"

	"treecast/internal/format/chain"
)

// maxUnwrittenCheckpointSize bounds memory while the disk fails. It holds over 6 minutes of 200 messages a second.
const maxUnwrittenCheckpointSize = 8 << 20

// maxNoteCandidateCount covers the checkpoints that await their replication.
const maxNoteCandidateCount = 32

// checkpointStore is the state of the log's follower.Store. The maintenance goroutine moves
// the checkpoints to files (checkpointfile.go), and memory does not grow with their number.
// Those that a relay must sync become notes of the next commit. If that has no entry, their files are synced instead.
type checkpointStore struct {
	// These belong to the core's goroutine.
	reads    readCache[checkpointQuery, *chain.Checkpoint]
	lastRead *chain.Checkpoint
	// known has the positions that are written or unwritten.
	known chain.RangeSet
	// generation counts the replacements, which invalidate reads.
	generation uint64

	// These belong to the maintenance goroutine.
	written chain.RangeSet
	files   map[checkpointFile]syncState

	mutex         sync.Mutex
	unwritten     []*chain.Checkpoint
	unwrittenSize int
	// synced has the positions whose latest checkpoint is durable.
	synced chain.RangeSet
	// noteCandidates are the latest checkpoints that have replaced none, and that none has replaced.
	noteCandidates []*chain.Checkpoint
	// requested has the positions that the next commit is to make durable. If it cannot, it sets isFileSyncRequested for maintenance.
	requested           chain.RangeSet
	isFileSyncRequested bool
	// floor is the argument of DropCheckpointsBefore, until maintenance takes it.
	floor chain.Position
}

type checkpointQuery struct {
	position   chain.Position
	generation uint64
}

func (log *diskLog) PutCheckpoint(checkpoint *chain.Checkpoint) {
	state := &log.checkpoints
	state.mutex.Lock()
	defer state.mutex.Unlock()
	isReplacement := state.known.CountWithin(checkpoint.Listed) > 0
	if isReplacement {
		state.generation, state.lastRead, state.noteCandidates = state.generation+1, nil, nil
	}
	if state.synced.Remove(checkpoint.Listed); state.unwrittenSize < maxUnwrittenCheckpointSize {
		state.known.Add(checkpoint.Listed)
		state.unwritten = append(state.unwritten, checkpoint)
		state.unwrittenSize += len(checkpoint.Bytes())
		if !isReplacement && len(checkpoint.Bytes()) <= maxNoteBodySize {
			state.noteCandidates = append(state.noteCandidates[max(len(state.noteCandidates)+1-maxNoteCandidateCount, 0):], checkpoint)
		}
		log.maintenanceSignal.send()
	}
}

func (log *diskLog) SyncCheckpoints(span chain.Range) bool {
	if log.checkpoints.addRequest(span) {
		return true
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.requestCommitLocked()
	return false
}

func (state *checkpointStore) addRequest(span chain.Range) (isSynced bool) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.isSyncedLocked(span) {
		return true
	}
	state.requested.Add(span)
	return false
}

// takeRequest returns the positions for finishRequest, and the checkpoints that are to become notes.
func (state *checkpointStore) takeRequest() (requested chain.RangeSet, noted []*chain.Checkpoint) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	requested, state.requested = state.requested, nil
	for _, candidate := range state.noteCandidates {
		if requested.CountWithin(candidate.Listed) > 0 && !state.isSyncedLocked(candidate.Listed) {
			noted = append(noted, candidate)
		}
	}
	return requested, noted
}

// recordNotes follows their sync.
func (state *checkpointStore) recordNotes(noted []*chain.Checkpoint) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	for _, checkpoint := range noted {
		if slices.Contains(state.noteCandidates, checkpoint) {
			state.synced.Add(checkpoint.Listed)
		}
	}
}

// finishRequest reports whether maintenance must sync the files, because the notes do not cover requested.
func (state *checkpointStore) finishRequest(requested chain.RangeSet) (needsFileSync bool) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	needsFileSync = slices.ContainsFunc(requested, func(span chain.Range) bool { return !state.isSyncedLocked(span) })
	state.isFileSyncRequested = state.isFileSyncRequested || needsFileSync
	return needsFileSync
}

func (state *checkpointStore) isSyncedLocked(span chain.Range) bool {
	return state.synced.CountWithin(span) == span.Count()
}

// flushCheckpoints writes the checkpoints, and syncs them if the core has asked for that. The core repeats its request after a failure.
func (log *diskLog) flushCheckpoints() (err error) {
	state := &log.checkpoints
	state.mutex.Lock()
	isSyncRequested := state.isFileSyncRequested
	state.isFileSyncRequested = false
	state.mutex.Unlock()
	if !isSyncRequested {
		return log.writeCheckpoints()
	}
	_, err = log.syncCheckpoints()
	return err
}

func (log *diskLog) ReadCheckpoint(position chain.Position) (*chain.Checkpoint, error) {
	state := &log.checkpoints
	if !state.known.Contains(position) {
		return nil, nil
	}
	if state.lastRead != nil && state.lastRead.Listed.Contains(position) {
		return state.lastRead, nil
	}
	var err error
	if state.lastRead = state.findUnwritten(position); state.lastRead == nil {
		state.lastRead, err = state.reads.Get(checkpointQuery{position, state.generation})
	}
	return state.lastRead, err
}

func (state *checkpointStore) findUnwritten(position chain.Position) *chain.Checkpoint {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	for _, checkpoint := range slices.Backward(state.unwritten) {
		if checkpoint.Listed.Contains(position) {
			return checkpoint
		}
	}
	return nil
}

func (log *diskLog) ListCheckpointRanges() chain.RangeSet { return slices.Clone(log.checkpoints.known) }

func (log *diskLog) DropCheckpointsBefore(floor chain.Position) {
	state := &log.checkpoints
	state.known.Remove(chain.Range{End: floor})
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.floor = floor
	state.synced.Remove(chain.Range{End: floor})
	log.maintenanceSignal.send()
}
