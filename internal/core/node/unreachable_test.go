package node_test

import (
	"testing"

	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// The directories are 6 of the 20 relays, and their last bitmap lists none of them as offline.
func TestSmallNetworkNeedsNoRetriesWhileItsDirectoriesAreDown(t *testing.T) {
	const maxSingleBurstSeconds = 11
	plan := scenariotest.ParsePlan(t, `
		peers = 20
		cipher_suite = "fast"
		warm_up_s = 10
		[network]
		round_trip_ms = [10, 60]
		[[fault]]
		kind = "directory_loss"
		count = 6
		at_s = 0
		duration_s = 50
		[[phase]]
		duration_s = 21
		[[phase]]
		duration_s = 15
		rate = 1.5
		payload_size = 64`)
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	if report := result.Report; len(report.Violations) > 0 || report.Accepted < 10 || *report.SubmitTo99MaxS > maxSingleBurstSeconds {
		t.Errorf("expected no violation, and at least 10 tips that all arrive within %d s:\n%s", maxSingleBurstSeconds, report.FormatSummary())
	}
}
