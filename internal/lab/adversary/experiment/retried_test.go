package experiment

import (
	"testing"

	"treecast/internal/lab/adversary"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// A real run has only the time of delivery to tell which broadcasts were retried.
func TestDeliveryTimeRevealsRetries(t *testing.T) {
	plan := scenariotest.ParsePlan(t, `
		peers = 30
		cipher_suite = "fast"
		no_directory = true
		parameters = {fanout = [1, 1, 1], max_burst_size = 1}
		network = {round_trip_ms = 50}
		adversary = {share = 0.1, behavior = "drop"}
		phase = [{duration_s = 30, rate = 3, payload_size = 8}]`)
	coalition, err := adversary.New(adversary.NewSimulatedConfig(plan))
	if err != nil {
		t.Fatal(err)
	}
	result, outcome, err := Simulate(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: coalition.WrapCore})
	if err != nil {
		t.Fatal(err)
	}
	retriedCount, suspectedCount := 0, 0
	for index, accepted := range result.Report.AcceptedBroadcasts {
		isRetried := outcome.Truths[index].BurstCount > 1
		if isRetried {
			retriedCount++
		}
		if accepted.MayBeRetried {
			suspectedCount++
		} else if isRetried {
			t.Errorf("broadcast %s was retried, and does not count as slow", accepted.ID)
		}
	}
	if retriedCount < 10 || suspectedCount > retriedCount*5/4 {
		t.Errorf("%d broadcasts were retried and %d count as slow; expected at least 10, and about as many",
			retriedCount, suspectedCount)
	}
}
