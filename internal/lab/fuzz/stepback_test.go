package fuzz

import (
	_ "embed"
	"errors"
	"testing"

	"treecast/internal/testutil/knownbug"
)

//go:embed open/time-steps-back-before-all-rosters.toml
var stepBackSchedule string

func TestTipsLeaveAfterTimeStepsBackBeforeAllRosters(t *testing.T) {
	t.Parallel()
	report, err := Check(t.Context(), stepBackSchedule)
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if len(report.Violations) > 0 {
		violation = errors.New(report.FormatSummary())
	}
	knownbug.ExpectFailure(t, "time-steps-back-before-rosters", violation)
}
