package memorylog

import "treecast/internal/core/inbox"

// maxSkippedProgressCount stands for the 30 s by which inbox.Log may delay a Progress: a Log
// has no clock, and the inbox calls SetProgress every 5 s.
const maxSkippedProgressCount = 5

var zeroProgress inbox.Progress

// SetProgress implements inbox.Log. The next sync stores an urgent value, and every sixth of the others.
func (log *Log) SetProgress(progress *inbox.Progress, isUrgent bool) {
	log.progress = progress
	if log.skippedCount++; isUrgent || log.skippedCount > maxSkippedProgressCount {
		log.FlushProgress()
	}
}

// FlushProgress has the next sync store the latest Progress. A clean stop is FlushProgress and Sync.
func (log *Log) FlushProgress() { log.current.progress, log.skippedCount = log.progress, 0 }

// StoredProgress implements inbox.Log.
func (log *Log) StoredProgress() *inbox.Progress {
	if log.synced.progress == nil {
		return &zeroProgress
	}
	return log.synced.progress
}
