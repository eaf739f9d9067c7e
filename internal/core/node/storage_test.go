package node_test

import (
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// heightChecker compares the heights that a node reports as synced with its log.
type heightChecker struct {
	node.Core
	log inbox.Log
	// listedEnds has the Listed.End of each height that the node has received.
	listedEnds map[chain.Height]chain.Position
	counts     *replyCounts
}

type replyCounts struct{ whileFailing, overstated int }

func (checker heightChecker) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	for index := 0; frame.Heads != nil && index < len(frame.Heads.Checkpoints); index++ {
		checker.listedEnds[frame.Heads.Checkpoints[index].Height] = frame.Heads.Checkpoints[index].Listed.End
	}
	checker.Core.HandleFrame(now, link, frame)
}

func (checker heightChecker) TakeActions() node.Actions {
	actions := checker.Core.TakeActions()
	for _, sent := range actions.Packets {
		if reply := sent.Packet.ProbeReply; reply != nil && checker.log.IsSyncFailing() {
			checker.counts.whileFailing++
			if uint64(checker.listedEnds[reply.SyncedHeight]) > uint64(checker.log.SyncedEnd()) {
				checker.counts.overstated++
			}
		}
	}
	return actions
}

func TestRelayWithAFailingSyncConfirmsNoUnsyncedMessage(t *testing.T) {
	t.Parallel()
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
	var counts replyCounts
	_, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		return heightChecker{core, config.Log, map[chain.Height]chain.Position{}, &counts}
	}})
	if err != nil || counts.whileFailing == 0 || counts.overstated > 0 {
		t.Errorf("Run returned %v, and the counts of replies are %+v; expected nil, some while failing, and none overstated", err, counts)
	}
}
