package outbox

import "treecast/internal/format/message"

// resignAsSingle replaces a message that the chain cannot list by a single one with the same payload. The receipt
// keeps the ID that the client has, and follows the listing of the replacement.
func (outbox *Outbox) resignAsSingle(pending *entry) {
	var key message.ChannelKey
	_, _ = outbox.Random.Read(key[:]) // Source.Read never fails
	now := outbox.readyAt.Network
	draft := message.Draft{Form: message.FormOriginal, Hour: outbox.drawHour(now), Payload: pending.Message.Payload()}
	signed, err := draft.Sign(outbox.Roster.NetworkID(), key)
	if err != nil {
		outbox.failChannel(pending.Receipt.Tag, pending.Receipt.Sequence)
		return
	}
	start := outbox.getSearchStart()
	pending.Message, pending.SubmittedAt, pending.Search = signed, now, Search{Position: start, Start: start}
	pending.Renewal = Renewal{Key: key, FirstHour: signed.Hour(), IsUnsent: true}
	pending.transmission = transmission{phase: phaseDue, isRenewalUnstored: true, draw: pending.draw, hourBeforeEpoch: signed.Hour()}
	outbox.entriesByID[signed.ID()] = pending
}
