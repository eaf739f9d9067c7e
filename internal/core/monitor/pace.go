package monitor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/hostload"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Delays lengthen the slots (journal/elastic-slots.md), and busy hosts lengthen the stride (journal/busy-share.md).
const (
	// A slot that is too short costs far more than one that is too long, so the extension is extensionFactor times the excess over guard_ms.
	extensionFactor = 1.25
	// A few slow hosts lose most of the late cells, so the slots also cover the scheduling delay at tailQuantile. That leaves about 0.3%
	// of the cells late, and under 1% of the tips need a retry. Colluders own that tail, so it counts only up to maxTailFactor times the
	// shared delay. Beyond maxTailExcess, the longer slots would cost over half as much as the retry.
	tailQuantile  = 0.99
	maxTailFactor = 6
	maxTailExcess = 150 * time.Millisecond
	// A bitmap removes at most one part in extensionFallDivisor of the extension, so that no round's release overtakes the one before it.
	// A short extension falls by one unit in each extensionFallInterval, so that it outlasts the calm seconds of busy hosts.
	extensionFallDivisor  = 16
	extensionFallInterval = 3 * time.Second
	// Congestion has begun if the shared delays are congestionFactor times what the slots allowed a few seconds ago. Colluders
	// can change those only by a factor of about 1.5. The relays report them within congestionDuration.
	congestionFactor   = 2
	congestionDuration = 8 * time.Second
	// The network is quiet once it has stayed below availability.BusyRate for quietDelay.
	quietDelay = time.Minute
	// The stride rises at most once in strideRiseInterval, in which the last step takes effect, unless the hosts are beyond hostload.MaxBusyShare.
	strideRiseInterval = 7 * time.Second
	// On idle hosts it falls by 1 after minStrideFallInterval. On busier ones that takes longer, because it may have to rise again.
	minStrideFallInterval = 5 * time.Second
	// The hosts count as busy for busyHostsDuration after they had hostload.MinBusyShare or a longer stride.
	busyHostsDuration = 30 * time.Second
	// A relay on a saturated host is overloaded if its busy share exceeds the shared one by overloadMargin.
	// It stays left out for overloadDuration after that, because the exclusion itself relieves it.
	overloadMargin   = 0.2
	overloadDuration = 45 * time.Second
	// preferredOverloadShare of the relays is less than the default fault bound leaves beside a fifth of droppers and a tenth offline.
	preferredOverloadShare = 0.04
)

// strideBusyShares has the shared busy share from which the stride exceeds 1 and 2. Below the first, longer slots delay a tip less.
var strideBusyShares = [availability.MaxOverloadStride - 1]float64{hostload.SaturatedBusyShare, 0.55}

// pace is the state from which the stride and the slot extension follow.
type pace struct {
	// busyAt is the last time at which the broadcast rate was high or unknown.
	busyAt clock.Local
	// excessCount is the level of a leaky bucket of broadcasts that drains at availability.BusyRate.
	excessCount float64
	// overloadStride was last raised at raisedAt. It falls once fallCredit, which was updated at updatedAt, reaches minStrideFallInterval.
	overloadStride      int
	raisedAt, updatedAt clock.Local
	fallCredit          time.Duration
	extensionLoweredAt  clock.Local
	// Until hostsBusyUntil, bitmaps have availability.Findings.AreHostsBusy.
	hostsBusyUntil clock.Local
}

// listReports returns the sorted values of a sample of the online relays that isCounted accepts. It is never empty.
func listReports[Value cmp.Ordered](monitor *Monitor, isCounted func(roster.Index) bool, getValue func(*liveness) Value) []Value {
	values := make([]Value, 1, 1+min(monitor.Roster.RelayCount(), maxSampleSize))
	for relay := range monitor.sampleRelays {
		if isCounted(relay) {
			values = append(values, getValue(&monitor.liveness[relay]))
		}
	}
	slices.Sort(values)
	return values
}

