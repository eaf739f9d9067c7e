package sim

import (
	"strings"
	"testing"

	"treecast/internal/testutil/scenariotest"
)

const backfillNetwork = `
peers = 20
cipher_suite = "fast"
require_backfill = true
drain_limit_s = 60
network = {round_trip_ms = [30, 160], uplink_mbit = 20}
adversary = {share = 0.2, behavior = "drop"}
phase = [{duration_s = 40, rate = 20, payload_size = 1000}]
fault = [{kind = "crash", at_s = 0, duration_s = 50, share = 0.1}]
[parameters]
fanout = [3]
trees_per_round = 4
history_s = 10
`

func TestReturningPeersBackfillDespiteHostileHolders(t *testing.T) {
	t.Parallel()
	result := runPlan(t, scenariotest.ParsePlan(t, backfillNetwork), Options{})
	if assertPromisesHold(t, result.Report); result.Backfill.KeptCount < 2*500 || result.Backfill.MinCopyCount == 0 {
		t.Errorf("the backfill has %+v; expected most tips at both returning peers", result.Backfill)
	}
}

func TestCheckerReportsAnIncompleteBackfill(t *testing.T) {
	t.Parallel()
	summary := runPlan(t, scenariotest.ParsePlan(t, backfillNetwork+"archive_s = 0"), Options{}).Report.FormatSummary()
	if !strings.Contains(summary, "has fetched 0 messages") || !strings.Contains(summary, "no honest peer archives") {
		t.Errorf("a run without an archive has the report:\n%s", summary)
	}
}
