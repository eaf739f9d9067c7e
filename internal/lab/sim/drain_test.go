package sim

import (
	"slices"
	"strings"
	"testing"

	"treecast/internal/lab/checker"
	"treecast/internal/testutil/scenariotest"
)

func simulateSixteenPeers(t *testing.T, keys string) *checker.Report {
	t.Helper()
	plan := scenariotest.ParsePlan(t, "peers = 16\ncipher_suite = \"fast\"\n"+keys)
	result, err := Run(t.Context(), plan, Options{WorkerCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	return result.Report
}

func TestDrainLimitStartsAgainWithEachChainedSubmission(t *testing.T) {
	t.Parallel()
	report := simulateSixteenPeers(t, `
		drain_limit_s = 20
		network = {round_trip_ms = 50}
		phase = [{duration_s = 5, rate = 8, payload_size = 8, channel_share = 1, channel_length = 12, unlimited = true, next_after_accept = true}]`)
	if len(report.Violations) > 0 || report.Accepted == 0 || report.Skipped > 0 {
		t.Errorf("expected every submission to be accepted:\n%s", report.FormatSummary())
	}
}

func TestDiskFaultOutlastsAnEarlierOneThatItOverlaps(t *testing.T) {
	t.Parallel()
	report := simulateSixteenPeers(t, `
		network = {round_trip_ms = 50}
		phase = [{duration_s = 10}, {duration_s = 25, rate = 1, payload_size = 8}]
		fault = [{kind = "full_disk", share = 1, at_s = 1, duration_s = 2}, {kind = "full_disk", share = 1, at_s = 2, duration_s = 40}]`)
	if report.Submitted == 0 || report.Accepted > 0 {
		t.Errorf("expected full disks to refuse every submission:\n%s", report.FormatSummary())
	}
}

func TestOverlappingCrashMakesTheVerdictInconclusive(t *testing.T) {
	t.Parallel()
	for firstFault, expected := range map[string]string{
		`{kind = "crash", share = 0.25, at_s = 5, duration_s = 30}`:                 "fault restart_all at 20 s for 4 stopped peers",
		`{kind = "kill_sender", share = 1, at_s = 0, until_s = 3, duration_s = 20}`: "events while kill_sender had stopped the peer",
	} {
		report := simulateSixteenPeers(t, `
			network = {round_trip_ms = 50}
			phase = [{duration_s = 3, rate = 1, payload_size = 8}]
			fault = [`+firstFault+`, {kind = "restart_all", at_s = 20, duration_s = 10, disk = "torn"}]`)
		if !slices.ContainsFunc(report.NotChecked, func(omitted checker.Omission) bool { return strings.Contains(omitted.Message, expected) }) {
			t.Errorf("expected not_checked to contain %q:\n%s", expected, report.FormatSummary())
		}
	}
}
