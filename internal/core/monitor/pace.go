package monitor

import (
	"slices"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/probe"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Delays lengthen the slots, and overloaded hosts also lengthen the stride (journal/elastic-slots.md).
const (
	// A slot that is too short costs far more than one that is too long, so the extension is extensionFactor times the excess over guard_ms.
	extensionFactor = 1.25
	// Congestion has begun if the delays are congestionFactor times what the slots allowed a few seconds ago. Colluders
	// can change the delays only by a factor of about 1.5. The relays report them within congestionDuration.
	congestionFactor   = 2
	congestionDuration = 8 * time.Second
	// The network is quiet once it has stayed below availability.BusyRate for quietDelay.
	quietDelay = time.Minute
	// The stride rises by 1 while the hosts are saturated, at most once in strideRiseInterval, in which the last step
	// takes effect. It falls by 1 after each strideFallInterval without a saturation.
	strideRiseInterval = 8 * time.Second
	strideFallInterval = 10 * time.Second
)

// pace is the state from which the stride follows.
type pace struct {
	// busyAt is the last time at which the broadcast rate was high or unknown.
	busyAt clock.Local
	// excessCount is the level of a leaky bucket of broadcasts that drains at availability.BusyRate.
	excessCount float64
	// overloadStride was last raised at raisedAt, and last needed or lowered at heldAt.
	overloadStride   int
	raisedAt, heldAt clock.Local
}

// findSharedDelay returns the longest delay that more relays report than the fault bound allows to be faulty.
// So it never exceeds those of all honest relays. A relay that has not reported counts with fallback.
func (monitor *Monitor) findSharedDelay(now clock.Local, getDelay func(wire.Delays) time.Duration, fallback time.Duration) time.Duration {
	members := monitor.Roster
	delays := []time.Duration{0}
	for relay := range monitor.sampleRelays {
		switch {
		case monitor.isOffline(now, relay):
		case monitor.liveness[relay].delays.Transit == 0:
			delays = append(delays, fallback)
		default:
			delays = append(delays, getDelay(monitor.liveness[relay].delays))
		}
	}
	slices.Sort(delays)
	return delays[int((1-schedule.ComputeAbsenceLimit(members))*float64(len(delays)-1))]
}

// computeSlotExtension keeps the present extension until the relays have reported.
func (monitor *Monitor) computeSlotExtension(now clock.Instant) time.Duration {
	guard, present := roster.ToDuration(monitor.Roster.Parameters.GuardMs), monitor.Availability.GetNewest(now.Network).SlotExtension()
	sumDelays := func(delays wire.Delays) time.Duration {
		return delays.Transit.Duration() + delays.Scheduling.Duration()
	}
	excess := monitor.findSharedDelay(now.Local, sumDelays, guard+time.Duration(float64(present)/extensionFactor)) - guard
	return min(max(time.Duration(extensionFactor*float64(excess)), 0), schedule.MaxSlotExtension)
}

func (monitor *Monitor) hasCongestionBegun(now clock.Network, extension time.Duration) bool {
	guard := roster.ToDuration(monitor.Roster.Parameters.GuardMs)
	return guard+extension >= congestionFactor*(guard+monitor.Availability.GetSlotExtension(now.Add(-availability.MinHistoryDuration)))
}

// updateStride returns the stride of the next bitmap. An alert suspends the quiet stride, at which probes would take that much longer.
func (monitor *Monitor) updateStride(now clock.Local) int {
	state, parameters := &monitor.pace, monitor.Roster.Parameters
	queueing := monitor.findSharedDelay(now, func(delays wire.Delays) time.Duration { return delays.Queueing.Duration() }, 0)
	if queueing >= probe.SaturatedQueueingDelay {
		if state.heldAt = now; now.Sub(state.raisedAt) >= strideRiseInterval {
			state.overloadStride, state.raisedAt = min(state.overloadStride+1, availability.MaxOverloadStride), now
		}
	} else if now.Sub(state.heldAt) >= strideFallInterval {
		state.overloadStride, state.heldAt = max(state.overloadStride-1, 1), now
	}
	if monitor.isQuiet(now) && !monitor.isAlert() {
		return parameters.GetQuietStride()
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
