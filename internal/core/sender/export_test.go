package sender

import "treecast/internal/format/message"

func (sender *Sender) ChargeChannel(tag message.Tag, bits float64) {
	sender.account.chargeChannel(tag, bits)
}

// HasDeferred reports whether the outbox warns of a deferral.
func (sender *Sender) HasDeferred() bool { return sender.GetDeferralWarning() != "" }

// ClearDeferrals lets a test see the rules that a deferral would hide, because it sends every broadcast in windows.
func (sender *Sender) ClearDeferrals() {
	for _, e := range sender.store.List() {
		e.deferral = deferral{}
	}
}

func (sender *Sender) RequestWrite() { sender.store.RequestWrite() }
