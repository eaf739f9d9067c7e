package sender

import (
	"errors"
	"fmt"
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// CancelBroadcast erases a pending broadcast that has certainly not left, and ends its channel.
// Its receipt has StateCancelled once that is stored.
func (sender *Sender) CancelBroadcast(id message.ID) error {
	cancelled := sender.store.Find(id)
	if cancelled != nil && cancelled.Receipt.State == outbox.StateCancelled {
		return nil
	}
	switch err := sender.checkUnsent(cancelled); {
	case err != nil:
		return err
	case slices.ContainsFunc(sender.store.List(), cancelled.precedes):
		return fmt.Errorf("%w: later broadcasts of its channel need it; cancel those first", outbox.ErrNotCancellable)
	case slices.ContainsFunc(sender.store.List(), func(e *tip) bool { return slices.Contains(e.amendedIDs, id) }):
		return fmt.Errorf("%w: its later corrections or retraction would then be sent without it; cancel those first", outbox.ErrNotCancellable)
	}
	cancelled.withdraw(outbox.StateCancelled)
	return nil
}

// CancelWithDependents is CancelBroadcast for a broadcast that others need. In the same write, it ends the later broadcasts of the
// channel, which it returns, and cancels the unsent amendments of all of them. After an error, nothing has changed.
func (sender *Sender) CancelWithDependents(id message.ID) (successors []outbox.Successor, err error) {
	first := sender.store.Find(id)
	if first != nil && first.Receipt.State == outbox.StateCancelled {
		return nil, nil
	}
	if err := sender.checkUnsent(first); err != nil {
		return nil, err
	}
	finalStates := map[*tip]outbox.State{first: outbox.StateCancelled}
	isEnding := func(e *tip) bool { return finalStates[e] > outbox.StatePending }
	for _, dependent := range sender.store.List() { // An amendment follows what it amends.
		isSuccessor := first.precedes(dependent)
		if !isSuccessor && !dependent.isAnyAmended(isEnding) {
			continue
		}
		err := sender.checkUnsent(dependent)
		if _, isBusy := errors.AsType[*outbox.BusyError](err); isBusy {
			return nil, err
		}
		if err == nil {
			finalStates[dependent] = outbox.StateCancelled
		} else if isSuccessor {
			finalStates[dependent] = outbox.StateFailed
		}
		if isSuccessor {
			successors = append(successors, outbox.Successor{Message: dependent.Message, State: finalStates[dependent]})
		}
	}
	for _, e := range sender.store.List() {
		if isEnding(e) {
			e.withdraw(finalStates[e])
		}
	}
	return successors, nil
}

// precedes reports whether later is a pending broadcast of the channel of t that follows it.
func (t *tip) precedes(later *tip) bool {
	return !later.IsFinal() && later.Receipt.Tag == t.Receipt.Tag && later.Receipt.Sequence > t.Receipt.Sequence
}

// checkUnsent returns nil if e, which may be nil, is stored and has certainly not left.
func (sender *Sender) checkUnsent(e *tip) error {
	switch {
	case e != nil && e.IsStoring():
		return fmt.Errorf("%w: %w", outbox.ErrNotCancellable, &outbox.BusyError{Reason: "this node is still storing the broadcast, or one that needs it", RetryAfter: outbox.WriteInterval})
	case e == nil || !e.isCertainlyUnsent() || sender.Inbox.IsPooled(e.Receipt.ID):
		return fmt.Errorf("%w: it may have left this node", outbox.ErrNotCancellable)
	case e.phase == phaseWaiting:
		return sender.checkLostState(e)
	}
	return nil
}

// withdraw ends t and its channel at a client's request.
func (t *tip) withdraw(state outbox.State) {
	t.store.Channels.End(t.Receipt.Tag, outbox.EndCancelled)
	t.Receipt.Remaining = 0
	t.finish(state)
	t.store.RequestWrite()
}

func (t *tip) isCertainlyUnsent() bool {
	return t.Receipt.State == outbox.StatePending && t.IsCancellable && t.Renewal.IsUnsent && (t.phase == phaseDue || t.phase == phaseWaiting) &&
		(t.Search.Result == outbox.SearchOpen || t.Search.Result == outbox.SearchGapBeforeSending)
}

// checkLostState searches for a resumed broadcast before its first decision does. A later state than the stored one may have sent it.
func (sender *Sender) checkLostState(resumed *tip) error {
	switch found, err := sender.Inbox.FindLogged(resumed.Message.Fingerprint(), resumed.Message.Form()); {
	case found.IsLogged:
		return fmt.Errorf("%w: it has left this node", outbox.ErrNotCancellable)
	case err != nil || !sender.uptime.isAvailable() || !sender.scanner.isScanned(resumed.Search.Position):
		return fmt.Errorf("%w: %w", outbox.ErrNotCancellable, &outbox.BusyError{Reason: "this node has restarted, and is still checking that the broadcast has not left", RetryAfter: busyRetryDelay})
	}
	return nil
}
