package adversary_test

import (
	"fmt"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/lab/adversary"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/scenariotest"
)

// hopSampler reads the hop success of its node once a second.
type hopSampler struct {
	node.Core
	samples   *[]float64
	sampledAt clock.Local
}

func (sampler *hopSampler) Tick(now clock.Local) {
	if sampler.Core.Tick(now); now.Sub(sampler.sampledAt) >= time.Second {
		*sampler.samples, sampler.sampledAt = append(*sampler.samples, sampler.GetStatus(now).HopSuccess), now
	}
}

// measureFramedSeconds returns the longest time for which the monitor measures more losses than fault_bound permits.
func measureFramedSeconds(t *testing.T, seed int) (maxCount int) {
	plan := scenariotest.ParsePlan(t, fmt.Sprintf(`
		peers = 9
		seed = %d
		cipher_suite = "fast"
		large_network_rules = true
		large_network_size = 2000
		parameters = {fanout = [3, 1, 1, 1, 1, 1], merge_layer = 5, max_copy_count = 3, min_copy_count = 3, round_ms = 500}
		network = {round_trip_ms = [10, 20]}
		adversary = {share = 0.33, behavior = "frame"}
		phase = [{duration_s = 300}]`, seed))
	coalition, err := adversary.New(adversary.NewSimulatedConfig(plan))
	if err != nil {
		t.Fatal(err)
	}
	var samples []float64
	if _, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		if plan.Peers[config.Self].IsMonitor {
			return &hopSampler{Core: core, samples: &samples}
		}
		return coalition.WrapCore(core, config)
	}}); err != nil {
		t.Fatal(err)
	}
	count := 0
	for _, hopSuccess := range samples {
		if count++; hopSuccess >= 1-plan.Parameters.FaultBound {
			count = 0
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// Retries slow down while hops fail more often than fault_bound permits, and then keep tips pending.
// Any change of the core moves a run, so the bug has to show with only one seed. About one in four shows it.
func TestMonitorRemovesThreeFramersOfNineRelays(t *testing.T) {
	t.Parallel()
	const seedCount, maxSeconds = 40, 60
	var violation error
	for seed := 1; violation == nil && seed <= seedCount; seed++ {
		seconds := measureFramedSeconds(t, seed)
		if t.Logf("seed %d: %d", seed, seconds); seconds > maxSeconds {
			violation = fmt.Errorf("with seed %d, hops failed beyond fault_bound for %d s; expected at most %d", seed, seconds, maxSeconds)
		}
	}
	knownbug.ExpectFailure(t, "framing-keeps-tips-pending", violation)
}
