package adversary

import (
	"fmt"
	"testing"

	"treecast/internal/core/counter"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

func simulateInjection(t *testing.T, behavior string, hasDirectory bool) *sim.Result {
	plan := scenariotest.ParsePlan(t, fmt.Sprintf(`
		peers = 40
		cipher_suite = "fast"
		no_directory = %t
		allow_pending = %t
		adversary = {share = 0.1, behavior = %q, start_s = 3}
		network = {round_trip_ms = [30, 160], uplink_mbit = [20, 50]}
		parameters = {fanout = [2, 1, 2], trees_per_round = 2, max_broadcast_rate = 20}
		[[phase]]
		duration_s = 40
		rate = 3
		payload_size = 4096`, !hasDirectory, !hasDirectory, behavior))
	return runSimulation(t, plan, 1, newSimulatedAdversary(t, plan).WrapCore)
}

func TestTokensBoundOneMembersFlood(t *testing.T) {
	t.Parallel()
	for behavior, refusal := range map[string]counter.Event{
		"inject": counter.OfferRefused, "inject-orphans": counter.OfferRefused, "inject-tokens": counter.TokenInvalid, "inject-trees": counter.ReleaseRefused,
	} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			// A network without a directory has no tokens.
			bounded, unbounded := simulateInjection(t, behavior, true), simulateInjection(t, behavior, false)
			if report := bounded.Report; len(report.Violations) > 0 || report.Accepted < report.Submitted*2/3 || bounded.Counters[refusal] == 0 {
				t.Errorf("expected no violation, two thirds accepted, and refusals (%d):\n%s", bounded.Counters[refusal], report.FormatSummary())
			}
			if *bounded.Report.IngressRatio > *unbounded.Report.IngressRatio*2/3 {
				t.Errorf("ingress is %.1f with tokens and %.1f without; expected at most two thirds", *bounded.Report.IngressRatio, *unbounded.Report.IngressRatio)
			}
		})
	}
}

// The uplinks carry less than the threshold rate, so the count of messages never shows this flood.
func TestTokensBoundAFloodOnThinUplinks(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `
		peers = 50
		cipher_suite = "fast"
		drain_limit_s = 30
		adversary = {share = 0.1, behavior = "inject", count = 2, probability = 0.04, start_s = 3}
		network = {round_trip_ms = [30, 160], uplink_mbit = 3}
		parameters = {fanout = [3]}
		[[phase]]
		duration_s = 70
		rate = 2
		payload_size = 100`)
	report := runSimulation(t, plan, 1, newSimulatedAdversary(t, plan).WrapCore).Report
	if len(report.Violations) > 0 || report.Accepted < report.Submitted*2/3 {
		t.Errorf("expected no violation and two thirds accepted:\n%s", report.FormatSummary())
	}
}

// Each node gets other messages, at 16 times its intake limit in all, so honest broadcasts can return without reaching a directory.
func TestBroadcastsThatMeetDifferentFloodsAtEachNodeAreAccepted(t *testing.T) {
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `
		peers = 50
		cipher_suite = "fast"
		adversary = {share = 0.2, behavior = "inject", count = 8, start_s = 3}
		network = {round_trip_ms = [30, 160], uplink_mbit = [20, 50]}
		parameters = {fanout = [2, 1, 2], trees_per_round = 2, max_broadcast_rate = 20}
		[[phase]]
		duration_s = 20
		rate = 3
		payload_size = 100
		channel_share = 0.5
		channel_length = 3
		channel_spacing_s = 1`)
	report := runSimulation(t, plan, 1, newSimulatedAdversary(t, plan).WrapCore).Report
	if len(report.Violations) > 0 || report.Accepted != report.Submitted-report.Busy || report.Accepted < report.Submitted/3 {
		t.Errorf("expected no violation, a third admitted, and all of those accepted:\n%s", report.FormatSummary())
	}
}
