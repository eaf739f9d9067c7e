package daemon

import (
	"cmp"
	"context"
	"errors"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/host/api"
)

// stageInOrder passes submission to the core after the earlier ones of its channel, and repeats that while the
// node is starting. The end of ctx has no effect, because closing a connection does not cancel its broadcast.
func (backend *backend) stageInOrder(ctx context.Context, submission outbox.Submission, storeDeadline time.Time) (outbox.Receipt, chan outbox.Receipt, error) {
	// A draft has read the log, which the start completes. So it awaits neither the start nor a submission that does.
	isDraft := submission.EncodePayload != nil
	if !submission.IsLookup {
		defer backend.waitForTurn(turnQueue{submission.Channel, isDraft})()
	}
	for {
		receipt, updates, err := backend.stageSubmission(ctx, submission, storeDeadline)
		busyErr, isBusy := errors.AsType[*outbox.BusyError](err)
		if !isBusy || !busyErr.IsStarting || isDraft {
			return receipt, updates, err
		}
		time.Sleep(busyErr.RetryAfter)
	}
}

type turnQueue struct {
	channel string
	isDraft bool
}

// waitForTurn returns once endTurn of every earlier call for queue has been called.
func (backend *backend) waitForTurn(queue turnQueue) (endTurn func()) {
	turn := make(chan struct{})
	if previousTurn, exists := backend.lastTurns.Swap(queue, turn); exists {
		<-previousTurn.(chan struct{})
	}
	return func() {
		backend.lastTurns.CompareAndDelete(queue, turn)
		close(turn)
	}
}

// stageSubmission makes one call of the core. updates gets the later states of the receipt.
func (backend *backend) stageSubmission(
	ctx context.Context, submission outbox.Submission, storeDeadline time.Time,
) (receipt outbox.Receipt, updates chan outbox.Receipt, err error) {
	driver := backend.driver
	err = backend.callCore(func(now clock.Local) (err error) {
		// The checks are under the driver's mutex, so that nothing is stored after a revocation
		// has returned, and no key is erased before the lookup.
		if err := api.CheckCaller(ctx); err != nil {
			return err
		}
		submission.IsLookup = submission.IsLookup || !storeDeadline.IsZero() && time.Now().After(storeDeadline)
		if !submission.IsLookup && !submission.IsPublic && !submission.AcceptsExposure {
			submission.Refusal = backend.checkExposure(now)
		}
		submission.Refusal = cmp.Or(backend.drain.checkActive(), submission.Refusal)
		receipt, err = driver.core.Submit(now, submission)
		if submission.EncodePayload != nil {
			backend.conversationLog.HandleSubmission(receipt, err)
		}
		if err == nil {
			updates = driver.watchers.add(receipt.ID)
		}
		return backend.addCause(now, err)
	})
	return receipt, updates, err
}
