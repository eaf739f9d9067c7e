package fuzz

import (
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"testing"

	"treecast/internal/testutil/knownbug"
)

//go:embed open/too-few-holders-to-prove-a-loss.toml
var unprovenLossSchedule string

// About half of the simulator's seeds leave few enough holders.
func TestLossOfFewHoldersGivesAGap(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := 1; seed <= 16 && violation == nil; seed++ {
		report, err := Check(t.Context(), strings.Replace(unprovenLossSchedule, "seed = 1\n", fmt.Sprintf("seed = %d\n", seed), 1))
		if err != nil {
			t.Fatal(err)
		}
		if summary := report.FormatSummary(); strings.Contains(summary, "neither caught up nor showed a gap") {
			violation = errors.New(summary)
		}
	}
	knownbug.ExpectFailure(t, "too-few-holders-to-prove-a-loss", violation)
}
