package daemon

import (
	"math/rand/v2"
	"slices"

	"treecast/internal/core/outbox"
)

// maxStoredRunCount bounds the runs that a crash loop accumulates in the outbox.
const maxStoredRunCount = 256

var runID, runStartUptime = rand.Uint64() | 1, readUptime()

// ReadRun returns the ID and the present uptime of this process.
func ReadRun() outbox.Run { return outbox.Run{ID: runID, Uptime: readUptime() - runStartUptime} }

// listEarlierRuns omits this process, which can open an outbox several times, from stored.
func listEarlierRuns(stored []outbox.Run) []outbox.Run {
	return slices.DeleteFunc(slices.Clone(stored), func(run outbox.Run) bool { return run.ID == runID })
}

// listRecentRuns returns Snapshot.Runs.
func listRecentRuns(earlier []outbox.Run, current outbox.Run) []outbox.Run {
	runs, totalUptime := []outbox.Run{current}, current.Uptime
	for _, run := range slices.Backward(earlier) {
		if totalUptime >= outbox.AcceptedReceiptLifetime || len(runs) == maxStoredRunCount {
			break
		}
		runs, totalUptime = append(runs, run), totalUptime+run.Uptime
	}
	slices.Reverse(runs)
	return runs
}

// writeOutbox stores the runs with snapshot, so that the erasure of a key is never durable without its uptime.
func (daemon *daemon) writeOutbox(snapshot *outbox.Snapshot) error {
	withRuns := *snapshot
	withRuns.Runs = listRecentRuns(daemon.earlierRuns, ReadRun())
	return daemon.store.WriteOutbox(&withRuns)
}
