package outbox

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// A pending message whose hour has passed is renewed: it is signed again for the present hour, with the
// same ID. Inboxes deliver only one version, so it does not matter who has kept an earlier attempt.

// One in coverPeriod new messages is signed in message.FormRenewed, so that the form is weak evidence of a
// wait. Each such message costs every node a search of all its keys, and its sender the time of a window.
const coverPeriod = 256

// Renewal is what the renewal of a message needs.
type Renewal struct {
	Key message.ChannelKey
	// FirstHour is the hour of the first version.
	FirstHour message.Hour
	// IsUnsent: no cell with the message has left, as far as this node knows.
	IsUnsent bool
}

// signSubmission returns the next message of channel.
func (outbox *Outbox) signSubmission(now clock.Network, channel Channel, isLast bool, submission Submission) (*message.Message, Renewal, error) {
	last := channel.Last
	draft := message.Draft{
		Predecessor: last, FinalSequence: outbox.drawFinalSequence(now, channel),
		Hour: outbox.selectHour(now, submission.Seed), IsLast: isLast, Payload: submission.Payload,
	}
	switch {
	case last.Form == message.FormFixed && (channel.IsUnlimited || !outbox.Roster.HasRenewableMessages()):
	case last.Form != message.FormFixed && draft.FinalSequence < last.Sequence && last.Hour >= message.GetHour(now):
		// A successor must not outlast the version that it refers to while that may yet be renewed:
		// nodes would skip the predecessor as expired. It also looks like one that was renewed with it.
		draft.Hour, draft.Form = last.Hour, last.Form
	case outbox.random.IntN(coverPeriod) == 0:
		draft.Form = message.FormRenewed
	default:
		draft.Form = message.FormOriginal
	}
	signed, err := draft.Sign(outbox.Roster.NetworkID(), channel.Key)
	if err != nil || !signed.IsRenewable() {
		return signed, Renewal{}, err
	}
	return signed, Renewal{Key: channel.Key, FirstHour: signed.Hour(), IsUnsent: true}, nil
}

// getLastHour returns the latest hour for which pending can be renewed.
func (outbox *Outbox) getLastHour(pending *entry) message.Hour {
	return pending.Renewal.FirstHour + outbox.Inbox.GetRenewalSpan()
}

// getFirstExpiry returns the expiry of the first version, or of the stored one if e cannot be renewed.
func (outbox *Outbox) getFirstExpiry(e *entry) clock.Network {
	return outbox.Inbox.GetExpiry(cmp.Or(e.Renewal.FirstHour, e.Message.Hour()))
}

// getExpiry is getFirstExpiry, except that an outage extends it for as long as e can be renewed.
func (outbox *Outbox) getExpiry(e *entry) clock.Network {
	if e.isExpiryExtended && e.Renewal.FirstHour != 0 {
		return outbox.getLastHour(e).Start().Add(time.Hour)
	}
	return outbox.getFirstExpiry(e)
}

// extendExpiry runs during an outage, and with hasResumed at its end. It omits a message whose version may
// have been delivered and has expired meanwhile, because the log cannot show that delivery.
func (outbox *Outbox) extendExpiry(now clock.Network, waiting *entry, hasResumed bool) {
	if firstHour := waiting.Renewal.FirstHour; firstHour == 0 || firstHour >= message.GetHour(now) {
		return
	}
	if waiting.Renewal.IsUnsent || hasResumed && now.Add(expiryMargin) < outbox.Inbox.GetExpiry(waiting.Message.Hour()) {
		waiting.isExpiryExtended = true
	}
}

// needsRenewal reports whether another burst of e would show a passed hour that is not public.
func (outbox *Outbox) needsRenewal(e *entry) bool {
	return !e.isFinal() && !e.hasReturned && e.Message.IsRenewable() && outbox.hasPassedHour(e)
}

