package daemon

import (
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// receiptWatchers routes state changes to waiting submitters. Several wait for
// one broadcast when a submission is repeated with its idempotency key. The
// driver's mutex guards it.
type receiptWatchers map[message.ID][]chan outbox.Receipt

// add returns a channel that holds the broadcast's latest unread receipt.
func (watchers receiptWatchers) add(id message.ID) chan outbox.Receipt {
	updates := make(chan outbox.Receipt, 1)
	watchers[id] = append(watchers[id], updates)
	return updates
}

func (watchers receiptWatchers) remove(id message.ID, updates chan outbox.Receipt) {
	watchers[id] = slices.DeleteFunc(watchers[id], func(other chan outbox.Receipt) bool { return other == updates })
	if len(watchers[id]) == 0 {
		delete(watchers, id)
	}
}

func (watchers receiptWatchers) publish(receipt outbox.Receipt) {
	for _, updates := range watchers[receipt.ID] {
		select {
		case <-updates:
		default:
		}
		updates <- receipt
	}
}
