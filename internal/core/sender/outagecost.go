package sender

import (
	"math"
	"slices"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
)

// Colluders see which members are down. A channel on a timer that skips or delays a broadcast
// shows that its sender was one of them. The node cannot tell whether a timer submits, so it charges
// each interval between two submissions that a timer and its own outages would explain
// (journal/busy-desks.md).

const (
	// missedTickBits: an eighth of the honest members are down at any time.
	missedTickBits = 3
	// A submission within retryWindow after an outage of minRetriedOutage has probably waited for its end.
	retryWindow      = 30 * time.Second
	minRetriedOutage = time.Minute
	// maxMissedTickCount is the most consecutive ticks that separate outages are assumed to cover.
	maxMissedTickCount = 4
	// A shorter outage than minOutageDuration counts only if the submissions fit a timer within timerTolerance.
	timerTolerance = time.Second
)

// isChargeable is false for a channel whose last submission is not before the outage. A channel that
// was opened during the search can have one within the outage of the stored channels.
func isChargeable(outage outbox.Outage, channel outbox.Channel) bool {
	return channel.SubmittedAt != 0 && channel.SubmittedAt <= outage.From.Add(deadlineTolerance)
}

// selectChargeable omits the outages that precede the latest submission of every open anonymous channel.
func selectChargeable(outages []outbox.Outage, channels []outbox.Channel) []outbox.Outage {
	return slices.DeleteFunc(slices.Clone(outages), func(outage outbox.Outage) bool {
		return !slices.ContainsFunc(channels, func(channel outbox.Channel) bool { return channel.HasKey() && isChargeable(outage, channel) })
	})
}

// chargeOutages updates channel for a submission at now, and reports whether the outages since its last one cost anything.
func (u *uptime) chargeOutages(now clock.Network, channel *outbox.Channel) (isCharged bool) {
	if channel.SubmittedAt != 0 && now > channel.SubmittedAt {
		bits := u.computeOutageBits(now, *channel)
		channel.SpentBits, isCharged = channel.SpentBits+float32(bits), bits > 0
		if interval := now.Sub(channel.SubmittedAt); channel.MinInterval == 0 || interval < channel.MinInterval {
			channel.MinInterval = interval
		}
	}
	channel.SubmittedAt = now
	return isCharged
}

// computeOutageBits returns what the most revealing timer would show of the interval that ends at now.
func (u *uptime) computeOutageBits(now clock.Network, channel outbox.Channel) (bits float64) {
	bits = missedTickBits * float64(u.countShortOutagesAtTicks(now, channel))
	for tickCount := 1; tickCount <= maxMissedTickCount; tickCount++ {
		bits = max(bits, missedTickBits*float64(countCoveringOutages(u.outages, channel, now, tickCount)))
	}
	for _, outage := range u.outages {
		if !isChargeable(outage, channel) {
			continue
		}
		sinceReturn := now.Sub(outage.Until)
		if sinceReturn <= retryWindow && outage.GetDuration() >= minRetriedOutage {
			bits = max(bits, missedTickBits)
		}
		// A timer that is faster than the outage shows its start and its end to within one period.
		period := max(channel.MinInterval, minOutageDuration)
		isFramed := max(outage.From.Sub(channel.SubmittedAt), sinceReturn) <= period
		if channel.MinInterval > 0 && isFramed && outage.GetDuration() > period {
			bits = max(bits, missedTickBits+2*math.Log2(float64(outage.GetDuration())/float64(period)))
		}
	}
	return bits
}

// countCoveringOutages returns the outages that cover tickCount evenly spaced ticks between
// the channel's last submission and until, or 0 if the node was up at any of them.
func countCoveringOutages(outages []outbox.Outage, channel outbox.Channel, until clock.Network, tickCount int) (count int) {
	from := channel.SubmittedAt
	period, previousIndex := until.Sub(from)/time.Duration(tickCount+1), -1
	for tick := 1; tick <= tickCount; tick++ {
		at := from.Add(time.Duration(tick) * period)
		index := slices.IndexFunc(outages, func(outage outbox.Outage) bool {
			return isChargeable(outage, channel) && outage.From <= at && at <= outage.Until
		})
		if index < 0 {
			return 0
		}
		if index != previousIndex {
			count++
		}
		previousIndex = index
	}
	return count
}

// countShortOutagesAtTicks is countCoveringOutages for the short outages, if now is a later tick of a timer
// with the channel's MinInterval. A submission that has waited for the end of an outage is no tick.
func (u *uptime) countShortOutagesAtTicks(now clock.Network, channel outbox.Channel) int {
	interval, period, outages := now.Sub(channel.SubmittedAt), channel.MinInterval, u.shortOutages
	if period < minOutageDuration || (interval-interval.Round(period)).Abs() > timerTolerance ||
		len(outages) == 0 || now.Sub(outages[len(outages)-1].Until) <= busyRetryDelay+timerTolerance {
		return 0
	}
	return countCoveringOutages(outages, channel, now, max(int(interval.Round(period)/period)-1, 0))
}
