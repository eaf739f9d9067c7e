package fuzz

import (
	_ "embed"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"treecast/internal/testutil/knownbug"
)

//go:embed open/too-few-holders-to-prove-a-loss.toml
var unprovenLossSchedule string

//go:embed open/too-few-holders-to-prove-a-loss-later.toml
var laterUnprovenLossSchedule string

//go:embed open/mixed-claims-extend-gap.toml
var mixedClaimsSchedule string

// findViolation returns the summary of the first of 16 seeds with which it contains description.
func findViolation(t *testing.T, schedule, description string) error {
	for seed := 1; seed <= 16; seed++ {
		report, err := Check(t.Context(), regexp.MustCompile(`(?m)^seed = \d+$`).ReplaceAllString(schedule, fmt.Sprintf("seed = %d", seed)))
		if err != nil {
			t.Fatal(err)
		}
		if summary := report.FormatSummary(); strings.Contains(summary, description) {
			return errors.New(summary)
		}
	}
	return nil
}

// Few seeds of the first schedule leave few enough holders, and most of the second.
func TestLossOfFewHoldersGivesAGap(t *testing.T) {
	t.Parallel()
	const description = "neither caught up nor showed a gap"
	violation := errors.Join(findViolation(t, unprovenLossSchedule, description), findViolation(t, laterUnprovenLossSchedule, description))
	knownbug.ExpectFailure(t, "too-few-holders-to-prove-a-loss", violation)
}

// About 1 seed in 60 still shows that open bug, whose expected failure is in the package gossip.
func TestFewLostLogsRarelyExtendTheGapOfARemoval(t *testing.T) {
	t.Parallel()
	if violation := findViolation(t, mixedClaimsSchedule, "broadcasts that failed although"); violation != nil {
		t.Error(violation)
	}
}
