package node_test

import (
	"fmt"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// A new epoch gives every node a gap unless half of the relays remember all that they have confirmed.
func TestOnlyAPossibleRollbackInterruptsFollowingTheChain(t *testing.T) {
	t.Parallel()
	for kind, expectedCount := range map[string]int{"partition": 0, "pause": 6, "suspend": 6, "crash": 6} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			plan := scenariotest.ParsePlan(t, fmt.Sprintf(`
				peers = 20
				cipher_suite = "fast"
				phase = [{duration_s = 50, rate = 0.2, payload_size = 8}]
				fault = [{kind = %q, at_s = 10, duration_s = 20, share = 0.3}]`, kind))
			taps := make([]*statusTap, 20)
			_, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
				taps[config.Self] = &statusTap{Core: core}
				return taps[config.Self]
			}})
			interruptedCount := 0
			for _, tap := range taps {
				if tap.status.Time.Network.Sub(tap.status.Chain.FollowedSince) < 45*time.Second {
					interruptedCount++
				}
			}
			if err != nil || interruptedCount != expectedCount {
				t.Errorf("%d nodes report an interruption after the error %v; expected %d", interruptedCount, err, expectedCount)
			}
		})
	}
}
