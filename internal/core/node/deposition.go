package node

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// A directory votes against a monitor under which its own batches have shown under minEffectiveHopSuccess for maxIneffectiveDuration.
const (
	minEffectiveHopSuccess = 0.9
	maxIneffectiveDuration = time.Minute
)

// monitorReview is the latest time at which monitor was effective or new.
type monitorReview struct {
	monitor     roster.Index
	effectiveAt clock.Local
}

func (node *Node) isFaultyMonitor(now clock.Instant, member roster.Index) bool {
	monitor, _ := node.availability.GetMonitor()
	if hopSuccess, isKnown := node.relay.GetHopSuccess(); !node.roster.IsLarge() || !isKnown || hopSuccess >= minEffectiveHopSuccess || monitor != node.monitorReview.monitor {
		node.monitorReview = monitorReview{monitor, now.Local}
	}
	return node.availability.IsFaultyMonitor(now, member) || member == monitor && now.Local.Sub(node.monitorReview.effectiveAt) > maxIneffectiveDuration
}
