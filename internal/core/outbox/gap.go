package outbox

import (
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

// A node that lacks some checkpoints cannot know whether they list its broadcast. It sends the broadcast again until a verdict
// arrives, because the directories list no ID twice. Silence ends nothing: lost cells look the same as a network that ignores a repeat.

// hasGap reports whether positions that this node could not read may list e.
func (e *entry) hasGap() bool {
	return e.Search.Result == SearchGapBeforeSending || e.Search.Result == SearchGapAfterSending
}

// mayHaveUnindexedListing reports whether the directories could list pending a second time, because
// an epoch since its submission has voided listings, or has rebuilt the index above a gap in the search.
func (outbox *Outbox) mayHaveUnindexedListing(pending *entry) bool {
	epoch := outbox.Inbox.Chain.Epoch()
	if epoch == nil {
		return false
	}
	isRebuilt := outbox.Inbox.Chain.Head().IndexStart > 0 && epoch.Base.FloorTime >= pending.SubmittedAt
	return isRebuilt && pending.hasGap() || max(epoch.Gap.Until, outbox.Inbox.GetLoss().Head.ReplicatedTime) > pending.SubmittedAt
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
