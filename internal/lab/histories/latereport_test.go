package histories

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"treecast/internal/core/node"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/scenariotest"
)

// A reader returns with a download of 100 s. The senders that crashed during the load return 15 s later.
func TestTipThatAReturningSenderAcceptsReachesAReturningReaderInTime(t *testing.T) {
	t.Parallel()
	// Any change of the core moves a run, so the bug has to show with only one of the seeds.
	var lateErr error
	for seed := 4; seed <= 11 && lateErr == nil; seed++ {
		lateErr = findLateDelivery(t, seed)
	}
	knownbug.ExpectFailure(t, "late-report-outruns-catch-up", lateErr)
}

func findLateDelivery(t *testing.T, seed int) (lateErr error) {
	plan := scenariotest.ParsePlan(t, network+`
		seed = `+strconv.Itoa(seed)+`
		drain_limit_s = 300
		fault = [{kind = "crash", at_s = 0, duration_s = 205, share = 0.05}, {kind = "crash", at_s = 140, duration_s = 80, share = 0.2}]
		phase = [{duration_s = 200, rate = 16, payload_size = 4096}]
		parameters = {fanout = [2]}`)
	reader := plan.Events[0].Peers[0]
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		if config.Self == reader {
			return &slowDownlink{Core: core}
		}
		return core
	}})
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range result.Report.Violations {
		if strings.Contains(violation.Message, "had been back for over 30 s") {
			continue // That limit allows for a download of 10 Mbit/s, and this reader has 1.
		}
		if violation.Promise != "P1" || !strings.Contains(violation.Message, "after more than 30 s") {
			t.Fatalf("expected only late deliveries:\n%s", result.Report.FormatSummary())
		}
		lateErr = errors.New(violation.Message)
	}
	return lateErr
}