// renewChannel renews first and all its successors, for one hour. They are sent only once that is
// stored, because a later successor must not refer to an earlier version.
func (outbox *Outbox) renewChannel(now clock.Network, first *entry) {
	tag, hour := first.Receipt.Tag, outbox.drawHour(now)
	var pending []*entry
	for _, waiting := range outbox.entries[slices.Index(outbox.entries, first):] {
		if waiting.Receipt.Tag == tag && !waiting.isFinal() {
			pending, hour = append(pending, waiting), max(hour, waiting.Message.Hour())
		}
	}
	hour = min(hour, outbox.getLastHour(first))
	predecessor := first.Message.PredecessorReference()
	for _, waiting := range pending {
		hour = max(hour, waiting.Message.Hour()) // the lookup of an original omits earlier hours
		if predecessor.Sequence+1 != waiting.Receipt.Sequence {
			predecessor = waiting.Message.PredecessorReference() // the one between them has failed
		}
		channel := Channel{Tag: tag, Last: predecessor, FailedSequence: outbox.findFailedSequence(waiting.Message)}
		renewed, err := waiting.Message.Renew(outbox.Roster.NetworkID(), waiting.Renewal.Key, predecessor, outbox.drawFinalSequence(now, channel), hour)
		if err != nil {
			waiting.IsWithheld = true // its stored key is wrong
			return
		}
		waiting.Message, waiting.withToken, waiting.hasTokenBurst, waiting.attemptsLeft = renewed, nil, false, 0
		if waiting.Renewal.IsUnsent {
			// No gap of the log hides an earlier delivery, so the message can be accepted if it comes back.
			waiting.SubmittedAt, waiting.wasInGap, waiting.wasUnconfirmable = now, false, false
		}
		waiting.isRenewalUnstored, outbox.writer.isDirty, predecessor = true, true, renewed.Reference()
		outbox.amendChannel(tag, func(channel *Channel) {
			if channel.Last.Digest == predecessor.Digest {
				channel.Last = predecessor
			}
		})
	}
}

// mayBeRenewedAfterGap reports whether renewChannel has reset the SubmittedAt of stored, and a time gap may follow the first one.
// That gap hides a delivery if Renewal.IsUnsent was wrong, as after a cut of the downlink alone.
func (outbox *Outbox) mayBeRenewedAfterGap(stored Record) bool {
	firstHour := stored.Renewal.FirstHour
	return firstHour != 0 && message.GetHour(stored.SubmittedAt) > firstHour &&
		outbox.Log.Progress().MissedUntil > firstHour.Start().Add(-maxPostdating)
}

// findFailedSequence returns the sequence of successor's predecessor if that may have failed, and otherwise 0.
// Its receipt and its channel can both be erased, so one that successor does not state as final counts too.
func (outbox *Outbox) findFailedSequence(successor *message.Message) uint32 {
	tag, sequence := successor.Tag(), successor.Sequence()-1
	if index := findTag(outbox.channels, tag); successor.FinalSequence() < sequence || index >= 0 && outbox.channels[index].FailedSequence == sequence {
		return sequence
	}
	for _, e := range outbox.entries {
		if e.Receipt.Tag == tag && e.Receipt.Sequence == sequence && e.Receipt.State == StateFailed {
			return sequence
		}
	}
	return 0
}

// confirmRenewals follows the write of stored.
func (outbox *Outbox) confirmRenewals(stored *Snapshot) {
	for _, e := range outbox.entries {
		e.isRenewalUnstored = e.isRenewalUnstored &&
			!slices.ContainsFunc(stored.Records, func(record Record) bool { return record.Message == e.Message })
	}
}

// RecordEmission notes that a cell with sent has left, and with the successors that share its window.
func (outbox *Outbox) RecordEmission(now clock.Local, sent *message.Message) {
	for _, e := range outbox.entries {
		if e.Renewal.IsUnsent && e.Receipt.Tag == sent.Tag() && (e.Receipt.ID == sent.ID() || e.windowID == sent.ID()) {
			e.Renewal.IsUnsent, e.firstSentAt, outbox.writer.isDirty = false, now, true
		}
	}
}

// reviewEmissions takes the cells of pending not to have left if the node has been cut off since before the first.
func (outbox *Outbox) reviewEmissions(pending *entry) {
	if outbox.conditions.NotReadyReason != "" && outbox.conditions.LastReplyAt < pending.firstSentAt {
		pending.Renewal.IsUnsent, pending.firstSentAt, outbox.writer.isDirty = true, 0, true
	}
}
