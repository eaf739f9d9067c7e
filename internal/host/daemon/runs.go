package daemon

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/outbox"
)

// storedRunCount is constant, because an outbox that grows at a start cannot be written on a full disk.
const storedRunCount = 32

var runID, runStartUptime = rand.Uint64() | 1, readUptime()

// ReadRun returns the ID and the present uptime of this process.
func ReadRun() outbox.Run { return outbox.Run{ID: runID, Uptime: readUptime() - runStartUptime} }

// listEarlierRuns omits this process, which can open an outbox several times, from stored.
func listEarlierRuns(stored []outbox.Run) []outbox.Run {
	return slices.DeleteFunc(slices.Clone(stored), func(run outbox.Run) bool { return run.ID == runID })
}

// listRecentRuns returns Snapshot.Runs, whose unused first elements are zero.
func listRecentRuns(earlier []outbox.Run, current outbox.Run) []outbox.Run {
	runs, index := make([]outbox.Run, storedRunCount), storedRunCount-1
	var totalUptime time.Duration
	for _, run := range slices.Backward(append(slices.Clip(earlier), current)) {
		if totalUptime >= outbox.AcceptedReceiptLifetime || index < 0 {
			break
		}
		runs[index] = run
		index, totalUptime = index-1, totalUptime+run.Uptime
	}
	return runs
}

// writeOutbox stores the runs with snapshot, so that the erasure of a key is never durable without its uptime.
func (daemon *daemon) writeOutbox(snapshot *outbox.Snapshot) error {
	withRuns := *snapshot
	withRuns.Runs = listRecentRuns(daemon.earlierRuns, ReadRun())
	return daemon.store.WriteOutbox(&withRuns)
}

// StoreUptime implements api.Backend.
func (backend *backend) StoreUptime(ctx context.Context) error { return backend.rewriteOutbox(ctx) }
