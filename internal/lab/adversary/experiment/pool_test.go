package experiment_test

import (
	"fmt"
	"testing"

	"treecast/internal/lab/adversary"
	"treecast/internal/lab/adversary/experiment"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

func TestMonitorRemovesDroppersUnlessItIsCorrupt(t *testing.T) {
	t.Parallel()
	for settings, expected := range map[string]struct{ minShare, maxShare float64 }{
		`behavior = "drop"`:                     {0, 0},
		`behavior = "relay"`:                    {0.2, 0.2},
		`behavior = "frame", probability = 0.2`: {0, 0.24},
		`behavior = "evade", corrupt_directory = true, directory_victim_share = 0.3`: {0.24, 0.31},
	} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			plan := scenariotest.ParsePlan(t, fmt.Sprintf(`
				peers = 60
				cipher_suite = "fast"
				warm_up_s = 40
				adversary = {share = 0.2, %s}
				network = {round_trip_ms = [30, 160], loss = 0.005}
				phase = [{duration_s = 5, rate = 2, payload_size = 64}]`, settings))
			colluders, err := adversary.New(adversary.NewSimulatedConfig(plan))
			if err != nil {
				t.Fatal(err)
			}
			result, _, err := experiment.Simulate(t.Context(), plan, sim.Options{WrapCore: colluders.WrapCore})
			if err != nil {
				t.Fatal(err)
			}
			report := result.Report
			if last := report.Pools[len(report.Pools)-1]; len(report.Violations) > 0 || last.ColluderShare < expected.minShare || last.ColluderShare > expected.maxShare {
				t.Errorf("the pools end as %+v; expected a colluder share within %v, and no violation:\n%s", last, expected, report.FormatSummary())
			}
		})
	}
}
