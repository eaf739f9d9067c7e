package sender

import (
	"math"
	"slices"
	"time"

	"treecast/internal/core/outbox"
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

// signSubmission returns the next message of channel.
func (env *environment) signSubmission(now clock.Network, channel outbox.Channel, isLast bool, submission outbox.Submission) (*message.Message, outbox.Renewal, error) {
	last := channel.Last
	draft := message.Draft{
		Predecessor: last, Form: message.FormOriginal,
		Hour: env.selectHour(now, submission.Seed), IsLast: isLast, Payload: submission.Payload,
	}
	switch {
	case !env.hidesPassedHour(channel.IsUnlimited):
	case last.Hour >= message.GetHour(now) && env.store.FindFirstPending(channel.Tag) != nil:
		// It looks like a successor that was renewed together with its predecessor.
		draft.Hour, draft.Form = last.Hour, max(last.Form, message.FormOriginal)
	case env.random.IntN(coverPeriod) == 0:
		draft.Form = message.FormRenewed
	}
	signed, err := draft.Sign(env.Roster.NetworkID(), channel.Key)
	if err == nil && submission.SignPayload != nil {
		draft.Payload = slices.Concat(draft.Payload, submission.SignPayload(channel.Key, signed.ID()))
		signed, err = draft.Sign(env.Roster.NetworkID(), channel.Key)
	}
	if err != nil {
		return nil, outbox.Renewal{}, err
	}
	return signed, outbox.Renewal{Key: channel.Key, FirstHour: signed.Hour(), IsUnsent: true}, nil
}

// hidesPassedHour reports whether a message is renewed as soon as its hour has passed. Any other is renewed only near its expiry.
func (env *environment) hidesPassedHour(isUnlimited bool) bool {
	return !isUnlimited && env.Roster.HasRenewableMessages()
}

func (env *environment) getLifetime() message.Hour {
	return message.Hour(env.Roster.Parameters.MessageLifetimeHours)
}

func (env *environment) getExpiry(hour message.Hour) clock.Network {
	return (hour + 1 + env.getLifetime()).Start()
}

// getFirstHour returns the earliest hour for which a message is renewed.
func (env *environment) getFirstHour() message.Hour {
	return max(message.GetHour(env.readyAt.Network), env.Inbox.Chain.Head().FirstOpenHour)
}

// getLastHour returns the latest hour for which t can be renewed. A renewed version is delivered only if it is listed, so the
// directories' index prevents a second delivery, unless it lacks the first listing.
func (t *tip) getLastHour() message.Hour {
	if t.ArrivalCount >= maxArrivalCount && !t.Renewal.IsUnsent {
		return min(t.Renewal.FirstHour+t.getLifetime(), t.getLastHarmlessHour())
	}
	return t.getLastHarmlessHour()
}

// needsRenewal reports whether the present version of t must not leave any more.
func (t *tip) needsRenewal() bool {
	// A rebuilt index closes hours that have not expired.
	isExpiring := t.readyAt.Network.Add(expiryMargin) >= t.getExpiry(t.Message.Hour()) || t.Message.Hour() < t.Inbox.Chain.Head().FirstOpenHour
	if t.hidesPassedHour(t.IsUnlimited) {
		return t.Message.IsRenewable() && (isExpiring || t.hasPassedHour())
	}
	// Its last version can leave for as long as the chain keeps its hour open.
	return t.Message.IsRenewable() && isExpiring && t.getFirstHour() <= t.getLastHour()
}

// canSend reports whether t has a version that may leave, or can get one.
func (t *tip) canSend() bool {
	if t.needsRenewal() {
		return !t.IsWithheld && t.getFirstHour() <= t.getLastHour()
	}
	return !t.IsWithheld && t.Message.Hour() >= t.Inbox.Chain.Head().FirstOpenHour && !t.isRenewedTooFar()
}

// renewChannel renews t and its successors, for one hour. They are sent only once that is
// stored, because a later successor must not refer to an earlier version.
func (t *tip) renewChannel(now clock.Network) {
	tag, hour := t.Receipt.Tag, max(t.drawHour(now), t.getFirstHour())
	var pending []*tip
	for _, waiting := range t.store.List()[slices.Index(t.store.List(), t):] {
		if waiting.Receipt.Tag == tag && !waiting.IsFinal() {
			pending, hour = append(pending, waiting), max(hour, waiting.Message.Hour())
		}
	}
	hour = min(hour, t.getLastHour())
	predecessor := t.Message.PredecessorReference()
	for _, waiting := range pending {
		hour = max(hour, waiting.Message.Hour()) // the lookup of an original omits earlier hours
		if hour > waiting.getLastHour() || predecessor.Sequence+1 != waiting.Receipt.Sequence {
			return
		}
		renewed, err := waiting.Message.Renew(t.Roster.NetworkID(), waiting.Renewal.Key, predecessor, 0, hour)
		if err != nil {
			waiting.IsWithheld = true // its stored key is wrong
			return
		}
		waiting.Renew(renewed)
		waiting.withToken, waiting.hasTokenBurst = nil, false
		if waiting.phase == phaseSending {
			waiting.phase = phaseWaiting
		}
		if waiting.Renewal.IsUnsent && (waiting.IsCancellable || !waiting.hasGap()) {
			waiting.SubmittedAt, waiting.Renewal.FirstHour = now, hour
		}
		predecessor = renewed.Reference()
		t.store.Channels.Amend(tag, func(channel *outbox.Channel) {
			if channel.Last.Digest == predecessor.Digest {
				channel.Last = predecessor
			}
		})
	}
}

// RecordEmission notes that a cell with sent has left, and with the successors that share its tree.
func (sender *Sender) RecordEmission(now clock.Local, sent *message.Message) {
	for _, e := range sender.store.List() {
		if e.Receipt.ID == sent.ID() || e.carrierID == sent.ID() {
			e.markSent(now)
		}
	}
}

func (t *tip) markSent(now clock.Local) {
	if t.Renewal.IsUnsent {
		t.Renewal.IsUnsent, t.firstSentAt = false, now
	}
}

// reviewEmissions takes the cells of t not to have left if the node has been cut off since before the first.
func (t *tip) reviewEmissions() {
	if !t.conditions.isReady() && t.conditions.LastReplyAt < t.firstSentAt {
		t.Renewal.IsUnsent, t.firstSentAt = true, 0
	}
}
