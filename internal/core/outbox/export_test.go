package outbox

import "treecast/internal/format/message"

func (outbox *Outbox) ChargeChannel(tag message.Tag, bits float64) { outbox.chargeChannel(tag, bits) }
