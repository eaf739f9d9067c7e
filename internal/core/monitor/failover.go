package monitor

import (
	"math"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// inheritFindings continues from the newest bitmap if another directory or an earlier process has signed it.
func (monitor *Monitor) inheritFindings(now clock.Instant) {
	previous := monitor.Availability.GetNewest(now.Network)
	if previous == nil || previous == monitor.inherited || monitor.hasIssued && previous.Signer() == monitor.Availability.Self {
		return
	}
	if monitor.inherited = previous; previous.IsCurrent(now.Network) {
		// Without measurements, the first bitmaps would shrink every node's bursts.
		lossShare := 1 - float64(previous.HopSuccess())/math.MaxUint8
		average := hopAverage{updatedAt: now.Local, hopCount: minRecentHopCount, lossCount: lossShare * minRecentHopCount}
		monitor.hops = hopEstimator{average, average}
		monitor.polledHops = monitor.hops
		if previous.Signer() != monitor.Availability.Self && monitor.inheritingUntil == 0 {
			monitor.takeOver(now.Local)
		}
	}
}

// takeOver starts with an alert, because nobody has probed for a while. It does not wait for
// all heartbeats: the relays that the predecessor had in the pools count as online until they are overdue.
func (monitor *Monitor) takeOver(now clock.Local) {
	monitor.inheritingUntil, monitor.alertUntil = now.Add(monitor.getOfflineTimeout()), now.Add(reviewDuration)
	monitor.pollDueAt = min(monitor.pollDueAt, now.Add(quietIssueInterval))
	for rank := range monitor.Roster.RelayCount() {
		if relay := monitor.Roster.Relay(rank); !monitor.inherited.Absence().Contains(relay) && relay != monitor.inherited.Signer() {
			monitor.recordPacket(now, relay)
		}
	}
}

// inheritExclusion takes a relay that is online. A bitmap does not say which of its absent relays were offline.
func (monitor *Monitor) inheritExclusion(relay roster.Index) {
	if monitor.inherited.Absence().Contains(relay) && monitor.inherited.ExcludedCount() > 0 {
		monitor.standings[relay].excludeWithoutTerm(probationPassCount - 1)
	}
}
