package monitor

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
)

// maxSpanCount bounds signedSeconds. Only a step of the clock or an outage begins a span.
const maxSpanCount = 256

// signedSeconds holds the spans of network time in which bitmaps were issued. After a
// step of the clock a second can recur, and two bitmaps for it would be a proof against
// this directory.
type signedSeconds []span

type span struct{ first, last time.Duration }

// add records the second of now, or returns false if it may have a bitmap already.
func (signed *signedSeconds) add(now clock.Network) bool {
	spans, second := *signed, time.Duration(now).Truncate(time.Second)
	if slices.ContainsFunc(spans, func(used span) bool { return used.first <= second && second <= used.last }) {
		return false
	}
	if last := len(spans) - 1; last >= 0 && second > spans[last].last && second <= spans[last].last+2*issueInterval {
		spans[last].last = second
	} else {
		*signed = append(spans[max(len(spans)+1-maxSpanCount, 0):], span{second, second})
	}
	return true
}
