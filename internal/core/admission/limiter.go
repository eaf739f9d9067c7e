package admission

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// A node enters strict mode once it has learned of burstDuration's worth of messages,
	// and at least minBurstCount, beyond the threshold rate. That tolerates a stall of
	// several seconds. Until reportMargin after a flood's strict mode, it tolerates only
	// one round, whose releases all arrive at once. The variance of an honest load exceeds that.
	burstDuration = 3 * time.Second
	minBurstCount = 64
	// The first strict mode is reported at once, but enforced only after graceDuration
	// or a further graceBurstDuration's worth of messages. Until then the trees of an
	// honest overload carry no tokens, and refusing them would idle the network.
	graceDuration      = 15 * time.Second
	graceBurstDuration = 25 * time.Second
	// Strict mode hides the flood, so it can only end by a timeout. That doubles for a
	// flood that returns within maxStrictDuration.
	minStrictDuration = 20 * time.Second
	maxStrictDuration = 16 * time.Minute
	// holdDuration is how long strict mode outlasts a load that it does not hide, as that
	// of an honest overload.
	holdDuration = 8 * time.Second
	// reportMargin is how long a node still reports strict mode after it. Senders then
	// attach tokens throughout a flood that returns at once.
	reportMargin = 10 * time.Second
)

// Limiter decides when messages need rate-limit tokens. Each node decides alone
// whether it takes messages without one, and senders follow the majority of the
// relays that they probe. That sample is private, so a token shows nothing about
// what its sender has received.
type Limiter struct {
	hasTokens     bool
	thresholdRate float64
	roundDuration time.Duration
	// excessCount is the level of a leaky bucket that drains at thresholdRate.
	excessCount    float64
	drainedAt      clock.Local
	graceUntil     clock.Local
	strictUntil    clock.Local
	strictDuration time.Duration // 0 before the first flood
	// timeoutAt is strictUntil without holds. wasOverload: messages were still delivered
	// beyond the threshold rate after it, which a flood without tokens cannot cause.
	timeoutAt   clock.Local
	wasOverload bool
	// These test the flags of the probe replies.
	strictReports, enforcedReports, issuedReports reportTest
	saturation                                    saturationTest
}

// NewLimiter returns a Limiter that has seen no flood.
func NewLimiter(members *roster.Roster) *Limiter {
	limiter := &Limiter{}
	limiter.SetRoster(members)
	return limiter
}

// SetRoster changes the threshold, and keeps the measurements.
func (limiter *Limiter) SetRoster(members *roster.Roster) {
	limiter.hasTokens, limiter.roundDuration = members.HasTokens(), roster.ToDuration(members.Parameters.RoundMs)
	limiter.thresholdRate = float64(members.Parameters.MaxBroadcastRate) * float64(members.Parameters.TokenThresholdPercent) / 100
	limiter.saturation.faultBound = members.Parameters.FaultBound
}

// RecordMessage counts one new message, with or without a token.
func (limiter *Limiter) RecordMessage(now clock.Local) {
	if limiter.thresholdRate == 0 {
		return // Tokens are required by the roster, and no message is evidence of a flood.
	}
	limiter.excessCount = max(limiter.excessCount-limiter.thresholdRate*now.Sub(limiter.drainedAt).Seconds(), 0) + 1
	limiter.drainedAt = now
	if now < limiter.graceUntil {
		if limiter.excessCount > limiter.thresholdRate*graceBurstDuration.Seconds() {
			limiter.graceUntil = now
		}
		return
	}
	tolerated := max(burstDuration, limiter.roundDuration)
	if limiter.isRepeat(now) && limiter.WasStrict(now) {
		tolerated = limiter.roundDuration
	}
	toleratedCount := max(limiter.thresholdRate*tolerated.Seconds(), minBurstCount)
	if limiter.excessCount > toleratedCount {
		limiter.excessCount = toleratedCount
		limiter.triggerStrictMode(now, graceDuration)
	}
}

// isRepeat reports whether a flood at now continues an earlier one.
func (limiter *Limiter) isRepeat(now clock.Local) bool {
	if limiter.wasOverload && now >= limiter.strictUntil {
		return false // the broadcasts that waited for a token are now sent without one
	}
	return limiter.strictDuration > 0 && now.Sub(limiter.strictUntil) <= maxStrictDuration
}

