package store

import (
	"slices"
	"sync"

	"treecast/internal/format/chain"
)

// maxUnwrittenCheckpointSize bounds memory while the disk fails. It holds over 6 minutes of 200 messages a second.
const maxUnwrittenCheckpointSize = 8 << 20

// checkpointStore is the state of the log's follower.Store. The maintenance goroutine moves
// the checkpoints to files (checkpointfile.go), and memory does not grow with their number.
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
	// synced has the positions whose latest checkpoint is durable. isSyncRequested stays set until maintenance takes it.
	synced          chain.RangeSet
	isSyncRequested bool
	// floor is the argument of DropCheckpointsBefore, until maintenance takes it.
	floor chain.Position
}

type checkpointQuery struct {
	position   chain.Position
	generation uint64
}

func (log *diskLog) PutCheckpoint(checkpoint *chain.Checkpoint) {
	state := &log.checkpoints
	if state.known.CountWithin(checkpoint.Listed) > 0 {
		state.generation, state.lastRead = state.generation+1, nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.synced.Remove(checkpoint.Listed); state.unwrittenSize < maxUnwrittenCheckpointSize {
		state.known.Add(checkpoint.Listed)
		state.unwritten = append(state.unwritten, checkpoint)
		state.unwrittenSize += len(checkpoint.Bytes())
		log.maintenanceSignal.send()
	}
}

func (log *diskLog) SyncCheckpoints(span chain.Range) bool {
	state := &log.checkpoints
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.synced.CountWithin(span) == span.Count() {
		return true
	}
	state.isSyncRequested = true
	log.maintenanceSignal.send()
	return false
}

// flushCheckpoints writes the checkpoints, and syncs them if the core has asked for that. The core repeats its request after a failure.
func (log *diskLog) flushCheckpoints() (err error) {
	state := &log.checkpoints
	state.mutex.Lock()
	isSyncRequested := state.isSyncRequested
	state.isSyncRequested = false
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
		state.lastRead, err = state.reads.get(checkpointQuery{position, state.generation})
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
	log.maintenanceSignal.send()
}
