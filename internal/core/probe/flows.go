package probe

import (
	"time"

	"treecast/internal/format/clock"
)

// A router can fail a node's UDP flows by their age. After a change of its address it may keep the old mappings, which each
// further datagram refreshes, and only a new source port escapes those. With a full table it passes only the old ones.
const (
	// minFailureRun unanswered probes in a row are three batches. At the fault bound, that happens by chance once in two days.
	minFailureRun = 10
	// A new flow's failure scores 1, and its success newSuccessScore. At the fault bound, chance reaches fullTableScore once in two months.
	newSuccessScore = -3
	fullTableScore  = 14
	maxNewFlowScore = 20
	// Each new port doubles the node's flows for a while, so the time between two doubles up to maxPortInterval.
	minPortInterval = 5 * time.Second
	maxPortInterval = 5 * time.Minute
)

// flowMonitor counts the unanswered probes by whether their relay was in the panel already.
type flowMonitor struct {
	oldFailureRun, newFlowScore int
	// hasOldFlowWorked describes the latest batch with such a probe.
	hasOldFlowWorked bool
	portChangedAt    clock.Local
	portInterval     time.Duration
}

// recordBatch takes the probes of a closed batch.
func (flows *flowMonitor) recordBatch(oldFlows, newFlows tally) {
	if flows.oldFailureRun += oldFlows.size; oldFlows.answeredCount > 0 {
		flows.oldFailureRun = 0
	}
	if oldFlows.size > 0 {
		flows.hasOldFlowWorked = oldFlows.answeredCount > 0
	}
	// A new flow's failure says nothing about the table unless the old ones work.
	if flows.oldFailureRun >= minFailureRun {
		flows.newFlowScore = 0
	} else if flows.hasOldFlowWorked {
		flows.newFlowScore = min(max(flows.newFlowScore+newFlows.size+(newSuccessScore-1)*newFlows.answeredCount, 0), maxNewFlowScore)
	}
}

// TakePortChange reports whether a node that can choose its UDP port should take a new one now.
func (prober *Prober) TakePortChange(now clock.Local) bool {
	flows := &prober.flows
	age := now.Sub(flows.portChangedAt)
	if flows.oldFailureRun < minFailureRun || age < flows.portInterval {
		return false
	}
	if age > 2*maxPortInterval {
		flows.portInterval = 0
	}
	*flows = flowMonitor{portChangedAt: now, portInterval: min(max(2*flows.portInterval, minPortInterval), maxPortInterval)}
	for _, open := range prober.batches { // Their replies go to the old port.
		open.oldFlows.size, open.newFlows.size = 0, 0
	}
	return true
}

// AllowPortChange ends the wait for the next change. Call it after an outage, whose mappings may be invalid.
func (prober *Prober) AllowPortChange() {
	prober.flows.portInterval = min(prober.flows.portInterval, minPortInterval)
}

// AreNewFlowsLost reports whether only the relays that this node has probed before answer.
func (prober *Prober) AreNewFlowsLost() bool {
	return prober.flows.newFlowScore >= fullTableScore
}
