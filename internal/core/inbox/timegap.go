package inbox

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// timeGapBounds encloses the time gaps that this process has appended. Progress has only the end of earlier ones.
type timeGapBounds struct {
	from, until clock.Network
	// earlierUntil is Progress.MissedUntil before the first of them.
	earlierUntil clock.Network
}

func (inbox *Inbox) extendTimeGapBounds(gap Gap) {
	bounds := &inbox.timeGaps
	if bounds.until == 0 {
		bounds.from, bounds.earlierUntil = gap.From, inbox.log.Progress().MissedUntil
	}
	bounds.from, bounds.until = min(bounds.from, gap.From), max(bounds.until, gap.Until)
}

// mayHaveMissedHour reports whether a message of hour may lie in a time gap. It can be
// released from an hour before its own begins, until its last possible version expires.
func (inbox *Inbox) mayHaveMissedHour(hour message.Hour) bool {
	missedUntil := inbox.log.Progress().MissedUntil
	if bounds := inbox.timeGaps; bounds.until >= missedUntil && inbox.GetExpiry(hour+inbox.GetRenewalSpan()) < bounds.from {
		missedUntil = min(missedUntil, bounds.earlierUntil)
	}
	return hour.Start().Add(-time.Hour) < missedUntil
}
