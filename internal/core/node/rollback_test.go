package node_test

import (
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// frameDropper discards the frames that its core would receive.
type frameDropper struct{ node.Core }

func (frameDropper) HandleFrame(clock.Local, wire.LinkID, *wire.Frame) {}

// A rolled-back sole directory would sign old heights again, and its own inbox would skip the messages at those positions.
func TestRestartedDirectorySignsNothingBeforeItHasItsNeighborsHead(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `
		peers = 8
		cipher_suite = "fast"
		drain_limit_s = 1
		phase = [{duration_s = 20, rate = 1, payload_size = 8}]
		fault = [{kind = "directory_loss", at_s = 15, duration_s = 1, disk = "rolled_back", rollback_s = 10}]`)
	plan.Directories = plan.Directories[:1]
	var tap statusTap
	startCount := 0
	_, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		if int(config.Self) != int(plan.Directories[0]) {
			return core
		}
		if startCount++; startCount == 1 {
			return core
		}
		tap.Core = core
		return frameDropper{&tap}
	}})
	if age := tap.status.Time.Network.Sub(tap.status.Chain.Head.Time); err != nil || startCount != 2 || age < 10*time.Second {
		t.Errorf("the head is %v old after %d starts and the error %v; expected one from before the rollback", age, startCount, err)
	}
}
