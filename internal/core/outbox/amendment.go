package outbox

import (
	"slices"

	"treecast/internal/format/message"
)

// An amendment that precedes its tip or an earlier correction, or follows a later one by minutes, shows that its desk has
// had an outage. So it waits for those. A retraction is final and its revision is constant, so it waits only for its tip,
// and supersedes the corrections that would follow it (journal/bugs/correction-overtakes-deferred-tip.md).

// hasFrameKind applies only to amendments and their amendedIDs, whose frames this node has encoded.
func (e *entry) hasFrameKind(kind uint8) bool {
	return e.Message != nil && e.Message.GetClaimedFrameKind() == kind
}

// retracts reports whether e is a pending retraction, and earlier a pending correction of its tip.
func (e *entry) retracts(earlier *entry) bool {
	return slices.Contains(e.amendedIDs, earlier.Receipt.ID) && e.hasFrameKind(message.FrameKindRetraction) && earlier.hasFrameKind(message.FrameKindCorrection)
}

// isAnyAmended reports whether isSelected holds for a broadcast that amendment amends.
func (outbox *Outbox) isAnyAmended(amendment *entry, isSelected func(*entry) bool) bool {
	return slices.ContainsFunc(amendment.amendedIDs, func(id message.ID) bool {
		amended := outbox.entriesByID[id]
		return amended != nil && isSelected(amended)
	})
}

// awaitsAmended reports whether the bursts of amendment must wait.
func (outbox *Outbox) awaitsAmended(amendment *entry) bool {
	return outbox.isAnyAmended(amendment, func(amended *entry) bool { return !amendment.retracts(amended) && outbox.holdsSuccessors(amended) })
}

// awaitsCorrection reports whether the acceptance of retraction must wait. That erases its amendedIDs, so a later outage would defer a correction that nothing supersedes.
func (outbox *Outbox) awaitsCorrection(retraction *entry) bool {
	return outbox.isAnonymous(retraction) &&
		outbox.isAnyAmended(retraction, func(amended *entry) bool { return retraction.retracts(amended) && amended.phase != phaseReturned })
}

// finishIfSuperseded ends a correction that has not returned, and reports that, if it has to wait although its retraction has left.
func (outbox *Outbox) finishIfSuperseded(correction *entry) bool {
	if !outbox.isHeld(correction) && outbox.tickedAt >= correction.deferredUntil || !slices.ContainsFunc(outbox.entries, func(e *entry) bool {
		return (e.burstCount > 0 || e.phase == phaseReturned || e.Search.Result == SearchListed) && e.retracts(correction)
	}) {
		return false
	}
	state := StateFailed
	if correction.isCertainlyUnsent() {
		state = StateCancelled
	}
	outbox.finishBroadcast(correction, state)
	return true
}
