package daemon

import (
	"context"
	"errors"
	"fmt"

	"treecast/internal/clock"
	"treecast/internal/outbox"
	"treecast/internal/store"
)

// runOutboxWriter stores the core's snapshots until ctx has ended and none is
// waiting. It fails if the outcome of a write is unknown: either answer to the
// core could be false, and only a restart finds out which snapshot is stored.
//
// A failed write is not logged, because its time would mark this node as a sender.
func (driver *driver) runOutboxWriter(ctx context.Context, writeOutbox func(*outbox.Snapshot) error) error {
	for {
		var snapshot *outbox.Snapshot
		select {
		case snapshot = <-driver.outboxWrites:
		case <-ctx.Done():
			if len(driver.outboxWrites) == 0 {
				return nil
			}
			continue
		}
		err := writeOutbox(snapshot)
		if errors.Is(err, store.ErrOutcomeUnknown) {
			return fmt.Errorf("data directory failed: %w", err)
		}
		driver.runEvent(func(now clock.Local) { driver.core.HandleOutboxWritten(now, err == nil) })
	}
}
