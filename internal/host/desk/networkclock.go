package desk

import "time"

// maxClockJump is the difference between the wall clock and the monotonic clock that counts as a step or a suspension.
const maxClockJump = time.Second

// networkClock continues a sample of network time with the monotonic clock. The zero value follows the wall clock.
type networkClock struct {
	sample, sampledAt time.Time
	// wallTime is the wall clock's value for sampledAt, without a monotonic reading.
	wallTime time.Time
}

func (clock *networkClock) setTime(sample time.Time) {
	now := time.Now()
	*clock = networkClock{sample, now, now.Round(0)}
}

func (clock *networkClock) getTime() time.Time {
	if clock.sampledAt.IsZero() {
		return time.Now()
	}
	return clock.sample.Add(time.Since(clock.sampledAt))
}

// takeJump reports once that the wall clock has jumped. That calls for a new sample, because
// the host may have been suspended, which stops the monotonic clock.
func (clock *networkClock) takeJump() bool {
	if clock.sampledAt.IsZero() {
		return false
	}
	now := time.Now()
	jump := now.Sub(clock.wallTime) - now.Sub(clock.sampledAt)
	clock.wallTime = clock.wallTime.Add(jump)
	return jump.Abs() > maxClockJump
}
