package inbox

import (
	"time"

	"treecast/internal/format/clock"
)

// Network time can be far ahead for a while: in a minority, or if most relays start with a wrong
// date. Append times and forgotten keys would outlast that, so both are bounded by a clock that
// does not follow such a jump.

const (
	// The steady clock follows a jump of over maxSteadyJump only after jumpTimeout. An absence
	// is such a jump too, which delays nothing but the removal of keys.
	maxSteadyJump = time.Hour
	jumpTimeout   = 6 * time.Hour
)

const maxBackdating = time.Minute

// steadyClock continues from the last proven time at the rate of the monotonic clock.
type steadyClock struct {
	now clock.Instant // zero before the first update
	// followedAt is when it last took the value of network time, or started.
	followedAt clock.Local
}

// update takes the arguments of AdvanceRetention. completeUntil is that of the log.
func (steady *steadyClock) update(now clock.Instant, isProven bool, completeUntil clock.Network) {
	if steady.now == (clock.Instant{}) {
		*steady = steadyClock{clock.Instant{Local: now.Local, Network: completeUntil}, now.Local}
	}
	steady.now = clock.Instant{Local: now.Local, Network: steady.now.Network.Add(now.Local.Sub(steady.now.Local))}
	if isProven && (now.Network.Sub(steady.now.Network) <= maxSteadyJump || now.Local.Sub(steady.followedAt) > jumpTimeout) {
		*steady = steadyClock{now, now.Local}
	}
}

// limit returns the earlier of now and the steady time.
func (steady *steadyClock) limit(now clock.Network) clock.Network {
	if steady.now == (clock.Instant{}) {
		return now
	}
	return min(now, steady.now.Network)
}

// DiscardCompleteUntil lowers Progress.CompleteUntil to remaining, after network time has stepped back.
func (inbox *Inbox) DiscardCompleteUntil(remaining clock.Network) {
	progress := inbox.log.Progress()
	inbox.minAppendTime, progress.CompleteUntil = max(inbox.minAppendTime, progress.CompleteUntil), remaining
	inbox.log.SetProgress(progress)
}

// limitDoubtfulTime returns now if a majority has it, and otherwise at most the steady or the local time.
func (inbox *Inbox) limitDoubtfulTime(now clock.Network) clock.Network {
	if inbox.isTimeDoubtful {
		return max(inbox.steady.limit(now), min(now, clock.Network(inbox.steady.now.Local)))
	}
	return now
}

// IsAppendTimeUnknown reports whether a new entry would be dated over maxBackdating before now. Either time
// can be the right one, and retention would take the difference for the entry's age.
func (inbox *Inbox) IsAppendTimeUnknown(now clock.Network) bool {
	return now.Sub(inbox.limitDoubtfulTime(now)) > maxBackdating
}

// AppendGap adds gap to the log. A doubtful now is limited, because no later entry can have an earlier append time.
func (inbox *Inbox) AppendGap(gap Gap, now clock.Network) {
	if !gap.IsChannelGap() {
		inbox.extendTimeGapBounds(gap)
	}
	inbox.log.AppendGap(gap, inbox.limitDoubtfulTime(now))
}

// takeAppendTime returns the time with which to date the next entry.
func (inbox *Inbox) takeAppendTime(now clock.Network) clock.Network {
	now = inbox.limitDoubtfulTime(now)
	// After network time has stepped back, an entry dated before CompleteUntil would be
	// left out of the history of a node that was complete until then as well.
	if inbox.minAppendTime = max(inbox.minAppendTime, inbox.log.Progress().CompleteUntil); now >= inbox.minAppendTime {
		return now
	}
	inbox.minAppendTime++ // equal times would hide a rollback from the Watermark
	return inbox.minAppendTime
}
