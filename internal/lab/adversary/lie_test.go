package adversary

import (
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// lieCounts counts the false claims that honest peers receive.
type lieCounts struct{ clocks, syncedHeights, ranges, heights int }

type lieCounter struct {
	node.Core
	counts *lieCounts
}

func (core lieCounter) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	if reply := packet.ProbeReply; reply != nil && reply.Time.Local.Sub(now) > 30*time.Second {
		core.counts.clocks++
	}
	if reply := packet.ProbeReply; reply != nil && reply.SyncedHeight == chain.MaxPosition {
		core.counts.syncedHeights++
	}
	core.Core.HandlePacket(now, from, packet)
}

func (core lieCounter) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	if frame.Status != nil && frame.Status.Held[0].End == chain.MaxPosition {
		core.counts.ranges++
	}
	if frame.Status != nil && frame.Status.Height == chain.MaxPosition {
		core.counts.heights++
	}
	core.Core.HandleFrame(now, link, frame)
}

// No counter of the core can match this behavior, because a lie is not detectable.
func TestPromisesHoldWhileColludersLie(t *testing.T) {
	t.Parallel()
	assertPromisesHold(t, simulateBehavior(t, `behavior = "lie"`, 1))

	plan := newPlan(t, `behavior = "lie", delay_ms = 60000`)
	adversary := newSimulatedAdversary(t, plan)
	var counts lieCounts
	assertPromisesHold(t, runSimulation(t, plan, 1, func(core node.Core, config node.Config) node.Core {
		if adversary.IsColluder[config.Self] {
			return adversary.WrapCore(core, config)
		}
		return lieCounter{core, &counts}
	}))
	if min(counts.clocks, counts.ranges, counts.heights, counts.syncedHeights) == 0 {
		t.Errorf("honest peers received the lies %+v; expected some of each kind", counts)
	}
}
