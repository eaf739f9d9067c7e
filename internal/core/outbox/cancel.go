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
	case cancelled == nil || cancelled.Receipt.State != StatePending || !cancelled.IsCancellable || !cancelled.Renewal.IsUnsent:
		return fmt.Errorf("%w: it may have left this node", ErrNotCancellable)
	case slices.ContainsFunc(outbox.entries, func(e *entry) bool {
		return !e.isFinal() && e.Receipt.Tag == cancelled.Receipt.Tag && e.Receipt.Sequence > cancelled.Receipt.Sequence
	}):
		return fmt.Errorf("%w: later broadcasts of its channel need it; cancel those first", ErrNotCancellable)
	}
	outbox.endChannel(cancelled.Receipt.Tag, endCancelled)
	cancelled.Receipt.Remaining = 0
	outbox.finishBroadcast(cancelled, StateCancelled)
	return nil
}
