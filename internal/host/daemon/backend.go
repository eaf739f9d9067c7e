package daemon

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/api"
	"treecast/internal/host/archivehost"
	"treecast/internal/host/conversation"
	"treecast/internal/host/transport"
)

// revocationCheckInterval bounds how long a submitter keeps waiting at a revoked desk.
const revocationCheckInterval = 2 * time.Second

var errStopped = errors.New("the node is shutting down")

// backend implements api.Backend on a driver.
type backend struct {
	driver          *driver
	conversationLog *conversation.Log
	archive         *archivehost.Host
	getStoreError   func() error
	getOutboxError  func() error
	getReadError    func() error
	getCounts       func() transport.Counts
	// getInvalidRosterCount counts the refused rosters that never reached the core.
	getInvalidRosterCount func() uint64
	getKeyWarnings        func() []node.Warning
	// listCauses returns why a node with this status cannot work.
	listCauses func(node.Status) []node.Warning
	// readCoreStatus and checkExposure are those of the daemon.
	readCoreStatus func(clock.Local) node.Status
	checkExposure  func(clock.Local) error
	// recordReport gets each receipt that is returned to a client.
	recordReport func(outbox.Receipt)
	// editWarnings is Options.EditWarnings.
	editWarnings func([]node.Warning) []node.Warning
	// drain is Options.Drain.
	drain *Drain
	// earlierRuns is api.Status.EarlierRuns.
	earlierRuns []outbox.Run
	// rewriteOutbox is outboxWriter.requestRewrite.
	rewriteOutbox func(context.Context) error
	// fail stops the daemon with an error.
	fail func(error)
	// lastTurns has, for each channel name with an unanswered submission, a chan that is closed once the core has answered the latest.
	lastTurns sync.Map
	// isClosed refuses further calls of the core. The driver's mutex guards it.
	isClosed bool
}

// Submit implements api.Backend. At shutdown, ctx ends after the last outbox write.
func (backend *backend) Submit(ctx context.Context, submission outbox.Submission, storeDeadline time.Time, timeout time.Duration) (outbox.Receipt, error) {
	driver := backend.driver
	receipt, updates, err := backend.stageInOrder(ctx, submission, storeDeadline)
	if err != nil {
		return outbox.Receipt{}, err
	}
	defer func() {
		driver.mutex.Lock()
		defer driver.mutex.Unlock()
		driver.watchers.remove(receipt.ID, updates)
	}()

	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The timeout does not apply while the outbox write is in progress.
	if receipt = waitWhileInState(ctx, outbox.StateStoring, receipt, updates); receipt.State == outbox.StateStoring {
		return outbox.Receipt{}, fmt.Errorf("stopped waiting for the outbox write: %w", context.Cause(ctx))
	}
	for receipt.State == outbox.StatePending {
		intervalCtx, cancelInterval := context.WithTimeout(waitCtx, revocationCheckInterval)
		receipt = waitWhileInState(intervalCtx, outbox.StatePending, receipt, updates)
		if cancelInterval(); waitCtx.Err() != nil {
			break
		}
		if receipt.State == outbox.StatePending && backend.isRevoked() {
			return outbox.Receipt{}, fmt.Errorf("the operator has revoked this desk; broadcast %s stays stored, "+
				"and is sent again only if the desk rejoins before it expires", receipt.ID)
		}
	}
	if receipt.State == outbox.StatePending {
		// A closed backend leaves the receipt as it is.
		_ = backend.callCore(func(clock.Local) error {
			latest, _ := driver.core.GetReceipt(receipt.ID)
			receipt.HasSpread = latest.HasSpread
			return nil
		})
	}
	backend.recordReport(receipt)
	return receipt, nil
}

// getCoreStatus returns the zero Status once the backend is closed.
func (backend *backend) getCoreStatus() (status node.Status) {
	_ = backend.callCore(func(now clock.Local) error {
		status = backend.driver.core.GetStatus(now)
		return nil
	})
	return status
}

// isRevoked is false for a revocation that a pending key will end.
func (backend *backend) isRevoked() bool {
	warnings := backend.getCoreStatus().Warnings
	if backend.editWarnings != nil {
		warnings = backend.editWarnings(warnings)
	}
	return slices.ContainsFunc(warnings, func(warning node.Warning) bool { return warning.Code == client.WarningRevoked })
}

