package adversary

import (
	"testing"

	"treecast/internal/testutil/scenariotest"
)

// Small pools give the leaves batches that are large enough to shed a fourfold load.
func TestRepeatedFourfoldOverloadIsRefusedInsteadOfQueued(t *testing.T) {
	t.Parallel()
	const maxAcceptanceSeconds = 45
	plan := scenariotest.ParsePlan(t, `
		peers = 20
		cipher_suite = "fast"
		drain_limit_s = 30
		adversary = {share = 0.2, behavior = "drop"}
		network = {round_trip_ms = [30, 160], uplink_mbit = 50}
		parameters = {fanout = [3], trees_per_round = 14, max_broadcast_rate = 50, min_pool_size = 10}
		phase = [
			{duration_s = 10, rate = 200, payload_size = 100},
			{duration_s = 40, rate = 2, payload_size = 100},
			{duration_s = 30, rate = 200, payload_size = 100},
		]`)
	report := runSimulation(t, plan, 1, newSimulatedAdversary(t, plan).WrapCore).Report
	if len(report.Violations) > 0 || report.Pending > 0 || report.Accepted < 40*50 || *report.SubmitToAcceptMaxS > maxAcceptanceSeconds {
		t.Errorf("expected no violation, 40 s of the capacity admitted, and all of that accepted within %d s:\n%s", maxAcceptanceSeconds, report.FormatSummary())
	}
}
