package outbox

import "treecast/internal/format/message"

func (outbox *Outbox) ChargeChannel(tag message.Tag, bits float64) { outbox.chargeChannel(tag, bits) }

// HasDeferred reports whether the outbox warns of a deferral.
func (outbox *Outbox) HasDeferred() bool { return outbox.GetDeferralWarning() != "" }
