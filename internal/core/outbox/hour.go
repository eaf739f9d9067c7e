package outbox

import (
	"math"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// A message whose hour has passed shows that it has waited, and colluders see which desks
// have just returned from an outage. It cannot be signed again, because an earlier attempt
// may still be delivered. So the hour is postdated, which hides most short outages, and a
// message whose hour has passed all the same is deferred, so that its release does not
// show when its desk returned (journal/signed-hour.md). If that would leave too few desks that
// fit the hour, the message is withheld (withhold.go).

const (
	// maxPostdating leaves 5 minutes of the hour by which an inbox lets a message be ahead.
	maxPostdating = 55 * time.Minute
	// maxDeferral trades the delay of a late broadcast against the number of desks that
	// have returned meanwhile.
	maxDeferral = time.Hour
	// estimateCandidateCount assumes that honestOfflineShare of the members are honest and
	// down, for exponentially distributed times.
	honestOfflineShare = 0.08
	meanOutageHours    = 8
	// signedHourSpreadHours is how closely a signed hour shows when its desk went down.
	signedHourSpreadHours = 1.5
	// maxTickInterval is exceeded only if the process was paused or its host suspended.
	maxTickInterval = 10 * time.Second
)

// DeferralReason describes the state in which Outbox.HasDeferred is true.
const DeferralReason = "a broadcast has waited through an outage of this node or has had many attempts, and is deferred by up to an hour " +
	"so that its arrival does not reveal its sender; keep the node running"

// drawHour returns the hour to sign at now.
func (outbox *Outbox) drawHour(now clock.Network) message.Hour {
	return message.GetHour(now.Add(time.Duration(outbox.random.Int64N(int64(maxPostdating)))))
}

// deferStaleBroadcasts acts when the node is ready again after a start, a pause or any other outage.
func (outbox *Outbox) deferStaleBroadcasts(now clock.Instant) {
	isReady := outbox.conditions.NotReadyReason == "" && outbox.conditions.NoTreeReason == ""
	hasResumed := isReady && (!outbox.wasReady || now.Local.Sub(outbox.tickedAt) > maxTickInterval)
	outbox.wasReady, outbox.tickedAt = isReady, now.Local
	if !hasResumed || !outbox.Roster.IsLarge() {
		return
	}
	// All broadcasts share one draw: the first of several would come sooner after the return.
	share := outbox.random.Float64()
	channelDeferrals := map[message.Tag]clock.Local{}
	for _, waiting := range outbox.entries {
		if waiting.Message == nil || waiting.IsUnlimited {
			continue
		}
		if now.Local >= waiting.deferredUntil && waiting.Message.Hour() < message.GetHour(now.Network) {
			// Half of the remaining lifetime is left for the bursts.
			lifetime := outbox.Inbox.GetExpiry(waiting.Message.Hour()).Sub(now.Network) - expiryMargin
			spread := min(maxDeferral, lifetime/2)
			waiting.deferredUntil = now.Local.Add(time.Duration(share * float64(spread)))
			if outbox.estimateCandidateCount(now.Network.Sub(waiting.Message.Hour().Start()), spread)*roster.MaxNamedShare < 1 {
				waiting.isWithheld, waiting.attemptsLeft = true, 0
			}
		}
		// A successor shows its predecessor's hour.
		waiting.deferredUntil = max(waiting.deferredUntil, channelDeferrals[waiting.Receipt.Tag])
		if waiting.deferredUntil > now.Local {
			waiting.attemptsLeft, waiting.isBurstDue = 0, false
			channelDeferrals[waiting.Receipt.Tag] = waiting.deferredUntil
		}
	}
}

// estimateCandidateCount returns the expected number of honest desks that went down in the signed
// hour that began age ago, and that have returned within spread.
func (outbox *Outbox) estimateCandidateCount(age, spread time.Duration) float64 {
	downCount := float64(outbox.Roster.GetAnonymitySetSize()) * honestOfflineShare * signedHourSpreadHours / meanOutageHours
	return downCount * math.Exp(-age.Hours()/meanOutageHours) * -math.Expm1(-spread.Hours()/meanOutageHours)
}

// isDeferred is false for a message that needs no burst.
func (outbox *Outbox) isDeferred(waiting *entry) bool {
	return !waiting.isFinal() && outbox.tickedAt < waiting.deferredUntil && !waiting.needsNoBurst
}

// HasDeferred reports whether a pending broadcast is deferred.
func (outbox *Outbox) HasDeferred() bool {
	return slices.ContainsFunc(outbox.entries, outbox.isDeferred)
}

// checkDeferral returns a *BusyError if a successor in the channel could not be delivered yet.
func (outbox *Outbox) checkDeferral(channel Channel) error {
	for _, waiting := range outbox.entries {
		if waiting.Receipt.Tag == channel.Tag && outbox.isDeferred(waiting) {
			return &BusyError{DeferralReason, waiting.deferredUntil.Sub(outbox.tickedAt)}
		}
	}
	return nil
}
