package memorylog

import (
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// State identifies the contents of a Log at one moment. A crash or rollback
// invalidates the States that were taken after the one that it returns to.
type State struct {
	start, end    inbox.Position
	forgottenHour message.Hour
	keyLoss       keyLoss
	// progress and checkpoints are immutable, and nil in a new log.
	progress    *inbox.Progress
	checkpoints *[]checkpointRun
}

// GetState returns the current State, including entries that are not synced.
func (log *Log) GetState() State { return log.current }

// GetSyncedState returns the durable State.
func (log *Log) GetSyncedState() State { return log.synced }

// Sync makes everything durable, except for a Progress that is not due.
func (log *Log) Sync() { log.SyncTo(log.current) }

// SyncTo completes a sync that began when GetState returned state. Syncs must
// complete in the order in which they began.
func (log *Log) SyncTo(state State) {
	state.start, state.keyLoss = log.Start(), log.current.keyLoss
	log.synced = state
	log.isSyncFailing = false
}

// FailSync ends a sync without making anything durable.
func (log *Log) FailSync() { log.isSyncFailing = true }

// IsSyncFailing implements inbox.Log.
func (log *Log) IsSyncFailing() bool { return log.isSyncFailing }

// ScheduleSync implements inbox.Log. The caller of TakeSyncDelay starts the sync.
func (log *Log) ScheduleSync(delay time.Duration) { log.syncDelay, log.hasSyncDelay = delay, true }

// TakeSyncDelay returns the argument of the latest ScheduleSync, once.
func (log *Log) TakeSyncDelay() (delay time.Duration, exists bool) {
	exists, log.hasSyncDelay = log.hasSyncDelay, false
	return log.syncDelay, exists
}

// Crash loses all unsynced changes, except for the first keptCount unsynced
// entries, which become durable.
func (log *Log) Crash(keptCount int) {
	state := log.synced
	state.end = min(state.end+inbox.Position(keptCount), log.End())
	log.RollBack(state)
}

// RollBack returns the log to state, as a restore from a backup does. The zero
// State is an empty log with the same salt; an empty disk is a New log.
func (log *Log) RollBack(state State) {
	losesEntries := state.end < log.End()
	log.current, log.synced, log.retentionTime, log.keptFrom = state, state, 0, 0
	log.progress, log.skippedCount, log.isSyncFailing = state.progress, 0, false
	if losesEntries {
		log.gaps = log.gaps[:log.countGapsBefore(state.end)]
		log.replicas = slices.DeleteFunc(log.replicas, func(position inbox.Position) bool { return position >= state.end })
		timeCount := log.countTimesBefore(state.end)
		log.numbers, log.appendTimes, log.timePositions = log.numbers[:state.end], log.appendTimes[:timeCount], log.timePositions[:timeCount]
		log.rebuildIndex()
	}
}

// RetainLast removes synced entries until at most entryCount entries remain.
func (log *Log) RetainLast(entryCount int) {
	log.removeBefore(log.End() - min(inbox.Position(entryCount), log.End()))
}

// SetRetention implements inbox.Log. The methods named Retain obey it and the stored Progress.
func (log *Log) SetRetention(now clock.Network, keptFrom inbox.Position) {
	log.retentionTime, log.keptFrom = now, keptFrom
}

// RetainAge removes the synced entries that are older than maxAge at the time
// last passed to SetRetention.
func (log *Log) RetainAge(maxAge time.Duration) { log.RetainSince(log.retentionTime.Add(-maxAge)) }

// RetainSince removes the synced entries whose append time is before appendTime.
func (log *Log) RetainSince(appendTime clock.Network) {
	log.removeBefore(log.GetFirstAfter(appendTime))
}

func (log *Log) removeBefore(position inbox.Position) {
	start := max(log.Start(), min(position, log.SyncedEnd(), log.keptFrom, log.StoredProgress().LogEnd))
	log.current.start, log.synced.start = start, start
}
