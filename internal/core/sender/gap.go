package sender

import (
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

// A node that lacks some checkpoints cannot know whether they list its broadcast. It sends the broadcast again until a verdict
// arrives, because the directories list no ID twice. Silence ends nothing: lost cells look the same as a network that ignores a repeat.

// hasGap reports whether positions that this node could not read may list t.
func (t *tip) hasGap() bool {
	return t.Search.Result == outbox.SearchGapBeforeSending || t.Search.Result == outbox.SearchGapAfterSending
}

// mayHaveUnindexedListing reports whether the directories could list t a second time, because an epoch since its
// submission has voided listings, or has rebuilt the index above a gap in the search. Renewal.IsUnsent does not rule that out.
func (t *tip) mayHaveUnindexedListing() bool {
	epoch := t.Inbox.Chain.Epoch()
	if epoch == nil {
		return false
	}
	isRebuilt := t.Inbox.Chain.Head().IndexStart > t.Search.Start && epoch.Base.FloorTime >= t.SubmittedAt
	return isRebuilt && t.hasGap() || t.Inbox.GetLoss().Head.ReplicatedTime > t.SubmittedAt ||
		epoch.Gap.Until > t.SubmittedAt && !t.isClosedAtBase()
}

// isClosedAtBase reports whether the inherited index has every listing of t from before the present epoch. That holds if
// it is the only epoch since the submission, and its base had closed the hours of all versions that were signed before it.
func (t *tip) isClosedAtBase() bool {
	epoch := t.Inbox.Chain.Epoch()
	// voidPositions lowers Search.Start to the start of each epoch that follows the submission.
	return t.hasCurrentEpoch() && epoch.IndexSource == chain.IndexInherited && epoch.Number() > 1 &&
		epoch.Terms[epoch.Number()-2].Start.End < t.Search.Start && t.hourBeforeEpoch < epoch.Base.FirstOpenHour
}

// getLastHarmlessHour returns the latest hour of a version of t whose second listing no reader would deliver. Readers keep a key for
// the renewal span. One that has skipped t with a channel gap, before a successor, recognizes only its first hour.
func (t *tip) getLastHarmlessHour() message.Hour {
	switch {
	case !t.Message.IsRenewable() || t.IsCancellable:
		return unboundedHour
	case !t.mayHaveUnindexedListing(): // The index has every listing of t, until that expires.
		firstPosition := t.Search.Position
		if t.hasGap() {
			firstPosition = t.Search.Start
		}
		return t.Inbox.Chain.Head().GetLastRenewalHour(t.Renewal.FirstHour, firstPosition)
	case t.hasGap() && slices.ContainsFunc(t.store.List(), func(e *tip) bool {
		return e.Receipt.Tag == t.Receipt.Tag && e.Receipt.Sequence > t.Receipt.Sequence && e.hasGap() && !e.IsCancellable
	}):
		return t.Renewal.FirstHour
	}
	return t.Renewal.FirstHour + t.Inbox.GetRenewalSpan()
}

// isRenewedTooFar reports whether an epoch has made the present version of t unsafe after its renewal.
func (t *tip) isRenewedTooFar() bool {
	return t.Message.Hour() > t.getLastHarmlessHour()
}

// finishListedInGaps ends each broadcast with a gap that a verdict shows to be listed: its own, or a successor's, because the
// chain lists no message before its predecessor. Both count from a deadline of that broadcast, not from their arrival.
func (sender *Sender) finishListedInGaps() {
	listedSequences := map[message.Tag]uint32{}
	for _, e := range sender.store.List() {
		if e.acceptance.isDue || e.phase == phaseDropped && e.rejection.reason == chain.ReasonListed {
			listedSequences[e.Receipt.Tag] = e.Receipt.Sequence
		}
	}
	for _, pending := range sender.store.List() {
		if pending.hasGap() && pending.Receipt.Sequence <= listedSequences[pending.Receipt.Tag] && sender.scanner.isScanned(pending.Search.Position) {
			sender.finishListed(pending)
		}
	}
}
