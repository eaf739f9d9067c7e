package inbox

import "treecast/internal/format/message"

// RemovedPage describes consecutive log entries that retention has removed.
type RemovedPage struct {
	First Position
	// Fingerprints has the zero Fingerprint for a gap. Callers must not modify it.
	Fingerprints []message.Fingerprint
}
