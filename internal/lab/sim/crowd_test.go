package sim

import (
	"testing"

	"treecast/internal/testutil/scenariotest"
)

// A tree with a merge reaches the leaves once, so they must not allow for a burst of several trees per tip.
func TestLeavesLimitACrowdOfWindows(t *testing.T) {
	t.Parallel()
	const maxPromptCount = 35 // The capacity is 20 tips a second.
	plan := scenariotest.ParsePlan(t, mergingNetwork+`
		[[phase]]
		duration_s = 1
		burst_share = 1
		burst_window_s = 0.1
		payload_size = 64`)
	report := runPlan(t, plan, Options{WorkerCount: 1}).Report
	assertPromisesHold(t, report)
	promptCount := 0
	for _, stored := range report.StoredBroadcasts {
		if !stored.MayBeRetried {
			promptCount++
		}
	}
	if t.Logf("%d prompt tips", promptCount); len(report.StoredBroadcasts) < 100 || promptCount > maxPromptCount {
		t.Errorf("%d of %d tips were released in their first tree; expected at most %d", promptCount, len(report.StoredBroadcasts), maxPromptCount)
	}
}
