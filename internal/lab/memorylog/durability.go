package memorylog

import (
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// State identifies the contents of a Log at one moment. A crash or rollback
// invalidates the States that were taken after the one that it returns to.
type State struct {
	start, end       inbox.Position
	firstIndexedHour message.Hour
	progress         inbox.Progress
}

// GetState returns the current State, including entries that are not synced.
func (log *Log) GetState() State { return log.current }

// GetSyncedState returns the durable State.
func (log *Log) GetSyncedState() State { return log.synced }

// Sync makes everything durable.
func (log *Log) Sync() { log.SyncTo(log.current) }

// SyncTo completes a sync that began when GetState returned state. Syncs must
// complete in the order in which they began.
func (log *Log) SyncTo(state State) {
	state.start = log.Start()
	log.synced = state
	log.isSyncFailing = false
}

// FailSync ends a sync without making anything durable.
func (log *Log) FailSync() { log.isSyncFailing = true }

// IsSyncFailing implements inbox.Log.
func (log *Log) IsSyncFailing() bool { return log.isSyncFailing }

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
	log.current, log.synced, log.retentionTime = state, state, 0
	log.isSyncFailing = false
	if losesEntries {
		log.gaps = log.gaps[:log.countGapsBefore(state.end)]
		timeCount := log.countTimesBefore(state.end)
		log.numbers, log.appendTimes, log.timePositions = log.numbers[:state.end], log.appendTimes[:timeCount], log.timePositions[:timeCount]
		log.rebuildIndex()
	}
}

// RetainLast removes synced entries until at most entryCount entries remain.
func (log *Log) RetainLast(entryCount int) {
	log.removeBefore(log.End() - min(inbox.Position(entryCount), log.End()))
}

// SetRetentionTime implements inbox.Log.
func (log *Log) SetRetentionTime(now clock.Network) { log.retentionTime = now }

// RetainAge removes the synced entries that are older than maxAge at the time
// last passed to SetRetentionTime.
func (log *Log) RetainAge(maxAge time.Duration) { log.RetainSince(log.retentionTime.Add(-maxAge)) }

// RetainSince removes the synced entries whose append time is before appendTime.
func (log *Log) RetainSince(appendTime clock.Network) {
	log.removeBefore(log.GetFirstAfter(appendTime))
}

func (log *Log) removeBefore(position inbox.Position) {
	start := max(log.Start(), min(position, log.SyncedEnd()))
	log.current.start, log.synced.start = start, start
}

// GetLoggedUntil returns the append time of the newest synced entry, or 0 if there is none.
func (log *Log) GetLoggedUntil() clock.Network {
	if log.SyncedEnd() == 0 {
		return 0
	}
	return log.appendTimes[log.countTimesBefore(log.SyncedEnd())-1]
}

// LostUntil implements inbox.Log.
func (log *Log) LostUntil() clock.Network { return log.lostUntil }

// SetLostUntil sets the result of LostUntil.
func (log *Log) SetLostUntil(lostUntil clock.Network) { log.lostUntil = lostUntil }
