package sender

import (
	"treecast/internal/core/follower"
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// WithholdingReason describes the state in which Sender.HasWithheld is true.
const WithholdingReason = "a broadcast has failed because sending it any further would have revealed its sender; " +
	"if it is not in the inbox, submit it again later"

// acceptanceTimer is zero until a checkpoint says that a broadcast's listing is replicated.
type acceptanceTimer struct {
	// checkAt is the next time at which isDue can change.
	startedAt, checkAt clock.Local
	isDue              bool
	// isLate: this node has missed that checkpoint, or its moment.
	isLate bool
}

// isAcceptanceDue reports whether the listing of pending is replicated, and that has taken effect. For an anonymous
// broadcast, the result changes only at the moment of concealArrival, or a multiple of EffectDelay later.
func (sender *Sender) isAcceptanceDue(now clock.Instant, pending *tip) bool {
	if pending.Search.Result != outbox.SearchListed || !sender.hasCurrentEpoch() {
		return false
	}
	acceptance, isReplicated := sender.Inbox.Chain.FindAcceptance(pending.Search.Position)
	if !isReplicated {
		return false
	}
	isAligned := !pending.isAnonymous() || !pending.isInAnonymousChannel()
	if isAligned {
		acceptance.At = alignAcceptance(acceptance.At)
	}
	timer, remaining := &pending.acceptance, acceptance.At.Sub(now.Network)
	if timer.startedAt == 0 {
		if !sender.scanner.confirmListing(pending) {
			return false
		}
		// A checkpoint's time can be far ahead after network time has stepped back.
		delay := min(remaining, follower.EffectDelay)
		if pending.isAnonymous() {
			delay = sender.account.concealArrival(pending, acceptance, delay)
		}
		if isAligned {
			delay -= deadlineTolerance // Network time decides, as for the write, although the clock's offset may move meanwhile.
		}
		*timer = acceptanceTimer{startedAt: now.Local, checkAt: now.Local.Add(delay), isLate: acceptance.Margin == 0 || remaining < -follower.StaleTimeout}
	}
	overdue := now.Local.Sub(timer.checkAt)
	// Network time may have been corrected since the timer started.
	if overdue < 0 || remaining > 0 && min(remaining, now.Local.Sub(timer.startedAt)) < follower.EffectDelay {
		return timer.isDue
	}
	// An unconfirmed network time can be ahead. The checkpoint's Time precedes startedAt, so the monotonic clock bounds acceptance.At.
	hasMomentPassed := sender.conditions.isReady() && !sender.conditions.IsTimeUnconfirmed || now.Local.Sub(timer.startedAt) >= follower.EffectDelay
	// Only a current floor says whether the network still has the message.
	timer.isDue = hasMomentPassed && sender.Inbox.Chain.IsCurrent(now, sender.conditions.IsCutOff)
	isMissed := !timer.isDue || overdue >= follower.EffectDelay
	if timer.checkAt = now.Local; pending.isAnonymous() {
		timer.isDue, timer.checkAt = !isMissed, now.Local.Add(follower.EffectDelay-overdue%follower.EffectDelay)
		if isMissed && !timer.isLate {
			sender.account.chargeAcceptance(pending, missedAcceptanceBits)
		}
	}
	timer.isLate = timer.isLate || isMissed
	return timer.isDue
}

// alignAcceptance advances effectAt to the first scheduled write after follower.MinAcceptanceDelay. Nothing is reported before a write, so the
// wait for that is a margin for the checkpoint too. A channel keeps effectAt, because it pays for each checkpoint that is late (journal/acceptance-wait.md).
func alignAcceptance(effectAt clock.Network) clock.Network {
	const interval = clock.Network(outbox.WriteInterval)
	earliestAt := effectAt.Add(follower.MinAcceptanceDelay - follower.EffectDelay)
	return min((earliestAt+interval-1)/interval*interval, effectAt)
}

// acceptTip does not accept a broadcast below the floor. Acceptance promises it to every online desk, and one that was away cannot fetch it any more.
func (sender *Sender) acceptTip(accepted *tip) {
	if accepted.Search.Position < sender.Inbox.Chain.Head().Floor {
		sender.finishListed(accepted)
		return
	}
	sender.account.updateRemaining(&accepted.Receipt)
	pending := *accepted
	accepted.beforeAcceptance = &pending
	accepted.finish(outbox.StateAccepted)
}

// isAcceptanceOutdated reports whether a pause or a slow write has separated the acceptance of t from its report
// at now, and no current head shows that the floor is still below it.
func (t *tip) isAcceptanceOutdated(now clock.Local) bool {
	pending, followed := t.beforeAcceptance, t.Inbox.Chain
	if pending == nil || t.Receipt.State != outbox.StateAccepted || now.Sub(pending.acceptance.checkAt) <= follower.EffectDelay {
		return false
	}
	instant := clock.Instant{Local: now, Network: t.readyAt.Network.Add(now.Sub(t.readyAt.Local))}
	return !followed.IsCurrent(instant, t.conditions.IsCutOff) || pending.Search.Position < followed.Head().Floor
}

// undoAcceptances follows a failed write, or an outdated one. The disk may recover only after the floor has passed those
// broadcasts, so each write that can lead to a report needs a decision against a current head.
func (sender *Sender) undoAcceptances() {
	for _, undone := range sender.store.List() {
		if pending := undone.beforeAcceptance; pending != nil {
			undone.UndoFinish(pending.Entry)
			undone.transmission, undone.beforeAcceptance = pending.transmission, nil
			timer := &undone.acceptance
			undone.phase, timer.checkAt, timer.isDue, timer.isLate = phaseReturned, timer.checkAt.Add(follower.EffectDelay), false, true
		}
	}
}

// failIfUnlistable fails pending, and reports that, if this node will never see a listing of it.
// The message must be neither pooled nor listed up to the head.
func (sender *Sender) failIfUnlistable(pending, predecessor *tip) bool {
	head, result, rejected := sender.Inbox.Chain.Head(), pending.Search.Result, pending.rejection
	// The chain lacks a predecessor that was final here before the latest repeat, and has discarded the orphan.
	isOrphaned := rejected.reason == chain.ReasonOrphan && predecessor == nil && pending.orphanedHeight != 0 && head.Height > pending.orphanedHeight+chain.OrphanLifetime
	// A version that has left before an epoch made it unsafe may still be on its way to a listing.
	isUnsafe := pending.isRenewedTooFar() && (pending.burstCount == 0 || sender.tickedAt.Sub(pending.burstStartedAt) > lastVerdictTimeout)
	switch {
	case rejected.reason == chain.ReasonSequenceTaken:
		sender.scanner.handleFork(pending.Receipt.Tag, pending.Receipt.Sequence)
	case result == outbox.SearchOpen && pending.followsUnindexed():
		sender.store.Channels.End(pending.Receipt.Tag, outbox.EndUnlisted)
		sender.failChannel(pending.Receipt.Tag, pending.Receipt.Sequence)
	case pending.IsWithheld, isOrphaned, isUnsafe, pending.Message.Hour() < head.FirstOpenHour && !pending.canSend():
		sender.failChannel(pending.Receipt.Tag, pending.Receipt.Sequence)
	}
	return pending.IsFinal()
}

// finishListed ends a broadcast that is listed, but cannot be accepted any more. A channel without any
// known position ends, because this node could not notice a fork of it.
func (sender *Sender) finishListed(listed *tip) {
	sender.store.Channels.Amend(listed.Receipt.Tag, func(channel *outbox.Channel) {
		if channel.Listed.Sequence == 0 {
			channel.EraseKey(outbox.EndUnlocated)
		}
	})
	sender.account.updateRemaining(&listed.Receipt)
	listed.finish(outbox.StateListed)
}

// failChannel ends the channel with tag, and fails its broadcasts from firstSequence on, which cannot be listed.
func (env *environment) failChannel(tag message.Tag, firstSequence uint32) {
	env.store.Channels.End(tag, outbox.EndFailure)
	for failed := range env.store.Pending {
		switch {
		case failed.Receipt.Tag != tag || failed.Receipt.Sequence < firstSequence:
		case failed.IsStoring():
			failed.IsWithheld = true // It fails at its first decision.
		default:
			failed.finish(outbox.StateFailed)
		}
	}
}
