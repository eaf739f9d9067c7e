package memorylog

import (
	"slices"
	"sort"

	"treecast/internal/format/chain"
)

// checkpointRun is the catalog's checkpoints from number first to before end. It is not empty, and
// their positions are consecutive, so a log that has followed the chain needs a single run.
type checkpointRun struct{ first, end int }

// addCheckpoint returns the number of the checkpoint with the hash of added.
func (catalog *Catalog) addCheckpoint(added *chain.Checkpoint) int {
	if number, exists := catalog.checkpointNumbers.Load(added.Hash()); exists {
		return number.(int)
	}
	catalog.mutex.Lock()
	defer catalog.mutex.Unlock()
	if number, exists := catalog.checkpointNumbers.Load(added.Hash()); exists {
		return number.(int)
	}
	checkpoints := append(*catalog.checkpoints.Load(), added)
	catalog.checkpoints.Store(&checkpoints)
	catalog.checkpointNumbers.Store(added.Hash(), len(checkpoints)-1)
	return len(checkpoints) - 1
}

func (catalog *Catalog) getCheckpoint(number int) *chain.Checkpoint {
	return (*catalog.checkpoints.Load())[number]
}

func (catalog *Catalog) getPositions(run checkpointRun) chain.Range {
	return chain.Range{First: catalog.getCheckpoint(run.first).Listed.First, End: catalog.getCheckpoint(run.end - 1).Listed.End}
}

// findCheckpoint returns the number of the first checkpoint of run that ends after position, or run.end.
func (catalog *Catalog) findCheckpoint(run checkpointRun, position chain.Position) int {
	return run.first + sort.Search(run.end-run.first, func(offset int) bool { return catalog.getCheckpoint(run.first+offset).Listed.End > position })
}

func (log *Log) getRuns() []checkpointRun {
	if log.current.checkpoints == nil {
		return nil
	}
	return *log.current.checkpoints
}

func (log *Log) setRuns(runs []checkpointRun) {
	runs = slices.DeleteFunc(runs, func(run checkpointRun) bool { return run.first == run.end })
	if !slices.Equal(runs, log.getRuns()) {
		log.current.checkpoints = &runs
	}
}

// PutCheckpoint implements follower.Store. The next sync makes the checkpoint durable.
func (log *Log) PutCheckpoint(checkpoint *chain.Checkpoint) {
	catalog, listed := log.catalog, checkpoint.Listed
	number := catalog.addCheckpoint(checkpoint)
	runs := []checkpointRun{{number, number + 1}}
	for _, run := range log.getRuns() {
		before, after := checkpointRun{run.first, catalog.findCheckpoint(run, listed.First)}, checkpointRun{catalog.findCheckpoint(run, listed.End), run.end}
		if after.first < after.end && catalog.getCheckpoint(after.first).Listed.First < listed.End {
			after.first++
		}
		for _, kept := range [...]checkpointRun{before, after} {
			switch {
			case kept.first == kept.end:
			case kept.end == number && catalog.getPositions(kept).End == listed.First:
				runs[0].first = kept.first
			case kept.first == number+1 && catalog.getPositions(kept).First == listed.End:
				runs[0].end = kept.end
			default:
				runs = append(runs, kept)
			}
		}
	}
	log.setRuns(runs)
}

// SyncCheckpoints implements inbox.Log. The caller starts the sync.
func (log *Log) SyncCheckpoints(span chain.Range) bool {
	for position := span.First; position < span.End; {
		checkpoint := log.findInState(log.current, position)
		if checkpoint == nil || checkpoint != log.findInState(log.synced, position) {
			return false
		}
		position = checkpoint.Listed.End
	}
	return true
}

// findInState returns the checkpoint of state that lists position, or nil.
func (log *Log) findInState(state State, position chain.Position) *chain.Checkpoint {
	if state.checkpoints == nil {
		return nil
	}
	for _, run := range *state.checkpoints {
		if log.catalog.getPositions(run).Contains(position) {
			return log.catalog.getCheckpoint(log.catalog.findCheckpoint(run, position))
		}
	}
	return nil
}

// ReadCheckpoint implements follower.Store.
func (log *Log) ReadCheckpoint(position chain.Position) (*chain.Checkpoint, error) {
	checkpoint := log.findInState(log.current, position)
	if checkpoint != nil && log.isReadFailing() {
		return nil, ErrInjected
	}
	return checkpoint, nil
}

// ListCheckpointRanges implements follower.Store.
func (log *Log) ListCheckpointRanges() (ranges chain.RangeSet) {
	for _, run := range log.getRuns() {
		ranges.Add(log.catalog.getPositions(run))
	}
	return ranges
}

// DropCheckpointsBefore implements follower.Store.
func (log *Log) DropCheckpointsBefore(floor chain.Position) {
	runs := slices.Clone(log.getRuns())
	for index, run := range runs {
		runs[index].first = log.catalog.findCheckpoint(run, floor)
	}
	log.setRuns(runs)
}
