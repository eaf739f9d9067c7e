package daemon

import (
	"context"
	"fmt"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
)

// ListChannels implements api.Backend.
func (backend *backend) ListChannels(context.Context) (summaries []outbox.ChannelSummary, err error) {
	err = backend.callCore(func(clock.Local) error {
		summaries = backend.driver.core.ListChannels()
		return nil
	})
	return summaries, err
}

// CloseChannel implements api.Backend.
func (backend *backend) CloseChannel(ctx context.Context, name string) (outbox.Closure, error) {
	driver, result := backend.driver, make(chan outbox.Closure, 1)
	endTurn := backend.waitForTurn(turnQueue{channel: name}) // A waiting submission would otherwise open the channel again.
	err := backend.callCore(func(clock.Local) error {
		id, err := driver.core.CloseChannel(name)
		if err == nil {
			driver.closureWatchers[id] = result
		}
		return err
	})
	endTurn()
	if err != nil {
		return outbox.Closure{}, err
	}
	select {
	case closure := <-result:
		if !closure.IsStored {
			return outbox.Closure{}, outbox.ErrClosureNotStored
		}
		return closure, nil
	case <-ctx.Done():
		return outbox.Closure{}, fmt.Errorf("stopped waiting for the outbox write: %w", context.Cause(ctx))
	}
}
