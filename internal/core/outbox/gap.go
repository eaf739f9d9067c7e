package outbox

import (
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// A node that lacks some checkpoints cannot know whether they list its broadcast. It sends the broadcast again, and the directories
// list no ID twice. Only nodes that know the message as listed ignore it, so it fails as unconfirmed if it gets no verdict at all.

// maxUnansweredCount bursts without a return show that the network ignores the message. Each adds exposure.
const maxUnansweredCount = 12

// hasGap reports whether positions that this node could not read may list e.
func (e *entry) hasGap() bool {
	return e.Search.Result == SearchGapBeforeSending || e.Search.Result == SearchGapAfterSending
}

// mayBeIgnored is also true if an epoch may have voided a listing of pending, after which all nodes have removed the message.
func (outbox *Outbox) mayBeIgnored(pending *entry) bool {
	hasReturned := pending.phase == phaseReturned || pending.repeatCount > 0
	return pending.hasGap() || pending.Search.Result == SearchOpen && hasReturned && outbox.Inbox.GetLoss().Head.ReplicatedTime > pending.SubmittedAt
}

// countUnanswered counts a burst that has started. Leaves shed more of them as the admission probability falls.
func (outbox *Outbox) countUnanswered(started *entry) {
	if outbox.mayBeIgnored(started) {
		started.unansweredCount += outbox.conditions.AdmissionProbability
	}
}

// decideAfterGap fails pending, and reports that, if the network ignores it.
func (outbox *Outbox) decideAfterGap(now clock.Local, pending, predecessor *entry) bool {
	followed := outbox.Inbox.Chain
	if pending.hasGap() {
		outbox.rescanDamaged()
	}
	if !outbox.mayBeIgnored(pending) || predecessor != nil || !outbox.conditions.isReady() ||
		!followed.IsFresh(now) || followed.Head().Import.IsOpen || !outbox.isScanned(pending.Search.Position) {
		pending.verdictDueAt = 0
	} else if outbox.isIgnored(now, pending) {
		outbox.failInGap(pending)
	}
	return pending.isFinal()
}

// isIgnored reports whether running directories have given no verdict on a message that this node has sent or offered.
func (outbox *Outbox) isIgnored(now clock.Local, pending *entry) bool {
	if pending.phase != phaseReturned {
		pending.verdictDueAt = 0
		return pending.rejection.reason == 0 &&
			(pending.unansweredCount >= maxUnansweredCount || pending.phase == phaseDropped && pending.ignoredRepeatCount >= promptRepeatCount)
	}
	if pending.verdictDueAt < outbox.resumedAt.Add(lastVerdictTimeout) { // It is unset, or a pause has intervened.
		pending.verdictDueAt = now.Add(lastVerdictTimeout)
	}
	return now >= pending.verdictDueAt
}

// failInGap fails a broadcast that is probably listed, so its successors go on. Its channel
// stays open if the outcome of a pending successor will show that.
func (outbox *Outbox) failInGap(pending *entry) {
	outbox.amendChannel(pending.Receipt.Tag, func(channel *Channel) {
		if channel.Listed.Sequence == 0 || channel.Last.Sequence == pending.Receipt.Sequence {
			channel.eraseKey(endFailure)
		}
	})
	outbox.finishBroadcast(pending, StateFailed)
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
