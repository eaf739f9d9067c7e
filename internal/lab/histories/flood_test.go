package histories

import (
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/chain"
)

// For 20 s, every node processes about two thirds of a load that needs under a tenth of its uplink.
func TestBacklogOfSlowRelaysIsNoFlood(t *testing.T) {
	h := newHistory(t, `
		parameters = {fanout = [2], trees_per_round = 8}
		phase = [{duration_s = 30, rate = 40, payload_size = 4096}]`)
	downlinks := make([]*slowDownlink, h.plan.PeerCount)
	for index := range h.plan.Peers {
		h.plan.Peers[index].UplinkBitsPerSecond = 20e6
	}
	h.wrap = func(core node.Core, config node.Config) node.Core {
		downlinks[config.Self] = &slowDownlink{Core: core}
		return downlinks[config.Self]
	}
	h.wrapperFaults = [][2]time.Duration{{0, 30 * time.Second}} // The backlog lasts until the load ends.
	h.addStep(20, func() {
		for _, downlink := range downlinks {
			downlink.isUnlimited = true
		}
	})
	mode := h.trackTokenMode(10)
	if report := h.simulate(); *mode != chain.TokensOff || *report.ReleaseTo99P99S < 8 {
		t.Errorf("the token mode was %d; expected 0, and a backlog of at least 8 s:\n%s", *mode, report.FormatSummary())
	}
}
