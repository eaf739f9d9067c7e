package outbox

import "treecast/internal/format/message"

func (outbox *Outbox) ChargeChannel(tag message.Tag, bits float64) { outbox.chargeChannel(tag, bits) }

// HasDeferred reports whether the outbox warns of a deferral.
func (outbox *Outbox) HasDeferred() bool { return outbox.GetDeferralWarning() != "" }

// ClearDeferrals lets a test see the rules that a deferral would hide, because it sends every broadcast in windows.
func (outbox *Outbox) ClearDeferrals() {
	for _, e := range outbox.entries {
		e.deferral = deferral{}
	}
}
