package outbox

import (
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/message"
)

// ErrNotCancellable is wrapped by every error of CancelBroadcast. One that may pass also wraps a *BusyError.
var ErrNotCancellable = errors.New("the broadcast cannot be cancelled")

// CancelBroadcast erases a pending broadcast that has certainly not left, and ends its channel.
// Its receipt has StateCancelled once that is stored.
func (outbox *Outbox) CancelBroadcast(id message.ID) error {
	cancelled := outbox.entriesByID[id]
	switch {
	case cancelled != nil && cancelled.Receipt.State == StateCancelled:
		return nil
	case cancelled == nil || !cancelled.isCertainlyUnsent() || outbox.Inbox.IsPooled(id):
		return fmt.Errorf("%w: it may have left this node", ErrNotCancellable)
	case slices.ContainsFunc(outbox.entries, func(e *entry) bool {
		return !e.isFinal() && e.Receipt.Tag == cancelled.Receipt.Tag && e.Receipt.Sequence > cancelled.Receipt.Sequence
	}):
		return fmt.Errorf("%w: later broadcasts of its channel need it; cancel those first", ErrNotCancellable)
	case slices.ContainsFunc(outbox.entries, func(e *entry) bool { return slices.Contains(e.amendedIDs, id) }):
		return fmt.Errorf("%w: its later corrections or retraction would then be sent without it; cancel those first", ErrNotCancellable)
	case cancelled.phase == phaseWaiting:
		if err := outbox.checkLostState(cancelled); err != nil {
			return err
		}
	}
	outbox.endChannel(cancelled.Receipt.Tag, endCancelled)
	cancelled.Receipt.Remaining = 0
	outbox.finishBroadcast(cancelled, StateCancelled)
	outbox.RequestWrite()
	return nil
}

func (e *entry) isCertainlyUnsent() bool {
	return e.Receipt.State == StatePending && e.IsCancellable && e.Renewal.IsUnsent && (e.phase == phaseDue || e.phase == phaseWaiting) &&
		(e.Search.Result == SearchOpen || e.Search.Result == SearchGapBeforeSending)
}

// listLongWaits returns the broadcasts whose wait, or that of one which they await, outlasts the next writes. Only those
// get Record.AwaitsWrite, so it ends early enough to delay no burst, whose time would show the wait.
func (outbox *Outbox) listLongWaits() map[*entry]bool {
	isWaiting, isChannelWaiting := map[*entry]bool{}, map[message.Tag]bool{}
	for _, e := range outbox.entries {
		if e.isFinal() || !outbox.isAnonymous(e) {
			continue
		}
		hasOwnWait := e.isResumed || outbox.presence.isAway || outbox.tickedAt.Add(WriteInterval+MinVisibleOutage) < max(e.heldUntil, e.deferral.until)
		if hasOwnWait && e.phase != phaseReturned || isChannelWaiting[e.Receipt.Tag] ||
			outbox.isAnyAmended(e, func(amended *entry) bool { return isWaiting[amended] && !e.retracts(amended) }) {
			isWaiting[e], isChannelWaiting[e.Receipt.Tag] = true, true
		}
	}
	return isWaiting
}

// checkLostState searches for a resumed broadcast before its first decision does. A later state than the stored one may have sent it.
func (outbox *Outbox) checkLostState(resumed *entry) error {
	switch found, err := outbox.Inbox.FindLogged(resumed.Message.Fingerprint(), resumed.Message.Form()); {
	case found.IsLogged:
		return fmt.Errorf("%w: it has left this node", ErrNotCancellable)
	case err != nil || !outbox.wasReady || !outbox.isScanned(resumed.Search.Position):
		return fmt.Errorf("%w: %w", ErrNotCancellable, &BusyError{Reason: "this node has restarted, and is still checking that the broadcast has not left", RetryAfter: busyRetryDelay})
	}
	return nil
}
