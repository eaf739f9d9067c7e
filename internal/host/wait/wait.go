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
