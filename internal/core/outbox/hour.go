package outbox

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// A message whose hour has passed shows that it has waited, and colluders see which desks have
// just returned from an outage. So the hour is postdated, which hides most short outages. A message
// whose hour has passed all the same is deferred, so that its release does not show when its desk
// returned, and is then renewed (renew.go, journal/signed-hour.md).

const (
	// maxPostdating leaves 5 minutes of the hour by which an inbox lets a message be ahead.
	maxPostdating = 55 * time.Minute
	// maxDeferral trades the delay of a late broadcast against the number of desks that
	// have returned meanwhile. It is exceeded only if those would be under minReturnCount.
	maxDeferral    = time.Hour
	minReturnCount = 72
	// hourlyReturnShare assumes that 8% of the members are honest and down, for 8 hours on average.
	hourlyReturnShare = 0.01
	// maxTickInterval is exceeded only if the process was paused or its host suspended.
	maxTickInterval = 10 * time.Second
)

// DeferralReason describes the state in which Outbox.HasDeferred is true.
const DeferralReason = "a broadcast follows an outage of this node or has had many attempts, and is deferred " +
	"by up to an hour, or 8 in a network of under 7,200 members, so that its arrival does not reveal its sender; keep the node running"

// drawHour returns the hour to sign at now.
func (outbox *Outbox) drawHour(now clock.Network) message.Hour {
	return message.GetHour(now.Add(time.Duration(outbox.random.Int64N(int64(maxPostdating)))))
}

// selectHour is drawHour for a new message. It ignores a seed whose time no repeat can have, as after a step of the clock.
func (outbox *Outbox) selectHour(now clock.Network, seed *Seed) message.Hour {
	if seed == nil || now.Sub(seed.Time).Abs() > AcceptedReceiptLifetime {
		return outbox.drawHour(now)
	}
	return message.GetHour(seed.Time.Add(time.Duration(seed.PostdatingDraw % uint64(maxPostdating))))
}

// deferStaleBroadcasts acts when the node is ready again after a start, a pause or any other outage.
func (outbox *Outbox) deferStaleBroadcasts(now clock.Instant) {
	isReady := outbox.conditions.isReady() && outbox.conditions.NoTreeReason == ""
	hasResumed := isReady && (!outbox.wasReady || now.Local.Sub(outbox.tickedAt) > maxTickInterval)
	outbox.wasReady, outbox.tickedAt = isReady, now.Local
	if hasResumed {
		outbox.resumedAt = now.Local
		outbox.drawDeferrals(now)
		outbox.drawHold(now)
	}
	for _, sent := range outbox.entries {
		if !isReady && sent.phase == phaseSending && outbox.isAnonymous(sent) && sent.Message.Hour() < message.GetHour(now.Network) {
			sent.suspendBursts() // a node that wakes from a suspension emits trees before it is ready
		}
	}
}

// drawDeferrals uses one draw for all broadcasts, because the first of several would come sooner after the return.
func (outbox *Outbox) drawDeferrals(now clock.Instant) {
	share := outbox.random.Float64()
	channelDeferrals := map[message.Tag]clock.Local{}
	for _, waiting := range outbox.entries {
		if waiting.isFinal() || !outbox.isAnonymous(waiting) {
			continue
		}
		// The deferral for maxArrivalCount is too short to hide a return.
		isDrawDue := now.Local >= waiting.deferredUntil || waiting.ArrivalCount >= maxArrivalCount && now.Local >= waiting.outageDeferredUntil
		if isDrawDue && outbox.hasPassedHour(waiting) && outbox.canSend(waiting) {
			spread := outbox.getDeferralSpread(now.Network, waiting)
			waiting.deferredUntil = max(now.Local, waiting.deferredUntil).Add(time.Duration(share * float64(spread)))
			waiting.outageDeferredUntil = waiting.deferredUntil
		}
		// A successor shows its predecessor's hour.
		waiting.deferredUntil = max(waiting.deferredUntil, channelDeferrals[waiting.Receipt.Tag])
		if waiting.deferredUntil > now.Local {
			waiting.suspendBursts()
			channelDeferrals[waiting.Receipt.Tag] = waiting.deferredUntil
		}
	}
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

func (outbox *Outbox) hasPassedHour(e *entry) bool {
	return e.Message.Hour() < message.GetHour(outbox.readyAt.Network)
}

// isDeferred is false for a message that needs no burst.
func (outbox *Outbox) isDeferred(waiting *entry) bool {
	return outbox.tickedAt < waiting.deferredUntil && waiting.phase != phaseReturned
}

// HasDeferred reports whether a pending broadcast is deferred.
func (outbox *Outbox) HasDeferred() bool {
	return slices.ContainsFunc(outbox.entries, func(e *entry) bool { return outbox.isDeferred(e) || e.phase == phaseDue && outbox.isHeld(e) })
}

// checkDeferral returns a *BusyError if a successor in the channel could not be delivered yet.
func (outbox *Outbox) checkDeferral(channel Channel) error {
	for _, waiting := range outbox.entries {
		if waiting.Receipt.Tag == channel.Tag && outbox.isDeferred(waiting) {
			return &BusyError{Reason: DeferralReason, RetryAfter: waiting.deferredUntil.Sub(outbox.tickedAt)}
		}
	}
	return nil
}
