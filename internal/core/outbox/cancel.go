package outbox

import (
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/message"
)

// ErrNotCancellable is wrapped by every error of CancelBroadcast.
var ErrNotCancellable = errors.New("the broadcast cannot be cancelled")

// CancelBroadcast erases a pending broadcast that has certainly not left, and ends its channel.
// Its receipt has StateCancelled once that is stored.
func (outbox *Outbox) CancelBroadcast(id message.ID) error {
	cancelled := outbox.entriesByID[id]
	switch {
	case cancelled != nil && cancelled.Receipt.State == StateCancelled:
		return nil
	case cancelled == nil || !cancelled.isCertainlyUnsent():
		return fmt.Errorf("%w: it may have left this node", ErrNotCancellable)
	case slices.ContainsFunc(outbox.entries, func(e *entry) bool {
		return !e.isFinal() && e.Receipt.Tag == cancelled.Receipt.Tag && e.Receipt.Sequence > cancelled.Receipt.Sequence
	}):
		return fmt.Errorf("%w: later broadcasts of its channel need it; cancel those first", ErrNotCancellable)
	}
	outbox.endChannel(cancelled.Receipt.Tag, endCancelled)
	cancelled.Receipt.Remaining = 0
	outbox.finishBroadcast(cancelled, StateCancelled)
	outbox.RequestWrite()
	return nil
}

// isCertainlyUnsent needs phaseDue, which a resumed broadcast reaches only once neither the pool nor
// the chain has it. A later state than the stored one may have sent it.
func (e *entry) isCertainlyUnsent() bool {
	return e.Receipt.State == StatePending && e.IsCancellable && e.Renewal.IsUnsent && e.phase == phaseDue && e.Search.Result == SearchOpen
}
