package adversary

import (
	"testing"

	"treecast/internal/testutil/scenariotest"
)

// Under half of the public relays answer, so every majority needs the outbound ones.
func TestTipsAreAcceptedWhileMostRelaysAreOutboundAndColludersAreSilent(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `
		peers = 100
		cipher_suite = "fast"
		warm_up_s = 40
		require_recovery = true
		network = {round_trip_ms = [30, 160], nat_share = 0.6}
		offline = {share = 0.05}
		adversary = {share = 0.2, all_relays = true, behavior = "silent"}
		phase = [{duration_s = 10, rate = 5, payload_size = 64}]`)
	report := runSimulation(t, plan, 1, newSimulatedAdversary(t, plan).WrapCore).Report
	if len(report.Violations) > 0 || report.Accepted == 0 || report.Accepted != report.Submitted {
		t.Errorf("expected no violation, and every tip accepted:\n%s", report.FormatSummary())
	}
}
