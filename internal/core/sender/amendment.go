package sender

import (
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// An amendment that precedes its tip or an earlier correction, or follows a later one by minutes, shows that its desk has
// had an outage. So it waits for those. A retraction is final and its revision is constant, so it waits only for its tip,
// and supersedes the corrections that would follow it (journal/bugs/correction-overtakes-deferred-tip.md).

// hasFrameKind applies only to amendments and their amendedIDs, whose frames this node has encoded.
func (t *tip) hasFrameKind(kind uint8) bool {
	return t.Message != nil && t.Message.GetClaimedFrameKind() == kind
}

// retracts reports whether t is a pending retraction, and earlier a pending correction of its tip.
func (t *tip) retracts(earlier *tip) bool {
	return slices.Contains(t.amendedIDs, earlier.Receipt.ID) && t.hasFrameKind(message.FrameKindRetraction) && earlier.hasFrameKind(message.FrameKindCorrection)
}

// isAnyAmended reports whether isSelected holds for a broadcast that t amends.
func (t *tip) isAnyAmended(isSelected func(*tip) bool) bool {
	return slices.ContainsFunc(t.amendedIDs, func(id message.ID) bool {
		amended := t.store.Find(id)
		return amended != nil && isSelected(amended)
	})
}

// awaitsAmended reports whether the bursts of t must wait.
func (t *tip) awaitsAmended() bool {
	return t.isAnyAmended(func(amended *tip) bool { return !t.retracts(amended) && amended.holdsSuccessors() })
}

// awaitsCorrection reports whether the acceptance of t must wait. That erases its amendedIDs, so a later outage would defer a correction that nothing supersedes.
func (t *tip) awaitsCorrection() bool {
	return t.isAnonymous() &&
		t.isAnyAmended(func(amended *tip) bool { return t.retracts(amended) && amended.phase != phaseReturned })
}

// finishIfSuperseded ends a correction that has not returned, and reports that, if it has to wait although its retraction has left.
func (t *tip) finishIfSuperseded() bool {
	if !t.isHeld() && t.tickedAt >= t.throttledUntil || !slices.ContainsFunc(t.store.List(), func(e *tip) bool {
		return (e.burstCount > 0 || e.phase == phaseReturned || e.Search.Result == outbox.SearchListed) && e.retracts(t)
	}) {
		return false
	}
	state := outbox.StateFailed
	if t.isCertainlyUnsent() {
		state = outbox.StateCancelled
	}
	t.finish(state)
	return true
}
