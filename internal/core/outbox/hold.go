package outbox

import (
	"cmp"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Tips accumulate while a desk is down, in its outbox or with its user, and colluders see when it returns. If the backlog of
// an outage leaves uniformly within a time J, the desk is at most 1 + outage / J times as likely a sender as any other.

// maxReturnPosterior is about how often colluders are right if they accuse a desk because it has just returned.
const maxReturnPosterior = 0.02

// drawHold holds the anonymous broadcasts of a node that has resumed, and those that are submitted soon after. It precedes recordUptime.
func (outbox *Outbox) drawHold(now clock.Instant) {
	if !outbox.Roster.IsLarge() {
		return
	}
	backlogFrom := cmp.Or(outbox.uptime.currentUntil, outbox.storedHeadTime, now.Network)
	for _, waiting := range outbox.entries {
		if waiting.Renewal.IsUnsent { // It may have waited through an earlier outage too.
			backlogFrom = min(backlogFrom, waiting.SubmittedAt)
		}
	}
	onlineCount := float64(outbox.Roster.GetAnonymitySetSize()) * (1 - roster.ColluderShare) * roster.OnlineHonestShare
	spread := min(float64(max(now.Network.Sub(backlogFrom), 0))/(maxReturnPosterior*onlineCount), float64(maxDeferral))
	if spread <= float64(roster.ToDuration(outbox.Roster.Parameters.RoundMs)) {
		return
	}
	delay := time.Duration(outbox.random.Float64() * spread)
	outbox.heldUntil = max(outbox.heldUntil, now.Local.Add(delay))
	for _, waiting := range outbox.entries {
		// The next decision follows a start after a fixed time. A deferral is longer than any hold.
		if !waiting.isFinal() && waiting.outageDeferredUntil <= now.Local {
			waiting.heldUntil = max(waiting.heldUntil, max(now.Local, waiting.decideAt).Add(delay))
		}
	}
}

// getSigningTime also dates a result of chain.Header.WithoutHistory, whose Time is the earliest possible.
func getSigningTime(head *chain.Header) clock.Network { return max(head.Time, head.FloorTime) }

// isHeld reports whether no burst of e may start yet.
func (outbox *Outbox) isHeld(e *entry) bool {
	return outbox.tickedAt < e.heldUntil && outbox.isAnonymous(e)
}
