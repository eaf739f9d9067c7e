package histories

import (
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// frameFilter drops the frames of the peers for which isCut is true. Datagrams pass.
type frameFilter struct {
	node.Core
	peers map[wire.LinkID]roster.Index
	isCut func(peer roster.Index) bool
}

func (core frameFilter) HandleLinkUp(now clock.Local, link wire.LinkID, peer roster.Index, isOutbound bool) {
	core.peers[link] = peer
	core.Core.HandleLinkUp(now, link, peer, isOutbound)
}

func (core frameFilter) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	if !core.isCut(core.peers[link]) {
		core.Core.HandleFrame(now, link, frame)
	}
}

// assertNoReplication requires new listings between the two seconds, and that none of them is replicated.
func (h *history) assertNoReplication(firstSecond, lastSecond int) {
	var listedEnd chain.Position
	h.addStep(firstSecond, func() { listedEnd = h.members[0].getHead().Listed.End })
	h.addStep(lastSecond, func() {
		if head := h.members[0].getHead(); head.ReplicatedEnd > listedEnd || head.Listed.End == listedEnd {
			h.Errorf("%d messages are listed and %d replicated; expected over %d and at most as many", head.Listed.End, head.ReplicatedEnd, listedEnd)
		}
	})
}

func TestTCPMinorityWithAllOfASendersNeighborsAcceptsNothing(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2]}
		retention = {max_age_s = 10}
		phase = [{duration_s = 20, rate = 8, payload_size = 8}, {duration_s = 35, rate = 0.5, payload_size = 8}]`)
	// The sender and its only 8 neighbors, which include all directories, are the minority.
	const sender = 8
	isSplit := false
	h.wrap = func(core node.Core, config node.Config) node.Core {
		return frameFilter{core, map[wire.LinkID]roster.Index{}, func(peer roster.Index) bool {
			return (peer <= sender) != (config.Self <= sender) && (isSplit || min(peer, config.Self) == sender)
		}}
	}
	h.wrapperFaults = [][2]time.Duration{{15 * time.Second, 50 * time.Second}}
	h.assertNoReplication(15, 50)
	h.addStep(15, func() { isSplit = true })
	h.addStep(50, func() {
		if isSplit = false; h.members[sender].getStatus().PendingCount == 0 {
			t.Error("the sender has no pending broadcast at the end of the split")
		}
	})
	if report := h.simulate(); report.Gaps > 0 {
		t.Errorf("the nodes show %d gaps; expected none", report.Gaps)
	}
}

func TestNothingIsAcceptedFromTheMomentThatHalfOfTheDisksStopSyncing(t *testing.T) {
	h := newHistory(t, `
		large_network_rules = true
		parameters = {fanout = [2]}
		fault = [{kind = "full_disk", at_s = 8, duration_s = 20, share = 0.5}]
		phase = [{duration_s = 12, rate = 6, payload_size = 8}]`)
	stalled := []roster.Index{10, 11, 12, 13, 14, 15, 16, 17, 18, 19}
	h.plan.Events[0].Peers, h.plan.Events[1].Peers = stalled, stalled
	h.assertNoReplication(10, 27)
	h.addStep(27, func() {
		var syncedCount uint64
		for _, index := range stalled {
			syncedCount = max(syncedCount, uint64(h.members[index].config.Log.SyncedEnd()))
		}
		if replicatedEnd := h.members[0].getHead().ReplicatedEnd; uint64(replicatedEnd) > syncedCount {
			t.Errorf("%d messages are replicated, but no stalled disk has over %d", replicatedEnd, syncedCount)
		}
	})
	h.simulate()
}

func TestCompleteDeskGetsNoGapAmongLiarsAfterAllRelaysHaveRemovedItsMessages(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2]}
		retention = {max_age_s = 20}
		adversary = {share = 0.3, behavior = "lie"}
		fault = [{kind = "crash", at_s = 20, duration_s = 70, share = 0.05}]
		phase = [{duration_s = 10, rate = 2, payload_size = 8}, {duration_s = 70}, {duration_s = 15, rate = 2, payload_size = 8}]`)
	h.addStep(89, func() {
		if h.members[h.plan.Directories[0]].config.Log.Start() == 0 {
			t.Error("a relay has removed nothing before the desk returns")
		}
	})
	if report := h.simulate(); report.Gaps > 0 {
		t.Errorf("the nodes show %d gaps; expected none", report.Gaps)
	}
}
