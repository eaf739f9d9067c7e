package inbox

import "treecast/internal/format/clock"

// Watermark tells a log that was erased or restored from an old copy from one whose node was
// merely down. The driver stores it apart from the log. A stale value is safe: it can only
// hide a loss.
type Watermark struct {
	// LoggedUntil is the append time of an entry that was synced, and should be that of the newest.
	LoggedUntil clock.Network
	// LostUntil is the append time of the newest entry that a log of this node has lost, or 0.
	LostUntil clock.Network
}

// Observe updates the watermark with the append time of the log's newest synced entry, even a
// removed one. loggedUntil is 0 for a new log. The driver calls it before the node starts, and
// as the log grows.
func (watermark *Watermark) Observe(loggedUntil clock.Network) {
	if loggedUntil < watermark.LoggedUntil {
		watermark.LostUntil = max(watermark.LostUntil, watermark.LoggedUntil)
	}
	watermark.LoggedUntil = loggedUntil
}
