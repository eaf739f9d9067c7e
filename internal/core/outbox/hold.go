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
// So a node that resumes holds its anonymous broadcasts. Those that were pending are deferred for longer (deferral.go).

const (
	// maxReturnPosterior is about how often colluders are right if they accuse a desk because it has just returned.
	maxReturnPosterior = 0.02
	// maxTickInterval is exceeded only if the process was paused or its host suspended.
	maxTickInterval = 10 * time.Second
	// maxUndatedUptime bounds the uptime that a start mistakes for a part of the outage, if the directories were down.
	maxUndatedUptime = 10 * time.Second
)

// HoldInterval is the interval within which holds end. Only time in which the node is ready consumes
// it. It depends on neither the outbox's content nor the drawn hold, so the stored value shows no sender.
type HoldInterval struct {
	From, Until clock.Network
	// IsSuspended: the node has not been ready since From.
	IsSuspended bool
}

func (interval HoldInterval) getDuration() time.Duration { return interval.Until.Sub(interval.From) }

func (interval *HoldInterval) consumeUntil(now clock.Network) {
	interval.From, interval.Until = max(interval.From, now), max(interval.Until, now)
}

// updateHoldInterval suspends the interval at the start of an outage, and extends it at the end.
func (outbox *Outbox) updateHoldInterval(now clock.Network, isReady, hasResumed bool) {
	interval := outbox.holdInterval
	if (!isReady || hasResumed) && !interval.IsSuspended {
		interval.consumeUntil(outbox.sendableUntil)
		interval.IsSuspended = interval.From != 0 // A new node has had no outage.
	}
	if isReady {
		outbox.sendableUntil = now
	}
	switch {
	case !outbox.Roster.IsLarge():
		interval = HoldInterval{}
	case hasResumed:
		spread := interval.getDuration() + outbox.computeHoldSpread(now.Sub(cmp.Or(interval.From, now)))
		interval = HoldInterval{From: now, Until: now.Add(min(spread, maxDeferral))}
	case isReady && now.Sub(max(interval.From, getSigningTime(outbox.Inbox.Chain.Head()))) > maxUndatedUptime:
		interval.consumeUntil(now)
	}
	outbox.holdInterval = interval
}

// holdAfterOutage acts when the node is available again after a start, a pause or any other outage. It precedes recordUptime.
func (outbox *Outbox) holdAfterOutage(now clock.Instant) {
	isReady := outbox.conditions.isAvailable(now.Local)
	hasResumed := isReady && (!outbox.wasReady || now.Local.Sub(outbox.tickedAt) > maxTickInterval)
	outbox.updateHoldInterval(now.Network, isReady, hasResumed)
	if outbox.wasReady, outbox.tickedAt = isReady, now.Local; hasResumed {
		outbox.resumedAt = now.Local
		outbox.drawHolds(now)
	}
	outbox.deferAfterOutage(now, isReady)
}

func (outbox *Outbox) drawHolds(now clock.Instant) {
	spread := max(outbox.holdInterval.getDuration(), outbox.computeHoldSpread(now.Network.Sub(outbox.findBacklogStart(now.Network))))
	if spread == 0 {
		return
	}
	shares := outbox.drawShares()
	outbox.heldUntil = max(outbox.heldUntil, now.Local.Add(shares.getDelay(commonDraw, spread)))
	if end := now.Local.Add(spread); end > outbox.holdsEndAt {
		outbox.holdsStartAt, outbox.holdsEndAt = now.Local, end
	}
	for _, waiting := range outbox.entries {
		if !waiting.isFinal() {
			waiting.heldUntil = max(waiting.heldUntil, now.Local.Add(shares.getDelay(waiting.draw, spread)))
		}
	}
}

// findBacklogStart returns since when the outbox's content has waited at a node that resumes at now.
func (outbox *Outbox) findBacklogStart(now clock.Network) clock.Network {
	from := cmp.Or(outbox.uptime.currentUntil, now)
	for _, waiting := range outbox.entries {
		if waiting.Renewal.IsUnsent { // It may have waited through an earlier outage too.
			from = min(from, waiting.SubmittedAt)
		}
	}
	return from
}

// computeHoldSpread returns J for a backlog of that duration, or 0 if the wait for a round hides as much.
func (outbox *Outbox) computeHoldSpread(backlog time.Duration) time.Duration {
	onlineCount := float64(outbox.Roster.GetAnonymitySetSize()) * (1 - roster.ColluderShare) * roster.OnlineHonestShare
	spread := time.Duration(min(float64(backlog)/(maxReturnPosterior*onlineCount), float64(maxDeferral)))
	if !outbox.Roster.IsLarge() || spread <= roster.ToDuration(outbox.Roster.Parameters.RoundMs) {
		return 0
	}
	return spread
}

// getSigningTime also dates a result of chain.Header.WithoutHistory, whose Time is backdated.
func getSigningTime(head *chain.Header) clock.Network { return max(head.Time, head.FloorTime) }

// isHeld reports whether e may be neither renewed nor sent yet.
func (outbox *Outbox) isHeld(e *entry) bool {
	return outbox.isAnonymous(e) && (outbox.presence.isAway || e.isResumed || e.awaitsPredecessor || outbox.tickedAt < max(e.heldUntil, e.deferral.until))
}
