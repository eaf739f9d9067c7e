package outbox

import (
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

// A node that lacks some checkpoints cannot know whether they list its broadcast. It sends the broadcast again until a verdict
// arrives, because the directories list no ID twice. Silence ends nothing: lost cells look the same as a network that ignores a repeat.

// hasGap reports whether positions that this node could not read may list e.
func (e *entry) hasGap() bool {
	return e.Search.Result == SearchGapBeforeSending || e.Search.Result == SearchGapAfterSending
}

// mayHaveUnindexedListing reports whether the directories could list pending a second time, because an epoch since its
// submission has voided listings, or has rebuilt the index above a gap in the search. Renewal.IsUnsent does not rule that out.
func (outbox *Outbox) mayHaveUnindexedListing(pending *entry) bool {
	epoch := outbox.Inbox.Chain.Epoch()
	if epoch == nil {
		return false
	}
	isRebuilt := outbox.Inbox.Chain.Head().IndexStart > pending.Search.Start && epoch.Base.FloorTime >= pending.SubmittedAt
	return isRebuilt && pending.hasGap() || outbox.Inbox.GetLoss().Head.ReplicatedTime > pending.SubmittedAt ||
		epoch.Gap.Until > pending.SubmittedAt && !outbox.isClosedAtBase(pending)
}

// isClosedAtBase reports whether the inherited index has every listing of pending from before the present epoch. That holds if
// it is the only epoch since the submission, and its base had closed the hours of all versions that were signed before it.
func (outbox *Outbox) isClosedAtBase(pending *entry) bool {
	epoch := outbox.Inbox.Chain.Epoch()
	// voidPositions lowers Search.Start to the start of each epoch that follows the submission.
	return outbox.hasCurrentEpoch() && epoch.IndexSource == chain.IndexInherited && epoch.Number() > 1 &&
		epoch.Terms[epoch.Number()-2].Start.End < pending.Search.Start && pending.hourBeforeEpoch < epoch.Base.FirstOpenHour
}

// getLastHarmlessHour returns the latest hour of a version of pending whose second listing no reader would deliver. Readers keep a key for
// the renewal span. One that has skipped pending with a channel gap, before a successor, recognizes only its first hour.
func (outbox *Outbox) getLastHarmlessHour(pending *entry) message.Hour {
	switch {
	case !pending.Message.IsRenewable() || pending.IsCancellable:
		return unboundedHour
	case !outbox.mayHaveUnindexedListing(pending): // The index has every listing of pending, until that expires.
		firstPosition := pending.Search.Position
		if pending.hasGap() {
			firstPosition = pending.Search.Start
		}
		return outbox.Inbox.Chain.Head().GetLastRenewalHour(pending.Renewal.FirstHour, firstPosition)
	case pending.hasGap() && slices.ContainsFunc(outbox.entries, func(e *entry) bool {
		return e.Receipt.Tag == pending.Receipt.Tag && e.Receipt.Sequence > pending.Receipt.Sequence && e.hasGap() && !e.IsCancellable
	}):
		return pending.Renewal.FirstHour
	}
	return pending.Renewal.FirstHour + outbox.Inbox.GetRenewalSpan()
}

// isRenewedTooFar reports whether an epoch has made the present version of pending unsafe after its renewal.
func (outbox *Outbox) isRenewedTooFar(pending *entry) bool {
	return pending.Message.Hour() > outbox.getLastHarmlessHour(pending)
}

// finishListedInGaps ends each broadcast with a gap that a verdict shows to be listed: its own, or a successor's, because the
// chain lists no message before its predecessor. Both count from a deadline of that broadcast, not from their arrival.
func (outbox *Outbox) finishListedInGaps() {
	listedSequences := map[message.Tag]uint32{}
	for _, e := range outbox.entries {
		if e.acceptance.isDue || e.phase == phaseDropped && e.rejection.reason == chain.ReasonListed {
			listedSequences[e.Receipt.Tag] = e.Receipt.Sequence
		}
	}
	for _, pending := range outbox.entries {
		if pending.hasGap() && pending.Receipt.Sequence <= listedSequences[pending.Receipt.Tag] && outbox.isScanned(pending.Search.Position) {
			outbox.finishListed(pending)
		}
	}
}
