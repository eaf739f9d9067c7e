package outbox

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// gapSeriesCount series without a return show that Renewal.IsUnsent was wrong, and that the network has the message.
const gapSeriesCount = 2

// WithholdingReason describes the state in which Outbox.HasWithheld is true.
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
func (outbox *Outbox) isAcceptanceDue(now clock.Instant, pending *entry) bool {
	if pending.Search.Result != SearchListed || !outbox.hasCurrentEpoch() {
		return false
	}
	acceptance, isReplicated := outbox.Inbox.Chain.FindAcceptance(pending.Search.Position)
	if !isReplicated {
		return false
	}
	timer, remaining := &pending.acceptance, acceptance.At.Sub(now.Network)
	if timer.startedAt == 0 {
		if !outbox.confirmListing(pending) {
			return false
		}
		// A checkpoint's time can be far ahead after network time has stepped back.
		delay := min(remaining, follower.EffectDelay)
		if outbox.isAnonymous(pending) {
			delay = outbox.concealArrival(pending, acceptance, delay)
		}
		*timer = acceptanceTimer{startedAt: now.Local, checkAt: now.Local.Add(delay), isLate: acceptance.Margin == 0 || remaining < -follower.StaleTimeout}
	}
	overdue := now.Local.Sub(timer.checkAt)
	// Network time may have been corrected since the timer started.
	if overdue < 0 || remaining > 0 && min(remaining, now.Local.Sub(timer.startedAt)) < follower.EffectDelay {
		return timer.isDue
	}
	// Only a current floor says whether the network still has the message.
	timer.isDue = outbox.Inbox.Chain.IsCurrent(now, outbox.conditions.IsCutOff)
	isMissed := !timer.isDue || overdue >= follower.EffectDelay
	if timer.checkAt = now.Local; outbox.isAnonymous(pending) {
		timer.isDue, timer.checkAt = !isMissed, now.Local.Add(follower.EffectDelay-overdue%follower.EffectDelay)
		if isMissed && !timer.isLate {
			outbox.chargeAcceptance(pending, missedAcceptanceBits)
		}
	}
	timer.isLate = timer.isLate || isMissed
	return timer.isDue
}

// acceptBroadcast fails a broadcast below the floor instead. Acceptance promises it to every online desk, and one that was away cannot fetch it any more.
func (outbox *Outbox) acceptBroadcast(now clock.Network, accepted *entry) {
	if accepted.acceptance.isLate && !outbox.Inbox.Chain.WasRecentlyKept(now, accepted.Search.Position) {
		outbox.failInGap(accepted)
		return
	}
	outbox.updateRemaining(&accepted.Receipt)
	pending := *accepted
	accepted.beforeAcceptance = &pending
	outbox.finishBroadcast(accepted, StateAccepted)
}

// undoAcceptances follows a failed write. The disk may recover only after the floor has passed those
// broadcasts, so each write that can lead to a report needs a decision against a current head.
func (outbox *Outbox) undoAcceptances() {
	for _, undone := range outbox.entries {
		if pending := undone.beforeAcceptance; pending != nil {
			undone.Record, undone.transmission, undone.isOutcomeUnstored, undone.beforeAcceptance = pending.Record, pending.transmission, false, nil
			timer := &undone.acceptance
			undone.phase, timer.checkAt, timer.isDue, timer.isLate = phaseReturned, timer.checkAt.Add(follower.EffectDelay), false, true
		}
	}
}

