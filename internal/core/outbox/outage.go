package outbox

import (
	"cmp"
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
	// minOutageDuration exceeds an ordinary restart.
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

// uptime is the record of when the node was ready.
type uptime struct {
	// currentUntil is Snapshot.CurrentUntil.
	currentUntil clock.Network
	// outages are the longest maxOutageCount, and shortOutages the latest of those below minOutageDuration.
	outages, shortOutages []Outage
	// restart is the outage that this process has ended. Its Until is 0 until the node is ready.
	restart Outage
}

func newUptime(snapshot Snapshot) uptime {
	return uptime{currentUntil: snapshot.CurrentUntil, outages: slices.Clone(snapshot.Outages), shortOutages: slices.Clone(snapshot.ShortOutages)}
}

// recordUptime ends an outage at now. It does nothing during one, when now may be wrong.
func (outbox *Outbox) recordUptime(now clock.Network) {
	u := &outbox.uptime
	if !outbox.conditions.isAvailable(outbox.tickedAt) {
		return
	}
	if u.restart.Until == 0 {
		u.restart = Outage{u.currentUntil, now}
	}
	outbox.recordOutage(Outage{u.currentUntil, now}, 0)
	u.currentUntil = now
}

// recordOutage does not count the part exemptDuration of an outage toward minOutageDuration.
func (outbox *Outbox) recordOutage(outage Outage, exemptDuration time.Duration) {
	u := &outbox.uptime
	if outage.From == 0 || outage.getDuration() <= timerTolerance || !outbox.Roster.IsLarge() {
		return
	}
	if outage.getDuration()-exemptDuration < minOutageDuration {
		u.shortOutages = append(u.shortOutages[max(len(u.shortOutages)+1-maxOutageCount, 0):], outage)
		return
	}
	u.outages = append(outbox.selectDurableOutages(u.outages), outage)
	if len(u.outages) > maxOutageCount {
		shortest := slices.MinFunc(u.outages, func(a, b Outage) int { return cmp.Compare(a.getDuration(), b.getDuration()) })
		u.deleteOutage(shortest)
	}
}

func (u *uptime) deleteOutage(deleted Outage) {
	isDeleted := func(candidate Outage) bool { return candidate == deleted }
	u.outages, u.shortOutages = slices.DeleteFunc(u.outages, isDeleted), slices.DeleteFunc(u.shortOutages, isDeleted)
}

// extendRestartOutage adds the check of the stored channels, which ends at now, to the outage
// of the restart. The fixed wait for channelCheck.settledAt does not count toward minOutageDuration.
func (outbox *Outbox) extendRestartOutage(now clock.Instant) {
	u := &outbox.uptime
	waitDuration := max(outbox.check.settledAt.Sub(now.ToLocal(u.restart.Until)), 0)
	u.deleteOutage(u.restart)
	outbox.recordOutage(Outage{u.restart.From, now.Network}, waitDuration)
}

// appliesTo is false for a channel whose last submission is not before the outage. A channel that
// was opened during the search can have one within the outage of the stored channels.
func (outage Outage) appliesTo(channel Channel) bool {
	return channel.SubmittedAt != 0 && channel.SubmittedAt <= outage.From.Add(deadlineTolerance)
}

// selectDurableOutages omits those that precede the latest submission of every open anonymous channel.
func (outbox *Outbox) selectDurableOutages(outages []Outage) []Outage {
	return slices.DeleteFunc(slices.Clone(outages), func(outage Outage) bool {
		return !slices.ContainsFunc(outbox.channels, func(channel Channel) bool {
			return channel.hasKey() && outage.appliesTo(channel)
		})
	})
}

// chargeOutages updates channel for a submission at now, and reports whether the outages since its last one cost anything.
func (outbox *Outbox) chargeOutages(now clock.Network, channel *Channel) (isCharged bool) {
	if channel.SubmittedAt != 0 && now > channel.SubmittedAt {
		bits := outbox.computeOutageBits(now, *channel)
		channel.SpentBits, isCharged = channel.SpentBits+float32(bits), bits > 0
		if interval := now.Sub(channel.SubmittedAt); channel.MinInterval == 0 || interval < channel.MinInterval {
			channel.MinInterval = interval
		}
	}
	channel.SubmittedAt = now
	return isCharged
}

// computeOutageBits returns what the most revealing timer would show of the interval that ends at now.
func (outbox *Outbox) computeOutageBits(now clock.Network, channel Channel) (bits float64) {
	bits = missedTickBits * float64(outbox.countShortOutagesAtTicks(now, channel))
	for tickCount := 1; tickCount <= maxMissedTickCount; tickCount++ {
		bits = max(bits, missedTickBits*float64(countCoveringOutages(outbox.uptime.outages, channel, now, tickCount)))
	}
	for _, outage := range outbox.uptime.outages {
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
	interval, period, outages := now.Sub(channel.SubmittedAt), channel.MinInterval, outbox.uptime.shortOutages
	if period < minOutageDuration || (interval-interval.Round(period)).Abs() > timerTolerance ||
		len(outages) == 0 || now.Sub(outages[len(outages)-1].Until) <= busyRetryDelay+timerTolerance {
		return 0
	}
	return countCoveringOutages(outages, channel, now, max(int(interval.Round(period)/period)-1, 0))
}
