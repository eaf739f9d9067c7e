package node_test

import (
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// replyCounter counts a node's probe replies by whether its log's sync is failing.
type replyCounter struct {
	node.Core
	log                     inbox.Log
	replyCounts, callCounts map[bool]int
}

func (counter *replyCounter) TakeActions() node.Actions {
	actions := counter.Core.TakeActions()
	counter.callCounts[counter.log.IsSyncFailing()]++
	for _, sent := range actions.Packets {
		if sent.Packet.ProbeReply != nil {
			counter.replyCounts[counter.log.IsSyncFailing()]++
		}
	}
	return actions
}

func TestRelayWithAFailingSyncAnswersNoProbes(t *testing.T) {
	plan := scenariotest.ParsePlan(t, `
		peers = 16
		cipher_suite = "fast"
		[[phase]]
		duration_s = 12
		rate = 10
		payload_size = 64
		[[fault]]
		kind = "full_disk"
		at_s = 2
		duration_s = 6
		share = 0.2
		[parameters]
		fanout = [2]`)
	replyCounts, callCounts := map[bool]int{}, map[bool]int{}
	_, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		return &replyCounter{core, config.Log, replyCounts, callCounts}
	}})
	if err != nil || callCounts[true] == 0 {
		t.Fatalf("Run returned %v, and a sync was failing at %d calls; expected nil and some", err, callCounts[true])
	}
	if replyCounts[true] > 0 || replyCounts[false] == 0 {
		t.Errorf("relays sent %d replies with a failing sync and %d without; expected none and some", replyCounts[true], replyCounts[false])
	}
}
