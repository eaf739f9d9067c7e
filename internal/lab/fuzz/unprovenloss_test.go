package fuzz

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// Only some seeds of these schedules leave few enough holders of a broadcast.
func TestLossOfLogsKeepsThePromisesWithEachSeed(t *testing.T) {
	t.Parallel()
	const seedCount = 16
	for _, name := range []string{"too-few-holders-to-prove-a-loss", "too-few-holders-to-prove-a-loss-later", "mixed-claims-extend-gap"} {
		document, err := os.ReadFile(filepath.Join("testdata", name+".toml"))
		if err != nil || !seedLine.Match(document) {
			t.Fatalf("%s is no schedule with a seed (error: %v)", name, err)
		}
		for seed := 1; seed <= seedCount; seed++ {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				report, err := checkWithSeed(t.Context(), string(document), seed)
				if err != nil {
					t.Fatal(err)
				}
				if len(report.Violations) > 0 {
					t.Error(report.FormatSummary())
				}
			})
		}
	}
}
