package daemon

import (
	"context"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/api"
)

// ListProgress implements api.Backend.
func (backend *backend) ListProgress(context.Context) (list []outbox.Progress, err error) {
	err = backend.callCore(func(clock.Local) error {
		list = backend.driver.core.ListProgress()
		return nil
	})
	return list, err
}

// ReleaseBroadcast implements api.Backend.
func (backend *backend) ReleaseBroadcast(ctx context.Context, id message.ID) (receipt outbox.Receipt, err error) {
	err = backend.callCore(func(clock.Local) error {
		if err := api.CheckCaller(ctx); err != nil {
			return err
		}
		receipt, _ = backend.driver.core.GetReceipt(id)
		return backend.driver.core.ReleaseBroadcast(id)
	})
	return receipt, err
}