// triggerStrictMode starts strict mode, or extends it to holdDuration from now. A first
// strict mode is enforced after grace.
func (limiter *Limiter) triggerStrictMode(now clock.Local, grace time.Duration) {
	switch {
	case !limiter.isRepeat(now):
		limiter.excessCount, limiter.strictDuration, limiter.graceUntil = 0, minStrictDuration, now.Add(grace)
		limiter.strictUntil = limiter.graceUntil.Add(minStrictDuration)
	case now >= limiter.strictUntil:
		limiter.strictDuration = min(2*limiter.strictDuration, maxStrictDuration)
		limiter.strictUntil = now.Add(limiter.strictDuration)
	default:
		limiter.strictUntil = max(limiter.strictUntil, now.Add(holdDuration))
		return
	}
	limiter.timeoutAt, limiter.wasOverload = limiter.strictUntil, false
}

// RecordDeliveryRate takes the recent rate of messages that this node has taken.
func (limiter *Limiter) RecordDeliveryRate(now clock.Local, rate float64) {
	if now >= limiter.timeoutAt && now < limiter.strictUntil && rate > limiter.thresholdRate {
		limiter.wasOverload = true
	}
}

// IsStrict reports whether this node refuses messages that have no token and that
// few of its neighbors hold.
func (limiter *Limiter) IsStrict(now clock.Local) bool {
	return (now >= limiter.graceUntil || limiter.thresholdRate == 0) && limiter.isTriggered(now)
}

func (limiter *Limiter) isTriggered(now clock.Local) bool {
	return limiter.hasTokens && (limiter.thresholdRate == 0 || limiter.strictDuration > 0 && now < limiter.strictUntil)
}

// WasStrict reports whether this node is in strict mode, about to enter it, or has just left it.
func (limiter *Limiter) WasStrict(now clock.Local) bool {
	return limiter.isTriggered(now.Add(-reportMargin))
}

// GetReport returns what this node's probe replies say about strict mode.
func (limiter *Limiter) GetReport(now clock.Local) (report wire.FloodReport) {
	if limiter.WasStrict(now) {
		if report = wire.ReportStrict; now >= limiter.graceUntil {
			report |= wire.ReportEnforced
		}
	}
	if limiter.saturation.isLocallySaturated {
		report |= wire.ReportSaturated
	}
	return report
}

// RecordReport takes the report of a uniformly sampled relay.
func (limiter *Limiter) RecordReport(report wire.FloodReport) {
	faultBound, isStrict := limiter.saturation.faultBound, report&wire.ReportStrict != 0
	limiter.strictReports.recordReport(faultBound, isStrict)
	limiter.enforcedReports.recordReport(faultBound, isStrict && report&wire.ReportEnforced != 0)
	limiter.issuedReports.recordReport(faultBound, report&wire.ReportIssued != 0)
	limiter.saturation.recordReport(report&wire.ReportSaturated != 0)
}

// AreTokensRequired reports whether most relays are in strict mode.
func (limiter *Limiter) AreTokensRequired() bool { return limiter.isReported(limiter.strictReports) }

// AreTokensEnforced reports whether most relays have also ended their grace period.
func (limiter *Limiter) AreTokensEnforced() bool {
	return limiter.isReported(limiter.enforcedReports)
}

func (limiter *Limiter) isReported(reports reportTest) bool {
	return limiter.hasTokens && (limiter.thresholdRate == 0 || reports.isMajority())
}

// AreTokensCommon reports whether the issuer has served most relays. If it served
// only a few members, spending a token would mark the sender as one of them.
func (limiter *Limiter) AreTokensCommon() bool {
	return limiter.issuedReports.isMajority()
}

// ComputeThresholdLoad returns rate divided by the threshold rate, or 0 without a threshold.
func (limiter *Limiter) ComputeThresholdLoad(rate float64) float64 {
	if limiter.thresholdRate == 0 {
		return 0
	}
	return rate / limiter.thresholdRate
}
