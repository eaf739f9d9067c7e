// Package wait has the cancellable sleep of every polling loop.
package wait

import (
	"context"
	"time"
)

// Sleep blocks for duration or until ctx ends, and returns the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

// SleepAligned is Sleep for AlignDelay(duration).
func SleepAligned(ctx context.Context, duration time.Duration) error {
	return Sleep(ctx, AlignDelay(duration))
}

// AlignDelay shortens delay so that it ends at a whole second of the wall clock, or at half a second if delay is below
// a second. The polling loops of a process thus share one timer event, which wakes three threads (journal/node-cost.md).
// A delay below half a second stays.
func AlignDelay(delay time.Duration) time.Duration {
	step := min(delay, time.Second).Truncate(time.Second / 2)
	now := time.Now().Round(0)
	return now.Add(delay).Truncate(step).Sub(now)
}