// addCause extends the busy answer of a node that cannot work by its diagnosis.
func (backend *backend) addCause(now clock.Local, err error) error {
	busyErr, isBusy := errors.AsType[*outbox.BusyError](err)
	if !isBusy || busyErr.IsStarting {
		return err
	}
	status := backend.driver.core.GetStatus(now)
	causes := backend.listCauses(status)
	if len(causes) == 0 || !status.MayBeCutOff() {
		return err
	}
	return &outbox.BusyError{Reason: busyErr.Reason + "; " + causes[0].Message, RetryAfter: busyErr.RetryAfter}
}

// waitWhileInState returns the latest receipt once it has left state or ctx has ended.
func waitWhileInState(ctx context.Context, state outbox.State, receipt outbox.Receipt, updates <-chan outbox.Receipt) outbox.Receipt {
	for receipt.State == state {
		select {
		case receipt = <-updates:
		case <-ctx.Done():
			if len(updates) == 0 {
				return receipt
			}
		}
	}
	return receipt
}

// GetReceipt implements api.Backend.
func (backend *backend) GetReceipt(_ context.Context, id message.ID) (receipt outbox.Receipt, exists bool, err error) {
	err = backend.callCore(func(clock.Local) error {
		receipt, exists = backend.driver.core.GetReceipt(id)
		return nil
	})
	backend.recordReport(receipt)
	return receipt, exists, err
}

// GetStatus implements api.Backend.
func (backend *backend) GetStatus(context.Context) (status api.Status, err error) {
	err = backend.callCore(func(now clock.Local) error {
		status.Status = backend.readCoreStatus(now)
		status.NeedsConsent = backend.checkExposure(now) != nil
		status.SetWallTime(clock.Local(time.Now().UnixNano()))
		status.Counters[counter.RosterRefused] += backend.getInvalidRosterCount()
		status.Warnings = slices.Concat(backend.listCauses(status.Status), status.Warnings, backend.getKeyWarnings())
		status.StoreError, status.ReadError = backend.getStoreError(), backend.getReadError()
		return nil
	})
	if status.Run, status.EarlierRuns = ReadRun(), backend.earlierRuns; backend.archive != nil {
		status.Archive = backend.archive.GetStatus()
	}
	// StoreError is in the metrics, where the time of a failed write would mark a sender.
	if outboxErr := backend.getOutboxError(); outboxErr != nil && status.StoreError == nil {
		status.Warnings = append(status.Warnings, node.Warning{
			Code: string(client.CodeStorageFailed), Message: "this node can neither store nor erase broadcasts: " + outboxErr.Error(),
		})
	}
	if backend.drain.checkActive() != nil {
		status.IsReady, status.Warnings = false, append(status.Warnings, warningStopping)
	}
	if backend.editWarnings != nil {
		status.Warnings = backend.editWarnings(status.Warnings)
	}
	for index, value := range backend.getCounts() {
		name, help := transport.Counter(index).Describe()
		status.TransportCounters = append(status.TransportCounters, api.Counter{Name: name, Help: help, Value: value})
	}
	return status, err
}

func (driver *driver) getRosterAndStatus() (members *roster.Roster, status node.Status) {
	driver.runEvent(func(now clock.Local) { members, status = driver.roster, driver.core.GetStatus(now) })
	return members, status
}

// callCore runs call as an event unless the backend is closed.
func (backend *backend) callCore(call func(now clock.Local) error) (err error) {
	// net/http would swallow a panic and leave the core running in an unknown state.
	defer func() {
		if cause := recover(); cause != nil {
			backend.fail(fmt.Errorf("core panicked: %v\n%s", cause, debug.Stack()))
			err = errStopped
		}
	}()
	driver := backend.driver
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	if backend.isClosed {
		return errStopped
	}
	driver.runEventLocked(func(now clock.Local) { err = call(now) })
	return err
}

// close makes every later call fail.
func (backend *backend) close() {
	backend.driver.mutex.Lock()
	defer backend.driver.mutex.Unlock()
	backend.isClosed = true
}
