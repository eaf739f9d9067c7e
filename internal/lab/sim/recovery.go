package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/message"
	"treecast/internal/lab/scenario"
)

// recoveryWarnings are the warnings that must end once the faults have ended.
var recoveryWarnings = []string{"clock_unsynchronized", "no_majority", "catching_up", "backlogged", "checkpoint_conflict"}

// listUnrecovered describes the running honest peers that have had a
// symptom at every call. It is called during the drain, and returns nil
// unless the scenario has require_recovery.
func (simulation *simulation) listUnrecovered() []string {
	descriptions := simulation.listIncompleteBackfills()
	if !simulation.plan.RequiresRecovery {
		return descriptions
	}
	for index := range simulation.peers {
		checked := &simulation.peers[index]
		if simulation.plan.Peers[index].IsAdversary || !checked.isRunning() || checked.recoveredStartCount == checked.startCount {
			continue
		}
		if symptom := checked.findSymptom(); symptom != "" {
			descriptions = append(descriptions, fmt.Sprintf("peer %d %s", index, symptom))
		} else {
			checked.recoveredStartCount = checked.startCount
		}
	}
	return descriptions
}

// findSymptom describes what the faults have left behind at a node, or returns "".
func (peer *peer) findSymptom() string {
	status := peer.getStatus()
	switch found := slices.IndexFunc(status.Warnings, func(w node.Warning) bool { return slices.Contains(recoveryWarnings, w.Code) }); {
	case found >= 0:
		return "reports " + status.Warnings[found].Code
	case status.IsCatchingUp:
		return "does not report a complete log"
	case !status.Chain.IsFresh:
		return "receives no checkpoints"
	case status.Chain.PooledCount > 0 && status.Chain.OldestPooledAge > peer.now-peer.simulation.plan.DrainStart:
		return "keeps a message from before the drain in its pool"
	}
	return ""
}

// maxAwaitedSpread: a run awaits the deferrals after an outage if they are at most this long, as among 50,000 members. It awaits all that follow a passed hour.
const maxAwaitedSpread = 10 * time.Minute

// getMaxDeferral returns the longest time for which a node may announce that it defers a broadcast.
func (simulation *simulation) getMaxDeferral() time.Duration {
	return max(time.Hour, simulation.checker.GetReturnSpread())
}

// findLastRestart returns the end of the latest kill of a sender, which the plan cannot time.
func (simulation *simulation) findLastRestart() (at time.Duration) {
	for index := range simulation.peers {
		at = max(at, simulation.peers[index].killEndsAt)
	}
	return at
}

// findDeadline starts the drain limit again after a chained submission and a sender's restart, and
// with require_recovery after a deferral, which is deliberate.
func (simulation *simulation) findDeadline(now time.Duration) time.Duration {
	drainLimit := simulation.plan.DrainLimit.Duration()
	deadline := max(simulation.checker.FindDeadline(), simulation.findLastRestart()+drainLimit)
	if simulation.plan.RequiresRecovery && simulation.recordDeferrals(now) {
		return min(max(deadline, now+drainLimit), deadline+simulation.getMaxDeferral())
	}
	return deadline
}

// recordDeferrals reports whether the run awaits a deferred broadcast. A node's warning counts only for a broadcast that has met an
// outage or was submitted in an earlier hour, for the successors of that broadcast, and during the hold after the node's outage.
func (simulation *simulation) recordDeferrals(now time.Duration) (hasDeferral bool) {
	isDeferral := func(warning node.Warning) bool { return warning.Code == "broadcast_deferred" }
	listDeferrable := sync.OnceValue(func() []bool { return simulation.checker.ListDeferrable(now) })
	for index := range simulation.peers {
		checked := &simulation.peers[index]
		if !checked.isRunning() || len(checked.application.open) == 0 {
			continue
		}
		status := checked.getStatus()
		if !slices.ContainsFunc(status.Warnings, isDeferral) {
			continue
		}
		// No outage is longer than the run so far, and the smallest anonymous network holds for a fourteenth of it.
		isHeld := now-checked.runningSince <= min((checked.runningSince+simulation.plan.WarmUp.Duration())/14, time.Hour)
		var staleChannels []int
		for _, open := range checked.application.open {
			channel := simulation.plan.Submissions[open.number].Channel
			// An hour that passes during a deferral does not prolong it.
			hasPassedHour := open.submittedHour < message.GetHour(status.Time.Network.Add(checked.runningSince-now)) ||
				open.submittedHour < message.GetHour(status.Time.Network) && !listDeferrable()[open.number]
			if isHeld || hasPassedHour || channel != scenario.None && slices.Contains(staleChannels, channel) {
				simulation.checker.RecordDeferral(open.number, now)
				staleChannels, hasDeferral = append(staleChannels, channel), true
			} else if listDeferrable()[open.number] {
				simulation.checker.RecordDeferral(open.number, now)
				hasDeferral = hasDeferral || simulation.checker.GetReturnSpread() <= maxAwaitedSpread
			}
		}
	}
	return hasDeferral
}
