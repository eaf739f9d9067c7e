package outbox

import (
	"math"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// A pending message whose hour has passed is renewed: it is signed again for the present hour, with the
// same ID. Inboxes deliver only one version, so it does not matter who has kept an earlier attempt.

// One in coverPeriod new messages is signed in message.FormRenewed, so that the form is weak evidence of a
// wait. Each such message costs every node a search of all its keys, and its sender the time of a tree.
const coverPeriod = 256

// expiryMargin is the least lifetime with which a renewable message leaves, so that it reaches every node in time.
const expiryMargin = 10 * time.Minute

// unboundedHour is the last hour of a message that can be renewed however long it waits.
const unboundedHour = message.Hour(math.MaxUint32)

// Renewal is what the renewal of a message needs.
type Renewal struct {
	Key message.ChannelKey
	// FirstHour is the hour of the first version that may have left.
	FirstHour message.Hour
	// IsUnsent: no cell with the message has left, as far as this node knows.
	IsUnsent bool
}

// signSubmission returns the next message of channel.
func (outbox *Outbox) signSubmission(now clock.Network, channel Channel, isLast bool, submission Submission) (*message.Message, Renewal, error) {
	last := channel.Last
	draft := message.Draft{
		Predecessor: last, Form: message.FormOriginal,
		Hour: outbox.selectHour(now, submission.Seed), IsLast: isLast, Payload: submission.Payload,
	}
	switch {
	case !outbox.hidesPassedHour(channel.IsUnlimited):
	case last.Hour >= message.GetHour(now) && outbox.findPending(channel.Tag) != nil:
		// It looks like a successor that was renewed together with its predecessor.
		draft.Hour, draft.Form = last.Hour, max(last.Form, message.FormOriginal)
	case outbox.random.IntN(coverPeriod) == 0:
		draft.Form = message.FormRenewed
	}
	signed, err := draft.Sign(outbox.Roster.NetworkID(), channel.Key)
	if err != nil {
		return nil, Renewal{}, err
	}
	return signed, Renewal{Key: channel.Key, FirstHour: signed.Hour(), IsUnsent: true}, nil
}

// hidesPassedHour reports whether a message is renewed as soon as its hour has passed. Any other is renewed only near its expiry.
func (outbox *Outbox) hidesPassedHour(isUnlimited bool) bool {
	return !isUnlimited && outbox.Roster.HasRenewableMessages()
}

func (outbox *Outbox) getLifetime() message.Hour {
	return message.Hour(outbox.Roster.Parameters.MessageLifetimeHours)
}

func (outbox *Outbox) getExpiry(hour message.Hour) clock.Network {
	return (hour + 1 + outbox.getLifetime()).Start()
}

// getFirstHour returns the earliest hour for which a message is renewed.
func (outbox *Outbox) getFirstHour() message.Hour {
	return max(message.GetHour(outbox.readyAt.Network), outbox.Inbox.Chain.Head().FirstOpenHour)
}

// getLastHour returns the latest hour for which pending can be renewed. A renewed version is delivered only if it is listed, so the
// directories' index prevents a second delivery, unless it lacks the first listing.
func (outbox *Outbox) getLastHour(pending *entry) message.Hour {
	if pending.ArrivalCount >= maxArrivalCount && !pending.Renewal.IsUnsent {
		return min(pending.Renewal.FirstHour+outbox.getLifetime(), outbox.getLastHarmlessHour(pending))
	}
	return outbox.getLastHarmlessHour(pending)
}

// needsRenewal reports whether the present version of pending must not leave any more.
func (outbox *Outbox) needsRenewal(pending *entry) bool {
	// A rebuilt index closes hours that have not expired.
	isExpiring := outbox.readyAt.Network.Add(expiryMargin) >= outbox.getExpiry(pending.Message.Hour()) || pending.Message.Hour() < outbox.Inbox.Chain.Head().FirstOpenHour
	if outbox.hidesPassedHour(pending.IsUnlimited) {
		return pending.Message.IsRenewable() && (isExpiring || outbox.hasPassedHour(pending))
	}
	// Its last version can leave for as long as the chain keeps its hour open.
	return pending.Message.IsRenewable() && isExpiring && outbox.getFirstHour() <= outbox.getLastHour(pending)
}

// canSend reports whether pending has a version that may leave, or can get one.
func (outbox *Outbox) canSend(pending *entry) bool {
	if outbox.needsRenewal(pending) {
		return !pending.IsWithheld && outbox.getFirstHour() <= outbox.getLastHour(pending)
	}
	return !pending.IsWithheld && pending.Message.Hour() >= outbox.Inbox.Chain.Head().FirstOpenHour && !outbox.isRenewedTooFar(pending)
}

// renewChannel renews first and its successors, for one hour. They are sent only once that is
// stored, because a later successor must not refer to an earlier version.
func (outbox *Outbox) renewChannel(now clock.Network, first *entry) {
	tag, hour := first.Receipt.Tag, max(outbox.drawHour(now), outbox.getFirstHour())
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
		if hour > outbox.getLastHour(waiting) || predecessor.Sequence+1 != waiting.Receipt.Sequence {
			return
		}
		renewed, err := waiting.Message.Renew(outbox.Roster.NetworkID(), waiting.Renewal.Key, predecessor, 0, hour)
		if err != nil {
			waiting.IsWithheld = true // its stored key is wrong
			return
		}
		if waiting.Message, waiting.withToken, waiting.hasTokenBurst = renewed, nil, false; waiting.phase == phaseSending {
			waiting.phase = phaseWaiting
		}
		if waiting.Renewal.IsUnsent && (waiting.IsCancellable || !waiting.hasGap()) {
			waiting.SubmittedAt, waiting.Renewal.FirstHour = now, hour
		}
		waiting.isRenewalUnstored, predecessor = true, renewed.Reference()
		outbox.amendChannel(tag, func(channel *Channel) {
			if channel.Last.Digest == predecessor.Digest {
				channel.Last = predecessor
			}
		})
	}
}

// confirmRenewals follows the write of stored.
func (outbox *Outbox) confirmRenewals(stored *Snapshot) {
	for _, e := range outbox.entries {
		e.isRenewalUnstored = e.isRenewalUnstored &&
			!slices.ContainsFunc(stored.Records, func(record Record) bool { return record.Message == e.Message })
	}
}

// RecordEmission notes that a cell with sent has left, and with the successors that share its tree.
func (outbox *Outbox) RecordEmission(now clock.Local, sent *message.Message) {
	for _, e := range outbox.entries {
		if e.Receipt.ID == sent.ID() || e.carrierID == sent.ID() {
			outbox.markSent(now, e)
		}
	}
}

func (outbox *Outbox) markSent(now clock.Local, sent *entry) {
	if sent.Renewal.IsUnsent {
		sent.Renewal.IsUnsent, sent.firstSentAt = false, now
	}
}

// reviewEmissions takes the cells of pending not to have left if the node has been cut off since before the first.
func (outbox *Outbox) reviewEmissions(pending *entry) {
	if !outbox.conditions.isReady() && outbox.conditions.LastReplyAt < pending.firstSentAt {
		pending.Renewal.IsUnsent, pending.firstSentAt = true, 0
	}
}