// failIfUnlistable fails pending, and reports that, if this node will never see a listing of it.
// The message must be neither pooled nor listed up to the head.
func (outbox *Outbox) failIfUnlistable(pending, predecessor *entry) bool {
	head, result, rejected := outbox.Inbox.Chain.Head(), pending.Search.Result, pending.rejection
	// The chain lacks a predecessor that is final here, even after a repeat, and has discarded the orphan.
	isOrphaned := rejected.reason == chain.ReasonOrphan && predecessor == nil && (pending.wasPredecessorFinal || pending.repeatCount >= maxRepeatCount) &&
		head.Height > cmp.Or(pending.orphanedHeight, rejected.height)+chain.OrphanLifetime
	isExhausted := pending.phase == phaseDropped && pending.repeatCount >= maxRepeatCount && predecessor == nil && rejected.reason == 0
	switch {
	case result == SearchGapAfterSending, result == SearchGapBeforeSending && (pending.recoveredSeriesCount >= gapSeriesCount || isExhausted), isExhausted && outbox.mayBeLost(pending):
		outbox.failInGap(pending)
	case rejected.reason == chain.ReasonSequenceTaken:
		outbox.handleFork(pending.Receipt.Tag, pending.Receipt.Sequence)
	case result == SearchOpen && outbox.followsUnindexed(pending):
		outbox.endChannel(pending.Receipt.Tag, endUnlisted)
		outbox.failChannel(pending.Receipt.Tag, pending.Receipt.Sequence)
	case pending.IsWithheld, isOrphaned, pending.Message.Hour() < head.FirstOpenHour && !outbox.canSend(pending):
		outbox.failChannel(pending.Receipt.Tag, pending.Receipt.Sequence)
	}
	return pending.isFinal()
}

// mayBeLost reports whether an epoch may have voided a listing of pending, after which all nodes have removed the message.
func (outbox *Outbox) mayBeLost(pending *entry) bool {
	return outbox.Inbox.GetLoss().Head.ReplicatedTime > pending.SubmittedAt
}

// mayBeForgotten reports whether Renewal.IsUnsent may be wrong, and nodes have dropped the key since. Only a verdict then prevents a second delivery.
func (outbox *Outbox) mayBeForgotten(pending *entry) bool {
	return pending.Search.Result == SearchGapBeforeSending && !pending.IsCancellable &&
		pending.Message.Hour()+outbox.Inbox.GetRenewalSpan() < outbox.Inbox.Chain.Head().FirstOpenHour
}

// failInGap fails a broadcast that is probably listed, so its successors go on. Its channel
// stays open if the listing is known, or the outcome of a pending successor will show it.
func (outbox *Outbox) failInGap(pending *entry) {
	outbox.amendChannel(pending.Receipt.Tag, func(channel *Channel) {
		if channel.Listed.Sequence == 0 || pending.Search.Result != SearchListed && channel.Last.Sequence == pending.Receipt.Sequence {
			channel.eraseKey(endFailure)
		}
	})
	outbox.finishBroadcast(pending, StateFailed)
}

// failChannel ends the channel with tag, and fails its broadcasts from firstSequence on, which cannot be listed.
func (outbox *Outbox) failChannel(tag message.Tag, firstSequence uint32) {
	outbox.endChannel(tag, endFailure)
	for _, failed := range outbox.entries {
		switch {
		case failed.Receipt.Tag != tag || failed.Receipt.Sequence < firstSequence || failed.isFinal():
		case failed.isStoring():
			failed.IsWithheld = true // It fails at its first decision.
		default:
			outbox.finishBroadcast(failed, StateFailed)
		}
	}
}

// finishBroadcast erases the message and leaves only its receipt.
func (outbox *Outbox) finishBroadcast(finished *entry, state State) {
	finished.Receipt.State, finished.isOutcomeUnstored, finished.transmission = state, true, transmission{}
	finished.Message, finished.SubmittedAt, finished.Renewal, finished.Search, finished.ArrivalCount = nil, 0, Renewal{}, Search{}, 0
	finished.IsLinked, finished.IsCancellable = false, false
}

// forgetReceipts erases the receipts whose lifetime has ended.
func (outbox *Outbox) forgetReceipts(now clock.Local) {
	outbox.deleteEntries(func(e *entry) bool { return e.getReportedState() > StatePending && now >= e.forgetAt })
	if len(outbox.restoredSealed) > 0 && now >= outbox.forgetSealedAt {
		outbox.restoredSealed = nil
	}
}

func getReceiptLifetime(state State) time.Duration {
	if state == StateFailed {
		return FailedReceiptLifetime
	}
	return AcceptedReceiptLifetime
}

// HasWithheld reports whether a withheld broadcast has failed, and still has its receipt.
func (outbox *Outbox) HasWithheld() bool {
	return slices.ContainsFunc(outbox.entries, func(e *entry) bool { return e.IsWithheld && e.Receipt.State == StateFailed })
}
