package histories

import (
	"testing"

	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// tickObserver passes the status to observe after each tick.
type tickObserver struct {
	node.Core
	observe func(node.Status)
}

func (core tickObserver) Tick(now clock.Local) {
	core.Core.Tick(now)
	core.observe(core.GetStatus(now))
}

func TestNodeThatLacksAnOlderListedMessageIsCatchingUp(t *testing.T) {
	const maxAgeSeconds = 8
	for name, fault := range map[string]string{
		"download budget": "network.slow_share = 0.2\nnetwork.slow_download_mbit = 0.3",
		"pause":           `fault = [{kind = "pause", at_s = 2, duration_s = 12, share = 0.2}]`,
		"crash":           `fault = [{kind = "crash", at_s = 2, duration_s = 12, share = 0.2}]`,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, fault+`
				parameters = {fanout = [2], trees_per_round = 4, max_broadcast_rate = 30}
				phase = [{duration_s = 20, rate = 20, payload_size = 4096}]`)
			listedEnds := make([]chain.Position, maxAgeSeconds+1)
			h.steps = append(h.steps, func(int) {
				var listedEnd chain.Position
				for _, directory := range h.plan.Directories {
					listedEnd = max(listedEnd, h.members[directory].getHead().Listed.End)
				}
				listedEnds = append(listedEnds[1:], listedEnd)
			})
			var incompleteCount, wrongCount int
			h.wrap = func(core node.Core, _ node.Config) node.Core {
				return tickObserver{core, func(status node.Status) {
					if status.Chain.Head.Listed.End-chain.Position(status.Chain.MissingCount) < listedEnds[0] {
						if incompleteCount++; !status.IsCatchingUp {
							wrongCount++
						}
					}
				}}
			}
			if h.simulate(); incompleteCount == 0 || wrongCount > 0 {
				t.Errorf("IsCatchingUp is false in %d of %d statuses of an incomplete log; expected 0 of at least 1", wrongCount, incompleteCount)
			}
		})
	}
}