func getQuantile[Value any](sorted []Value, quantile float64) Value {
	return sorted[int(quantile*float64(len(sorted)-1))]
}

// findShared returns the highest value that more online relays report than the fault bound allows to be faulty.
// So it never exceeds those of all honest relays.
func findShared[Value cmp.Ordered](monitor *Monitor, now clock.Local, getValue func(*liveness) Value) Value {
	values := listReports(monitor, func(relay roster.Index) bool { return !monitor.isOffline(now, relay) }, getValue)
	return getQuantile(values, 1-schedule.ComputeAbsenceLimit(monitor.Roster))
}

// computeSlotExtension keeps the present extension until the relays have reported. shared omits the tail, which colluders can set.
func (monitor *Monitor) computeSlotExtension(now clock.Instant) (extension, shared time.Duration) {
	guard, present := roster.ToDuration(monitor.Roster.Parameters.GuardMs), monitor.Availability.GetNewest(now.Network).SlotExtension()
	delay := findShared(monitor, now.Local, func(record *liveness) time.Duration {
		if record.delays.Transit == 0 {
			return guard + time.Duration(float64(present)/extensionFactor)
		}
		return record.delays.Transit.Duration() + record.delays.Scheduling.Duration()
	})
	getScheduling := func(record *liveness) time.Duration { return record.delays.Scheduling.Duration() }
	scheduling := findShared(monitor, now.Local, getScheduling)
	tail := getQuantile(listReports(monitor, func(relay roster.Index) bool { return monitor.isInPools(now.Local, relay) }, getScheduling), tailQuantile)
	tailExcess := min(max(tail-scheduling, 0), (maxTailFactor-1)*scheduling, maxTailExcess)
	shared = min(max(time.Duration(extensionFactor*float64(delay-guard)), delay-guard), schedule.MaxSlotExtension)
	least := present - (present / extensionFallDivisor).Truncate(wire.DelayUnit)
	if now.Local.Sub(monitor.pace.extensionLoweredAt) >= extensionFallInterval {
		least, monitor.pace.extensionLoweredAt = min(least, present-wire.DelayUnit), now.Local
	}
	return min(max(shared+tailExcess, least, 0), schedule.MaxSlotExtension), max(shared, 0)
}

func (monitor *Monitor) hasCongestionBegun(now clock.Network, extension time.Duration) bool {
	guard := roster.ToDuration(monitor.Roster.Parameters.GuardMs)
	return guard+extension >= congestionFactor*(guard+monitor.Availability.GetSlotExtension(now.Add(-availability.MinHistoryDuration)))
}

func (monitor *Monitor) findSharedBusyShare(now clock.Local) float64 {
	return findShared(monitor, now, func(record *liveness) wire.Share { return record.delays.BusyShare }).GetFraction()
}

// markOverloadedRelays selects the relays that would fall behind at the pace of the others. A liar only leaves itself out.
func (monitor *Monitor) markOverloadedRelays(now clock.Local, sharedBusyShare float64) {
	threshold := max(sharedBusyShare+overloadMargin, hostload.SaturatedBusyShare)
	if !monitor.Roster.Parameters.HasDecoys() { // The long slots of a plain tree tolerate a saturated host.
		threshold = 1
	}
	for index := range monitor.liveness {
		record := &monitor.standings[index]
		if busyShare := monitor.liveness[index].delays.BusyShare; busyShare.GetFraction() > threshold && !monitor.isOffline(now, roster.Index(index)) {
			record.overloadedBusyShare, record.overloadedAt = max(record.overloadedBusyShare, busyShare), now
		} else if now.Sub(record.overloadedAt) > overloadDuration {
			record.overloadedBusyShare = 0
		}
	}
}

