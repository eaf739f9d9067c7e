package outbox

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"treecast/internal/format/clock"
)

// Colluders see which members are down. A channel on a timer that skips or delays a broadcast
// shows that its sender was one of them. The node cannot tell whether a timer submits, so it charges
// each interval between two submissions that a timer and its own outages would explain
// (journal/busy-desks.md).

const (
	// missedTickBits: an eighth of the honest members are down at any time.
	missedTickBits = 3
	// minOutageDuration exceeds outageCheckpointInterval, by which a crash can overstate an outage.
	minOutageDuration = 15 * time.Second
	// A submission within retryWindow after an outage of minRetriedOutage has probably waited for its end.
	retryWindow      = 30 * time.Second
	minRetriedOutage = time.Minute
	// maxMissedTickCount is the most consecutive ticks that separate outages are assumed to cover.
	maxMissedTickCount = 4
	maxOutageCount     = 256
	// A shorter outage than minOutageDuration counts only if the submissions fit a timer within timerTolerance.
	timerTolerance = time.Second
)

// Outage is an interval in which the node could not take a submission.
type Outage struct {
	From, Until clock.Network
}

func (outage Outage) getDuration() time.Duration { return outage.Until.Sub(outage.From) }

// recordOutage keeps the longest maxOutageCount outages, and the latest short ones. The part
// exemptDuration of an outage does not count toward minOutageDuration.
func (outbox *Outbox) recordOutage(outage Outage, exemptDuration time.Duration) {
	if outage.From == 0 || outage.getDuration() <= timerTolerance || !outbox.Roster.IsLarge() {
		return
	}
	if outage.getDuration()-exemptDuration < minOutageDuration {
		outbox.shortOutages = append(outbox.shortOutages[max(len(outbox.shortOutages)+1-maxOutageCount, 0):], outage)
		return
	}
	outbox.outages = append(outbox.listDurableOutages(), outage)
	if len(outbox.outages) > maxOutageCount {
		shortest := slices.MinFunc(outbox.outages, func(a, b Outage) int { return cmp.Compare(a.getDuration(), b.getDuration()) })
		outbox.outages = slices.DeleteFunc(outbox.outages, func(candidate Outage) bool { return candidate == shortest })
	}
}

// recordRestartOutages records the time for which the stored channels have been unavailable, at the end
// of the search. The wait for restoration.settledAt does not count toward minOutageDuration.
func (outbox *Outbox) recordRestartOutages(now clock.Network) {
	r := &outbox.restoration
	waitDuration := max(r.settledAt.Sub(r.firstReadyAt), 0)
	for _, from := range slices.Compact(slices.Sorted(maps.Values(r.currentUntil))) {
		outbox.recordOutage(Outage{from, now}, waitDuration)
	}
}

// appliesTo is false for a channel whose last submission is not before the outage. A channel that
// was opened during the search can have one within the outage of the stored channels.
func (outage Outage) appliesTo(channel Channel) bool {
	return channel.SubmittedAt != 0 && channel.SubmittedAt <= outage.From.Add(deadlineTolerance)
}

// listDurableOutages omits those that precede the latest submission of every open anonymous channel.
func (outbox *Outbox) listDurableOutages() []Outage {
	return slices.DeleteFunc(slices.Clone(outbox.outages), func(outage Outage) bool {
		return !slices.ContainsFunc(outbox.channels, func(channel Channel) bool {
			return channel.hasKey() && outage.appliesTo(channel)
		})
	})
}

// chargeOutages returns channel as it is for a submission at now. If the outages since
// its last one leave no budget, it ends the channel and returns ErrChannelExhausted.
func (outbox *Outbox) chargeOutages(now clock.Network, channel Channel) (Channel, error) {
	if channel.IsUnlimited || !outbox.Roster.IsLarge() {
		return channel, nil
	}
	if channel.SubmittedAt != 0 && now > channel.SubmittedAt {
		channel.OutageBits += float32(outbox.computeOutageBits(now, channel))
		if outbox.countRemaining(channel) == 0 {
			outbox.endChannel(channel.Tag)
			return Channel{}, fmt.Errorf("%w: this node has been down since the channel's last broadcast, "+
				"and another one would show that; open another channel", ErrChannelExhausted)
		}
		if interval := now.Sub(channel.SubmittedAt); channel.MinInterval == 0 || interval < channel.MinInterval {
			channel.MinInterval = interval
		}
	}
	channel.SubmittedAt = now
	return channel, nil
}

// computeOutageBits returns what the most revealing timer would show of the interval that ends at now.
func (outbox *Outbox) computeOutageBits(now clock.Network, channel Channel) (bits float64) {
	bits = missedTickBits * float64(outbox.countShortOutagesAtTicks(now, channel))
	for tickCount := 1; tickCount <= maxMissedTickCount; tickCount++ {
		bits = max(bits, missedTickBits*float64(countCoveringOutages(outbox.outages, channel, now, tickCount)))
	}
	for _, outage := range outbox.outages {
		if !outage.appliesTo(channel) {
			continue
		}
		sinceReturn := now.Sub(outage.Until)
		if sinceReturn <= retryWindow && outage.getDuration() >= minRetriedOutage {
			bits = max(bits, missedTickBits)
		}
		// A timer that is faster than the outage shows its start and its end to within one period.
		period := max(channel.MinInterval, minOutageDuration)
		isFramed := max(outage.From.Sub(channel.SubmittedAt), sinceReturn) <= period
		if channel.MinInterval > 0 && isFramed && outage.getDuration() > period {
			bits = max(bits, missedTickBits+2*math.Log2(float64(outage.getDuration())/float64(period)))
		}
	}
	return bits
}

// countCoveringOutages returns the outages that cover tickCount evenly spaced ticks between
// the channel's last submission and until, or 0 if the node was up at any of them.
func countCoveringOutages(outages []Outage, channel Channel, until clock.Network, tickCount int) (count int) {
	from := channel.SubmittedAt
	period, previousIndex := until.Sub(from)/time.Duration(tickCount+1), -1
	for tick := 1; tick <= tickCount; tick++ {
		at := from.Add(time.Duration(tick) * period)
		index := slices.IndexFunc(outages, func(outage Outage) bool {
			return outage.appliesTo(channel) && outage.From <= at && at <= outage.Until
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
func (outbox *Outbox) countShortOutagesAtTicks(now clock.Network, channel Channel) int {
	interval, period, outages := now.Sub(channel.SubmittedAt), channel.MinInterval, outbox.shortOutages
	if period < minOutageDuration || (interval-interval.Round(period)).Abs() > timerTolerance ||
		len(outages) == 0 || now.Sub(outages[len(outages)-1].Until) <= busyRetryDelay+timerTolerance {
		return 0
	}
	return countCoveringOutages(outages, channel, now, max(int(interval.Round(period)/period)-1, 0))
}
