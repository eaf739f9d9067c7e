package outbox

import (
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// An application may submit its next broadcast when the last is accepted, so a check that
// colluding neighbors make fail shows in the timing of a channel or of a series of single tips.
// An anonymous broadcast is therefore accepted from its second check on, and the
// neighbors' evidence may date from any moment since the check before. Gossip replaces
// neighbors that deny it sooner than that (journal/acceptance-timing.md).

// minHiddenDuration is how long gossip may need to replace those neighbors.
const minHiddenDuration = 7 * time.Second

// checksPerAcceptDelay applies after the first check of any other broadcast.
const checksPerAcceptDelay = 4

// getCheckInterval returns the time from one acceptance check of pending to the next.
func (outbox *Outbox) getCheckInterval(pending *entry) time.Duration {
	interval := roster.ToDuration(outbox.Roster.Parameters.AcceptDelayMs)
	if outbox.hidesFirstCheck(pending) {
		return max(interval, minHiddenDuration)
	}
	return interval / checksPerAcceptDelay
}

// hidesFirstCheck is false in a network that is too small to hide a sender anyway.
func (outbox *Outbox) hidesFirstCheck(pending *entry) bool {
	return !pending.IsUnlimited && outbox.Roster.IsLarge()
}

// updateEvidence reports whether the neighbors' evidence would suffice for a check at now.
func (outbox *Outbox) updateEvidence(now clock.Local, pending *entry, doubt floodDoubt) bool {
	isComplete := pending.isSpread && !doubt.isUnproven && !outbox.conditions.IsBacklogged && !outbox.conditions.IsEvidenceStale
	// A flood that most relays report may have stopped the message since. One neighbor can fake any other doubt.
	if !outbox.hidesFirstCheck(pending) || doubt.isUnproven && outbox.conditions.AreTokensRequired {
		return isComplete
	}
	if isComplete && pending.wasChecked && !outbox.conditions.isCutOff() {
		pending.evidenceExpiresAt = now.Add(outbox.getCheckInterval(pending))
	}
	return pending.wasChecked && now < pending.evidenceExpiresAt
}

// HangDetectionDelay is the 5 s for which a relay with a hanging disk still answers probes, the 4 s
// for which their proof then lasts, and 1 s for gossip.
const HangDetectionDelay = 10 * time.Second

// mayDisksHang reports whether missing acknowledgements may mean that most relays cannot store
// the message at position. A second check is late enough anyway, and no single neighbor may delay it.
func (outbox *Outbox) mayDisksHang(now clock.Local, pending *entry, position inbox.Position) bool {
	returnedAt := pending.loggedAt
	if !pending.IsPublic {
		returnedAt = max(returnedAt, pending.returnDueAt)
	}
	return !outbox.hidesFirstCheck(pending) && now.Sub(returnedAt) < HangDetectionDelay &&
		position+outbox.conditions.UnacknowledgedCount >= outbox.Log.End()
}
