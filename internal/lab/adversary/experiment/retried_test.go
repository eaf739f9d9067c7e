package experiment

import (
	"testing"

	"treecast/internal/lab/adversary"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// A real run has only the time of delivery to tell which broadcasts were retried.
func TestDeliveryTimeRevealsRetries(t *testing.T) {
	t.Parallel()
	checkSlowBroadcasts(t, `
		parameters = {fanout = [1, 1, 1], max_burst_size = 1}
		phase = [{duration_s = 30, rate = 3, payload_size = 8}]`)
	checkSlowBroadcasts(t, `
		parameters = {fanout = [1, 1, 1, 1, 1], merge_layer = 4, max_copy_count = 1, min_copy_count = 1}
		phase = [{duration_s = 90, rate = 1, payload_size = 8, channel_share = 1, channel_length = 1}]`)
}

func checkSlowBroadcasts(t *testing.T, keys string) {
	t.Helper()
	plan := scenariotest.ParsePlan(t, keys+`
		peers = 30
		cipher_suite = "fast"
		no_directory = true
		network = {round_trip_ms = 50}
		adversary = {share = 0.1, behavior = "drop"}`)
	coalition, err := adversary.New(adversary.NewSimulatedConfig(plan))
	if err != nil {
		t.Fatal(err)
	}
	result, outcome, err := Simulate(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: coalition.WrapCore})
	if err != nil {
		t.Fatal(err)
	}
	retriedCount, suspectedCount := 0, 0
	for index, accepted := range result.Report.StoredBroadcasts {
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
