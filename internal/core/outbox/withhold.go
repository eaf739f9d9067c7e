package outbox

import (
	"slices"

	"treecast/internal/format/clock"
)

// A broadcast is withheld if another attempt would probably name its sender. It can still be
// accepted if an earlier attempt has arrived. Otherwise it fails, so that its user can submit it anew.

// WithholdingReason describes the state in which Outbox.HasWithheld is true.
const WithholdingReason = "a broadcast has failed because sending it any further would have revealed its sender; " +
	"if it is not in the inbox, submit it again later"

// failWithheld fails withheld and its successors, which no node could deliver, and ends their channel.
func (outbox *Outbox) failWithheld(now clock.Local, withheld *entry) {
	outbox.endChannel(withheld.Receipt.Tag)
	for _, later := range outbox.entries[slices.Index(outbox.entries, withheld):] {
		if later.Receipt.Tag != withheld.Receipt.Tag || later.isFinal() {
			continue
		}
		if later.IsWithheld = true; !later.isStoring() {
			outbox.finish(now, later, StateFailed)
		}
	}
}

// HasWithheld reports whether a withheld broadcast has failed in this process, and still has its receipt.
func (outbox *Outbox) HasWithheld() bool {
	return slices.ContainsFunc(outbox.entries, func(e *entry) bool { return e.IsWithheld && e.Receipt.State == StateFailed })
}
