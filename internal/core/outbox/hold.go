package outbox

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Tips accumulate while a desk is down, in its outbox or with its user, and colluders see when it returns. If the backlog of
// an outage leaves uniformly within a time J, the desk is at most 1 + outage / J times as likely a sender as any other.
// So a node that resumes holds its anonymous broadcasts. A deferral is the longer hold of one whose passed hour shows its wait.

const (
	// maxReturnPosterior is about how often colluders are right if they accuse a desk because it has just returned.
	maxReturnPosterior = 0.02
	// maxDeferral trades the delay of a late broadcast against the number of desks that
	// have returned meanwhile. It is exceeded only if those would be under minReturnCount.
	maxDeferral    = time.Hour
	minReturnCount = 72
	// hourlyReturnShare assumes that 8% of the members are honest and down, for 8 hours on average.
	hourlyReturnShare = 0.01
	// maxTickInterval is exceeded only if the process was paused or its host suspended.
	maxTickInterval = 10 * time.Second
	// maxUndatedUptime bounds the uptime that a start mistakes for a part of the outage, if the directories were down.
	maxUndatedUptime = 10 * time.Second
)

// DeferralReason describes the state in which Outbox.HasDeferred is true.
const DeferralReason = "a broadcast follows an outage of this node or has had many attempts, and is deferred " +
	"by up to an hour, or 8 in a network of under 7,200 members, so that its arrival does not reveal its sender; keep the node running"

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

// holdAfterOutage acts when the node is ready again after a start, a pause or any other outage. It precedes recordUptime.
func (outbox *Outbox) holdAfterOutage(now clock.Instant) {
	isReady := outbox.conditions.isReady() && outbox.conditions.NoTreeReason == ""
	hasResumed := isReady && (!outbox.wasReady || now.Local.Sub(outbox.tickedAt) > maxTickInterval)
	outbox.updateHoldInterval(now.Network, isReady, hasResumed)
	if outbox.wasReady, outbox.tickedAt = isReady, now.Local; hasResumed {
		outbox.resumedAt = now.Local
		outbox.drawHolds(now)
	}
	for _, sent := range outbox.entries {
		if !isReady && sent.phase == phaseSending && outbox.isAnonymous(sent) && sent.Message.Hour() < message.GetHour(now.Network) {
			sent.phase = phaseWaiting // a node that wakes from a suspension emits trees before it is ready
		}
	}
}

// drawHolds uses one draw for all broadcasts, because the first of several would come sooner after the return.
func (outbox *Outbox) drawHolds(now clock.Instant) {
	share, channelHolds := outbox.random.Float64(), map[message.Tag]clock.Local{}
	holdSpread := max(outbox.holdInterval.getDuration(), outbox.computeHoldSpread(now.Network.Sub(outbox.findBacklogStart(now.Network))))
	outbox.heldUntil = max(outbox.heldUntil, now.Local.Add(time.Duration(share*float64(holdSpread))))
	for _, waiting := range outbox.entries {
		if waiting.isFinal() || !outbox.isAnonymous(waiting) {
			continue
		}
		spread, tag := holdSpread, waiting.Receipt.Tag
		// A flapping link must not prolong a deferral for ever.
		if outbox.hasPassedHour(waiting) && outbox.canSend(waiting) && !outbox.isHeld(waiting) {
			spread = outbox.getDeferralSpread(now.Network, waiting)
		}
		if spread > 0 { // It follows the other waits, which are too regular to hide a return.
			from := max(now.Local, waiting.decideAt, waiting.deferredUntil)
			waiting.heldUntil = max(waiting.heldUntil, from.Add(time.Duration(share*float64(spread))))
		}
		waiting.heldUntil = max(waiting.heldUntil, channelHolds[tag]) // A successor shows its predecessor's hour.
		if channelHolds[tag] = waiting.heldUntil; outbox.isHeld(waiting) && waiting.phase == phaseSending {
			waiting.phase = phaseWaiting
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

// getDeferralSpread leaves half of its remaining lifetime to the bursts of a message that cannot be renewed. The
// deferral of another can outlast its last hour, because a lower limit would show when the node has returned.
func (outbox *Outbox) getDeferralSpread(now clock.Network, waiting *entry) time.Duration {
	spread := ComputeDeferralSpread(outbox.Roster)
	if waiting.Message.IsRenewable() {
		return spread
	}
	return min(spread, max(outbox.getExpiry(waiting.Message.Hour()).Sub(now)-expiryMargin, 0)/2)
}

// ComputeDeferralSpread returns the longest deferral after an outage.
func ComputeDeferralSpread(members *roster.Roster) time.Duration {
	if !members.IsLarge() {
		return 0
	}
	hours := minReturnCount / (hourlyReturnShare * float64(members.GetAnonymitySetSize()))
	return max(time.Duration(hours*float64(time.Hour)), maxDeferral)
}

// getSigningTime also dates a result of chain.Header.WithoutHistory, whose Time is the earliest possible.
func getSigningTime(head *chain.Header) clock.Network { return max(head.Time, head.FloorTime) }

// isHeld reports whether e may be neither renewed nor sent yet.
func (outbox *Outbox) isHeld(e *entry) bool {
	return outbox.tickedAt < e.heldUntil && outbox.isAnonymous(e)
}

// isDeferred reports whether a message that needs a burst waits because of its passed hour or its many attempts.
func (outbox *Outbox) isDeferred(e *entry) bool {
	return e.phase != phaseReturned && (outbox.tickedAt < e.deferredUntil || outbox.isHeld(e) && outbox.hasPassedHour(e))
}

// HasDeferred reports whether a pending broadcast is deferred or held.
func (outbox *Outbox) HasDeferred() bool {
	return slices.ContainsFunc(outbox.entries, func(e *entry) bool { return outbox.isDeferred(e) || e.phase == phaseDue && outbox.isHeld(e) })
}

// checkDeferral returns a *BusyError if a successor in the channel could not be delivered yet.
func (outbox *Outbox) checkDeferral(channel Channel) error {
	for _, waiting := range outbox.entries {
		if waiting.Receipt.Tag == channel.Tag && outbox.isDeferred(waiting) {
			return &BusyError{Reason: DeferralReason, RetryAfter: max(waiting.deferredUntil, waiting.heldUntil).Sub(outbox.tickedAt)}
		}
	}
	return nil
}
