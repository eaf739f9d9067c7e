package fuzz

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"treecast/internal/testutil/knownbug"
)

func TestOpenSchedulesKeepThePromises(t *testing.T) {
	for fileName, bug := range map[string]struct {
		name           string
		violationCount int
	}{
		"early-acceptance-after-a-freeze.toml":  {"unconfirmed-time-hastens-acceptance", 1},
		"early-acceptance-after-a-restart.toml": {"unconfirmed-time-hastens-acceptance", 1},
		"epoch-needs-withheld-checkpoint.toml":  {"epoch-needs-withheld-checkpoint", 2},
		"framing-keeps-tips-pending.toml":       {"framing-keeps-tips-pending", 1},
	} {
		t.Run(fileName, func(t *testing.T) {
			t.Parallel()
			document, err := os.ReadFile(filepath.Join("open", fileName))
			if err != nil {
				t.Fatal(err)
			}
			report, err := Check(t.Context(), string(document))
			if err != nil {
				t.Fatal(err)
			}
			if len(report.Violations) > bug.violationCount {
				t.Errorf("expected only the violations of %s:\n%s", bug.name, report.FormatSummary())
			}
			var violation error
			if len(report.Violations) > 0 {
				violation = errors.New(report.FormatSummary())
			}
			knownbug.ExpectFailure(t, bug.name, violation)
		})
	}
}

func TestNewMonitorIssuesTokensWithoutTheOperator(t *testing.T) {
	t.Parallel()
	// Every fault but the loss of hosts ends within 90 s.
	const bugName, maxLatency = "no-issuer-after-a-replacement", 5 * time.Minute
	document, err := os.ReadFile(filepath.Join("open", bugName+".toml"))
	if err != nil {
		t.Fatal(err)
	}
	report, err := Check(t.Context(), string(document))
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Violations) > 0 || report.SubmitToAcceptMaxS == nil {
		t.Fatalf("expected accepted broadcasts and no violation:\n%s", report.FormatSummary())
	}
	var violation error
	if *report.SubmitToAcceptMaxS > maxLatency.Seconds() {
		violation = errors.New(report.FormatSummary())
	}
	knownbug.ExpectFailure(t, bugName, violation)
}
