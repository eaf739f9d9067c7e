package admission

import (
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

const (
	// Token mode begins once the verdicts are burstDuration's worth of the threshold rate, and at
	// least minBurstCount, ahead of that rate. The variance of an honest load stays below that.
	burstDuration = 3 * time.Second
	minBurstCount = 64
	// A first token mode is enforced only after graceDuration. Until then the trees of an
	// honest overload carry no tokens, and dropping them would idle the network.
	graceDuration = 15 * time.Second
	// Token mode hides the flood, so it can only end by a timeout. That doubles for a
	// flood that returns within maxModeDuration.
	minModeDuration = 20 * time.Second
	maxModeDuration = 16 * time.Minute
	// holdDuration is how long token mode outlasts a load that it does not hide, as that of an honest overload.
	holdDuration = 8 * time.Second
	// An interval of over outageDuration between two checkpoints earns credit at the threshold rate, up to
	// maxCreditCount, so that the pools' backlog is no flood. Credit lapses after creditLifetime without use.
	outageDuration = 3 * time.Second
	maxCreditCount = 1 << 18
	creditLifetime = time.Minute
)

// FloodMeter derives chain.TokenMode from the number of verdicts. It is part of the directories'
// replicated state, so it uses only integers, and package binary can encode it. The zero value has seen no flood.
type FloodMeter struct {
	UpdatedAt clock.Network
	// ExcessMilliCount is the level, in thousandths of a verdict, of a leaky bucket that drains at the threshold rate.
	ExcessMilliCount int64
	CreditMilliCount int64
	CreditUntil      clock.Network
	GraceUntil       clock.Network
	ModeUntil        clock.Network
	// ModeDuration is 0 before the first flood.
	ModeDuration time.Duration
}

// Update accounts for one checkpoint and returns its mode. thresholdRate is in verdicts per second, and 0
// turns the meter off. isSaturated says that most relays are backlogged, which hides a flood from the count.
func (meter *FloodMeter) Update(now clock.Network, verdictCount, thresholdRate int, isSaturated bool) chain.TokenMode {
	if thresholdRate == 0 {
		return chain.TokensOff
	}
	rate, elapsed := int64(thresholdRate), min(now.Sub(meter.UpdatedAt), 24*time.Hour)
	meter.UpdatedAt = now
	excess := meter.ExcessMilliCount + 1000*int64(verdictCount) - rate*elapsed.Milliseconds()
	if now > meter.CreditUntil {
		meter.CreditMilliCount = 0
	}
	if excess > 0 && meter.CreditMilliCount > 0 || excess < 0 && elapsed > outageDuration {
		spent := min(excess, meter.CreditMilliCount)
		meter.CreditMilliCount, meter.CreditUntil = min(meter.CreditMilliCount-spent, 1000*maxCreditCount), now.Add(creditLifetime)
		excess -= spent
	}
	tolerated := max(rate*burstDuration.Milliseconds(), 1000*minBurstCount)
	if meter.ExcessMilliCount = min(max(excess, 0), tolerated); excess > tolerated || isSaturated {
		meter.startMode(now)
	}
	switch {
	case now >= meter.ModeUntil:
		return chain.TokensOff
	case now < meter.GraceUntil:
		return chain.TokensAnnounced
	}
	return chain.TokensEnforced
}

// startMode starts token mode, or extends it to holdDuration from now.
func (meter *FloodMeter) startMode(now clock.Network) {
	switch {
	case now < meter.ModeUntil:
		meter.ModeUntil = max(meter.ModeUntil, now.Add(holdDuration))
	case meter.ModeDuration > 0 && now.Sub(meter.ModeUntil) <= maxModeDuration:
		meter.ModeDuration = min(2*meter.ModeDuration, maxModeDuration)
		meter.ModeUntil = now.Add(meter.ModeDuration)
	default:
		meter.ModeDuration, meter.GraceUntil = minModeDuration, now.Add(graceDuration)
		meter.ModeUntil = meter.GraceUntil.Add(minModeDuration)
	}
}
