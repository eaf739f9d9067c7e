package fuzz

import (
	"os"
	"path/filepath"
	"testing"
	"time"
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
