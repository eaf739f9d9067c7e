package fuzz

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"treecast/internal/testutil/knownbug"
)

func TestTokensAreIssuedAfterAReplacementWithoutTheOperator(t *testing.T) {
	t.Parallel()
	const maxLatency = 5 * time.Minute
	document, err := os.ReadFile(filepath.Join("testdata", "no-issuer-after-a-replacement.toml"))
	if err != nil {
		t.Fatal(err)
	}
	report, err := Check(t.Context(), string(document))
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Violations) > 0 || report.Accepted == 0 || report.Accepted < report.Submitted || *report.SubmitToAcceptMaxS > maxLatency.Seconds() {
		t.Errorf("expected no violation, and the acceptance of every submission within %v:\n%s", maxLatency, report.FormatSummary())
	}
}

func TestTokensAreIssuedAfterAllHoldersOfTheKeyAreLost(t *testing.T) {
	t.Parallel()
	countBusy := func(lostCount int) int {
		report, err := Check(t.Context(), fmt.Sprintf(`
			peers = 15
			cipher_suite = "fast"
			drain_limit_s = 400
			require_recovery = true
			parameters = {max_broadcast_rate = 10}
			adversary = {share = 0.07, behavior = "inject"}
			phase = [{duration_s = 120, rate = 0}, {duration_s = 10, rate = 2, payload_size = 64}]
			fault = [
				{kind = "directory_loss", at_s = 5, count = %d},
				{kind = "directory_replacement", at_s = 10, count = 4},
				{kind = "crash", at_s = 30, duration_s = 3, share = 0.3},
			]`, lostCount))
		if err != nil {
			t.Fatal(err)
		}
		if len(report.Violations) > 0 {
			t.Fatalf("expected no violation:\n%s", report.FormatSummary())
		}
		return report.Busy
	}
	if count := countBusy(3); count > 0 {
		t.Fatalf("%d submissions were refused although one holder runs; expected 0", count)
	}
	var violation error
	if count := countBusy(4); count > 0 {
		violation = fmt.Errorf("%d submissions were refused", count)
	}
	knownbug.ExpectFailure(t, "no-issuer-after-a-replacement", violation)
}
