package daemon

import (
	"context"
	"errors"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/conversation"
)

// cancellationTimeout ends the wait for an outbox that cannot be written.
const cancellationTimeout = 10 * time.Second

// GetConversationLog implements api.Backend.
func (backend *backend) GetConversationLog() *conversation.Log { return backend.conversationLog }

// CancelBroadcast implements api.Backend.
func (backend *backend) CancelBroadcast(ctx context.Context, id message.ID) (outbox.Receipt, error) {
	return backend.storeCancellation(ctx, id, func() error { return backend.driver.core.CancelBroadcast(id) })
}

// CancelWithDependents implements api.Backend.
func (backend *backend) CancelWithDependents(ctx context.Context, id message.ID) (receipt outbox.Receipt, successors []outbox.Successor, err error) {
	receipt, err = backend.storeCancellation(ctx, id, func() (err error) {
		successors, err = backend.driver.core.CancelWithDependents(id)
		return err
	})
	return receipt, successors, err
}

// storeCancellation calls cancelInCore, and waits until the cancellation of id is durable.
func (backend *backend) storeCancellation(ctx context.Context, id message.ID, cancelInCore func() error) (receipt outbox.Receipt, err error) {
	driver := backend.driver
	var updates chan outbox.Receipt
	if err := backend.callCore(func(clock.Local) (err error) {
		if err = cancelInCore(); err == nil {
			receipt, _ = driver.core.GetReceipt(id)
			updates = driver.watchers.add(id)
		}
		return err
	}); err != nil {
		return receipt, err
	}
	ctx, cancel := context.WithTimeout(ctx, cancellationTimeout)
	defer cancel()
	if receipt = waitWhileInState(ctx, outbox.StatePending, receipt, updates); receipt.State != outbox.StateCancelled {
		err = errors.New("the cancellation is not stored yet, and a restart would undo it; repeat the request")
	}
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	driver.watchers.remove(id, updates)
	return receipt, err
}

func (daemon *daemon) getRoster() *roster.Roster {
	daemon.driver.mutex.Lock()
	defer daemon.driver.mutex.Unlock()
	return daemon.driver.roster
}
