package outbox

import (
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/message"
)

// ErrNotCancellable is wrapped by every error of a cancellation. One that may pass also wraps a *BusyError.
var ErrNotCancellable = errors.New("the broadcast cannot be cancelled")

// CancelBroadcast erases a pending broadcast that has certainly not left, and ends its channel.
// Its receipt has StateCancelled once that is stored.
func (outbox *Outbox) CancelBroadcast(id message.ID) error {
	cancelled := outbox.entriesByID[id]
	if cancelled != nil && cancelled.Receipt.State == StateCancelled {
		return nil
	}
	switch err := outbox.checkUnsent(cancelled); {
	case err != nil:
		return err
	case slices.ContainsFunc(outbox.entries, cancelled.precedes):
		return fmt.Errorf("%w: later broadcasts of its channel need it; cancel those first", ErrNotCancellable)
	case slices.ContainsFunc(outbox.entries, func(e *entry) bool { return slices.Contains(e.amendedIDs, id) }):
		return fmt.Errorf("%w: its later corrections or retraction would then be sent without it; cancel those first", ErrNotCancellable)
	}
	outbox.withdrawBroadcast(cancelled, StateCancelled)
	return nil
}

// Successor is a broadcast that has ended because an earlier one of its channel was cancelled.
type Successor struct {
	Message *message.Message
	// State is StateCancelled, or StateFailed if Message may have left. No node delivers it without its predecessor.
	State State
}

// CancelWithDependents is CancelBroadcast for a broadcast that others need. In the same write, it ends the later broadcasts of the
// channel, which it returns, and cancels the unsent amendments of all of them. After an error, nothing has changed.
func (outbox *Outbox) CancelWithDependents(id message.ID) (successors []Successor, err error) {
	first := outbox.entriesByID[id]
	if first != nil && first.Receipt.State == StateCancelled {
		return nil, nil
	}
	if err := outbox.checkUnsent(first); err != nil {
		return nil, err
	}
	finalStates := map[*entry]State{first: StateCancelled}
	isEnding := func(e *entry) bool { return finalStates[e] > StatePending }
	for _, dependent := range outbox.entries { // An amendment follows what it amends.
		isSuccessor := first.precedes(dependent)
		if !isSuccessor && !outbox.isAnyAmended(dependent, isEnding) {
			continue
		}
		err := outbox.checkUnsent(dependent)
		if _, isBusy := errors.AsType[*BusyError](err); isBusy {
			return nil, err
		}
		if err == nil {
			finalStates[dependent] = StateCancelled
		} else if isSuccessor {
			finalStates[dependent] = StateFailed
		}
		if isSuccessor {
			successors = append(successors, Successor{dependent.Message, finalStates[dependent]})
		}
	}
	for _, e := range outbox.entries {
		if isEnding(e) {
			outbox.withdrawBroadcast(e, finalStates[e])
		}
	}
	return successors, nil
}

// precedes reports whether later is a pending broadcast of the channel of e that follows it.
func (e *entry) precedes(later *entry) bool {
	return !later.isFinal() && later.Receipt.Tag == e.Receipt.Tag && later.Receipt.Sequence > e.Receipt.Sequence
}

// checkUnsent returns nil if e, which may be nil, is stored and has certainly not left.
func (outbox *Outbox) checkUnsent(e *entry) error {
	switch {
	case e != nil && e.isStoring():
		return fmt.Errorf("%w: %w", ErrNotCancellable, &BusyError{Reason: "this node is still storing the broadcast, or one that needs it", RetryAfter: WriteInterval})
	case e == nil || !e.isCertainlyUnsent() || outbox.Inbox.IsPooled(e.Receipt.ID):
		return fmt.Errorf("%w: it may have left this node", ErrNotCancellable)
	case e.phase == phaseWaiting:
		return outbox.checkLostState(e)
	}
	return nil
}

// withdrawBroadcast ends withdrawn and its channel at a client's request.
func (outbox *Outbox) withdrawBroadcast(withdrawn *entry, state State) {
	outbox.endChannel(withdrawn.Receipt.Tag, endCancelled)
	withdrawn.Receipt.Remaining = 0
	outbox.finishBroadcast(withdrawn, state)
	outbox.RequestWrite()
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
