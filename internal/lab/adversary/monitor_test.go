package adversary_test

import (
	"fmt"
	"testing"

	"treecast/internal/lab/adversary"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/scenariotest"
)

// checkLatencyAmongDroppers returns an error if the p99 exceeds 35 s under the tree of large networks. Tips start after a minute of drops.
func checkLatencyAmongDroppers(t *testing.T, keys string) error {
	return checkLatency(t, keys+"\nnetwork = {round_trip_ms = [30, 160]}")
}

// checkLatency is checkLatencyAmongDroppers for keys that include the network.
func checkLatency(t *testing.T, keys string) error {
	const maxSeconds = 35
	plan := scenariotest.ParsePlan(t, keys+`
		peers = 60
		cipher_suite = "fast"
		large_network_rules = true
		drain_limit_s = 900
		allow_pending = true
		offline = {share = 0.1}
		phase = [{duration_s = 60}, {duration_s = 10, burst_share = 0.6, burst_window_s = 10, payload_size = 8}]
		[parameters]
		fanout = [9, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1]
		merge_layer = 11
		max_copy_count = 6
		min_copy_count = 2
		thinning_layer = 5
		batch_size = 14
		min_pool_size = 8
		max_burst_size = 6
		round_ms = 925
		first_slot_ms = 400
		slot_ms = 140
		guard_ms = 85`)
	coalition, err := adversary.New(adversary.NewSimulatedConfig(plan))
	if err != nil {
		t.Fatal(err)
	}
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: coalition.WrapCore})
	if err != nil {
		t.Fatal(err)
	}
	seconds := result.Report.SubmitTo99P99S
	if seconds == nil {
		t.Fatalf("expected a latency:\n%s", result.Report.FormatSummary())
	}
	if t.Logf("p99 %.0f s", *seconds); *seconds > maxSeconds {
		return fmt.Errorf("the p99 is %.0f s; expected at most %d", *seconds, maxSeconds)
	}
	return nil
}

func TestDroppersDelayNoTipUnderAnHonestMonitor(t *testing.T) {
	t.Parallel()
	if err := checkLatencyAmongDroppers(t, `adversary = {share = 0.2, behavior = "drop"}`); err != nil {
		t.Error(err)
	}
}

func TestDroppersDelayNoTipUnderACorruptMonitor(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "corrupt-monitor-prolongs-channels",
		checkLatencyAmongDroppers(t, `adversary = {share = 0.2, behavior = "drop", corrupt_directory = true}`))
}

func TestDroppersDelayNoTipWithoutAMonitor(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "droppers-delay-tips-without-a-monitor",
		checkLatencyAmongDroppers(t, "no_directory = true\n"+`adversary = {share = 0.2, behavior = "drop"}`))
}

// With this jitter, a quarter of the cells would arrive after a slot that is not extended.
func TestCongestionDelaysNoTip(t *testing.T) {
	t.Parallel()
	if err := checkLatency(t, `
		adversary = {share = 0.2, behavior = "drop"}
		network = {round_trip_ms = [30, 160], jitter_ms = 180}`); err != nil {
		t.Error(err)
	}
}
