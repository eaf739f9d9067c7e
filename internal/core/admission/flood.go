package admission

import (
	"cmp"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

const (
	// Token mode begins once the arrivals are burstDuration's worth of the threshold rate, and at
	// least minBurstCount, ahead of that rate. The variance of an honest load stays below that.
	burstDuration = 3 * time.Second
	minBurstCount = 64
	// A first token mode is enforced only after graceDuration, or graceBurstDuration's worth of excess. Until
	// then the trees of an honest overload carry no tokens, and dropping them would idle the network.
	graceDuration      = 15 * time.Second
	graceBurstDuration = 25 * time.Second
	// Tokens stay announced for tailDuration, so that a flood that returns at once drops no honest message.
	tailDuration = 10 * time.Second
	// Token mode hides the flood, so it can only end by a timeout. That doubles for a
	// flood that returns within maxModeDuration.
	minModeDuration = 20 * time.Second
	maxModeDuration = 16 * time.Minute
	// holdDuration is how long token mode outlasts a load that it does not hide, as that of an honest overload.
	holdDuration = 8 * time.Second
	// An interval of over outageDuration between two checkpoints earns credit at the threshold rate, up to
	// maxCreditCount, so that the pools' backlog is no flood. Credit lapses after creditLifetime without use.
	outageDuration = 3 * time.Second
	// So does a replicated time that is over stallDuration behind, which exceeds the lag of an idle chain.
	stallDuration  = 8 * time.Second
	maxCreditCount = 1 << 18
	creditLifetime = time.Minute
)

// FloodMeter derives chain.TokenMode from the number of messages that reach the directories. It is part of the directories'
// replicated state, so it uses only integers, and package binary can encode it. The zero value has seen no flood.
type FloodMeter struct {
	UpdatedAt clock.Network
	// CountedEnd is the highest pooledEnd of CountArrivals since the pools were last emptied.
	CountedEnd chain.Position
	// ExcessMilliCount is the level, in thousandths of a message, of a leaky bucket that drains at the threshold rate.
	ExcessMilliCount int64
	CreditMilliCount int64
	CreditUntil      clock.Network
	GraceUntil       clock.Network
	ModeUntil        clock.Network
	// TimeoutAt is ModeUntil without holds.
	TimeoutAt clock.Network
	// ModeDuration is 0 if the next flood counts as a first one.
	ModeDuration time.Duration
}

// CountArrivals returns the growth of pooledEnd, the number of listed and pooled messages. A message thus counts
// once, however late it is listed. mode is that of the previous checkpoint.
func (meter *FloodMeter) CountArrivals(pooledEnd chain.Position, mode chain.TokenMode) int {
	count := pooledEnd - min(meter.CountedEnd, pooledEnd)
	if count > 0 || mode == chain.TokensEnforced { // What enforcement drops must not hide the next flood.
		meter.CountedEnd = pooledEnd
	}
	return int(min(count, maxCreditCount))
}

// WeighArrivals converts a number of messages into the unit of max_broadcast_rate, by the mean size of one checkpoint's listings.
func WeighArrivals(count int, listings []chain.Listing, maxDiscountPercent int) int {
	totalPercent, fullPercent := int64(0), 100*int64(len(listings))
	for index := range listings {
		totalPercent += int64(GetWeightPercent(listings[index].GetMaxPayloadSize(), maxDiscountPercent))
	}
	if totalPercent == fullPercent {
		return count
	}
	return int((int64(count)*totalPercent + fullPercent - 1) / fullPercent)
}

// CreditStall precedes Update, and takes the lags of the replicated time in its checkpoint and the previous one. Directories
// in a minority keep signing, and see the messages of the whole partition only at its end.
func (meter *FloodMeter) CreditStall(now clock.Network, lag, previousLag time.Duration, arrivalCount, thresholdRate int) {
	elapsed := now.Sub(meter.UpdatedAt)
	if lag <= stallDuration || elapsed > outageDuration {
		return
	}
	if previousLag <= stallDuration {
		elapsed = stallDuration
	}
	if now > meter.CreditUntil {
		meter.CreditMilliCount = 0
	}
	if unused := int64(thresholdRate)*elapsed.Milliseconds() - 1000*int64(arrivalCount); unused > 0 {
		meter.CreditMilliCount, meter.CreditUntil = min(meter.CreditMilliCount+unused, 1000*maxCreditCount), now.Add(creditLifetime)
	}
}

// Update accounts for one checkpoint and returns its mode. thresholdRate is in messages per second, and 0
// turns the meter off. isSaturated says that the load saturates most relays, which hides a flood from the count.
func (meter *FloodMeter) Update(now clock.Network, arrivalCount, thresholdRate int, isSaturated bool) chain.TokenMode {
	if thresholdRate == 0 {
		return chain.TokensOff
	}
	rate := int64(thresholdRate)
	excess, tolerated := meter.measureExcess(now, arrivalCount, rate), max(rate*burstDuration.Milliseconds(), 1000*minBurstCount)
	if excess > tolerated || isSaturated {
		meter.startMode(now)
	}
	// A backlog keeps the uplinks busy, so a grace period would only lengthen it, and the timeout starts after it.
	if isSaturated || excess > tolerated+rate*graceBurstDuration.Milliseconds() {
		meter.GraceUntil = min(meter.GraceUntil, now)
	}
	if isSaturated {
		meter.TimeoutAt = now.Add(max(meter.ModeDuration, minModeDuration))
		meter.ModeUntil = max(meter.ModeUntil, meter.TimeoutAt)
	}
	if meter.ExcessMilliCount = excess; now >= meter.GraceUntil {
		meter.ExcessMilliCount = min(excess, tolerated)
	}
	switch {
	case meter.ModeUntil == 0 || now >= meter.ModeUntil.Add(tailDuration):
		return chain.TokensOff
	case now < meter.GraceUntil || now >= meter.ModeUntil:
		return chain.TokensAnnounced
	}
	return chain.TokensEnforced
}

// EndMode forgets the floods that were measured against a lower threshold. Tokens stay announced for tailDuration.
func (meter *FloodMeter) EndMode(now clock.Network) {
	meter.ModeUntil, meter.TimeoutAt, meter.ModeDuration, meter.ExcessMilliCount = min(meter.ModeUntil, now), min(meter.TimeoutAt, now), 0, 0
}

// measureExcess returns the bucket's level with the verdicts of a checkpoint, and settles the credit.
func (meter *FloodMeter) measureExcess(now clock.Network, arrivalCount int, rate int64) int64 {
	elapsed := min(now.Sub(cmp.Or(meter.UpdatedAt, now)), 24*time.Hour)
	if meter.UpdatedAt = now; now > meter.CreditUntil {
		meter.CreditMilliCount = 0
	}
	excess := meter.ExcessMilliCount + 1000*int64(arrivalCount) - rate*elapsed.Milliseconds()
	if excess > 0 && meter.CreditMilliCount > 0 || excess < 0 && elapsed > outageDuration {
		spent := min(excess, meter.CreditMilliCount)
		meter.CreditMilliCount, meter.CreditUntil = min(meter.CreditMilliCount-spent, 1000*maxCreditCount), now.Add(creditLifetime)
		excess -= spent
	}
	return max(excess, 0)
}

// startMode starts token mode, or extends it to holdDuration from now.
func (meter *FloodMeter) startMode(now clock.Network) {
	switch {
	case now < meter.ModeUntil:
		if meter.ModeUntil = max(meter.ModeUntil, now.Add(holdDuration)); now >= meter.TimeoutAt {
			meter.ModeDuration = 0 // A load with tokens has held it, which is an overload and no flood.
		}
		return
	case meter.ModeDuration > 0 && now.Sub(meter.ModeUntil) <= maxModeDuration:
		meter.ModeDuration = min(2*meter.ModeDuration, maxModeDuration)
		meter.ModeUntil = now.Add(meter.ModeDuration)
	default:
		meter.ModeDuration, meter.GraceUntil = minModeDuration, now.Add(graceDuration)
		meter.ModeUntil = meter.GraceUntil.Add(minModeDuration)
	}
	meter.TimeoutAt = meter.ModeUntil
}
