package memorylog

import (
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

// ListRemoved implements inbox.Log.
func (log *Log) ListRemoved(from clock.Network, first inbox.Position, maxCount int) (*inbox.RemovedPage, error) {
	if log.isReadFailing() {
		return nil, ErrInjected
	}
	page := &inbox.RemovedPage{First: log.Start()}
	if index, _ := slices.BinarySearch(log.appendTimes, from); index < len(log.appendTimes) {
		page.First = min(max(inbox.Position(log.timePositions[index]), first), log.Start())
	}
	for position := page.First; position < log.Start() && len(page.Fingerprints) < maxCount; position++ {
		page.Fingerprints = append(page.Fingerprints, log.getEntry(position).fingerprint)
	}
	return page, nil
}
