package inbox

import "treecast/internal/format/message"

// HistoryLog is a Log whose readers can list a catch-up's history apart from the live messages between it.
type HistoryLog interface {
	// MarkHistory says that the message with fingerprint, once it is appended,
	// is older than the unmarked entries from catchUpStart on.
	MarkHistory(fingerprint message.Fingerprint, catchUpStart Position)
}