// sortExclusions orders the relays for a bitmap that has no room for all. The busiest overloaded ones come first, because they could not
// keep up with the tips otherwise. Then earlier exclusions keep their entries, or the late relays of an overload would displace droppers.
func (monitor *Monitor) sortExclusions(excluded []roster.Index) {
	slices.SortStableFunc(excluded, func(a, b roster.Index) int {
		return cmp.Compare(monitor.standings[b].overloadedBusyShare, monitor.standings[a].overloadedBusyShare)
	})
	preferredCount := int(preferredOverloadShare * float64(monitor.Roster.RelayCount()))
	for len(excluded) > 0 && preferredCount > 0 && monitor.standings[excluded[0]].overloadedBusyShare > 0 {
		excluded, preferredCount = excluded[1:], preferredCount-1
	}
	getSeniority := func(record *standing) clock.Local {
		switch {
		case record.hasTerm:
			return record.excludedAt
		case record.isPortClosed || record.owedPassCount > 0:
			return math.MinInt64
		}
		return clock.Never
	}
	slices.SortStableFunc(excluded, func(a, b roster.Index) int {
		first, second := &monitor.standings[a], &monitor.standings[b]
		return cmp.Or(second.owedPassCount-first.owedPassCount, cmp.Compare(getSeniority(first), getSeniority(second)))
	})
}

// updateStride returns the stride of the next bitmap. An alert suspends the quiet stride, at which probes would take that much longer.
func (monitor *Monitor) updateStride(instant clock.Instant, busyShare float64) int {
	state, now := &monitor.pace, instant.Local
	// The relief that the stride in force has brought must not end it at once.
	if tracker := monitor.Availability; tracker.IsMonitorOverloaded(instant.Network) || state.updatedAt == 0 && tracker.GetActive(instant.Network).AreHostsBusy() {
		state.overloadStride, state.fallCredit = min(tracker.GetStride(instant.Network), availability.MaxOverloadStride), 0
	}
	if busyShare >= hostload.MinBusyShare || state.overloadStride > 1 {
		state.hostsBusyUntil = now.Add(busyHostsDuration)
	}
	elapsed := min(now.Sub(state.updatedAt), maxTickInterval)
	switch state.updatedAt = now; {
	case state.overloadStride < availability.MaxOverloadStride && busyShare >= strideBusyShares[state.overloadStride-1]:
		if now.Sub(state.raisedAt) >= strideRiseInterval || busyShare > hostload.MaxBusyShare {
			state.overloadStride, state.raisedAt, state.fallCredit = state.overloadStride+1, now, 0
		}
	case state.overloadStride > 1:
		margin := 1 - busyShare/strideBusyShares[state.overloadStride-2]
		if state.fallCredit = max(state.fallCredit+time.Duration(margin*math.Abs(margin)*float64(elapsed)), 0); state.fallCredit >= minStrideFallInterval {
			state.overloadStride, state.fallCredit = state.overloadStride-1, 0
		}
	}
	if monitor.isQuiet(now) && !monitor.isAlert() {
		return monitor.Roster.Parameters.GetQuietStride()
	}
	return state.overloadStride
}

// recordBroadcastRate allows for the stride, whose broadcasts arrive together.
func (monitor *Monitor) recordBroadcastRate(now clock.Instant, elapsed time.Duration) {
	state := &monitor.pace
	tolerated := availability.BusyRate * float64(monitor.Availability.GetStride(now.Network)-1) * monitor.schedule.RoundDuration().Seconds() / 2
	state.excessCount = max(state.excessCount+(monitor.Availability.GetBroadcastRate()-availability.BusyRate)*elapsed.Seconds(), 0)
	if state.excessCount > tolerated {
		state.busyAt, state.excessCount = now.Local, 0
	}
}

func (monitor *Monitor) isQuiet(now clock.Local) bool {
	return now.Sub(monitor.pace.busyAt) >= quietDelay
}

// getTransitTimeout returns the time for an order or a report to arrive.
func (monitor *Monitor) getTransitTimeout(now clock.Network) time.Duration {
	return minTransitTimeout + monitor.Availability.GetSlotExtension(now)
}
