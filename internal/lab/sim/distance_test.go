package sim

import (
	"testing"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/testutil/scenariotest"
)

func TestDistantDeskSendsOrAnswersBusy(t *testing.T) {
	t.Parallel()
	for _, hasLongFirstSlot := range []bool{true, false} {
		plan := scenariotest.ParsePlan(t, `
			peers = 30
			cipher_suite = "fast"
			network = {round_trip_ms = 40}
			phase = [{duration_s = 10}, {duration_s = 10, rate = 0.5, payload_size = 8}]`)
		if plan.Parameters = roster.NewDefaultParameters(roster.MinAnonymousMemberCount); !hasLongFirstSlot {
			plan.Parameters.FirstSlotMs = 0
		}
		const sender = 29
		plan.Peers[sender].AccessDelay, plan.Peers[sender].IsBehindNAT = 300*time.Millisecond, true
		for number := range plan.Submissions {
			plan.Submissions[number].Sender = sender
		}
		result, err := Run(t.Context(), plan, Options{WorkerCount: 1})
		if err != nil {
			t.Fatal(err)
		}
		answeredCount := result.Report.Busy
		if hasLongFirstSlot {
			answeredCount = result.Report.Accepted
		}
		if answeredCount == 0 || answeredCount != len(plan.Submissions) {
			t.Errorf("with first_slot_ms = %d, expected all accepted, or all busy if it is 0:\n%s",
				plan.Parameters.FirstSlotMs, result.Report.FormatSummary())
		}
	}
}
