package fuzz

import (
	"os"
	"path/filepath"
	"testing"
)

// Only some seeds of these schedules leave few enough holders of a broadcast.
func TestLossOfLogsKeepsThePromisesWithEachSeed(t *testing.T) {
	const seedCount = 16
	for _, name := range []string{"too-few-holders-to-prove-a-loss", "too-few-holders-to-prove-a-loss-later", "mixed-claims-extend-gap"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			document, err := os.ReadFile(filepath.Join("testdata", name+".toml"))
			if err != nil || !seedLine.Match(document) {
				t.Fatalf("found no schedule with a seed (error: %v)", err)
			}
			for seed := 1; seed <= seedCount; seed++ {
				report, err := checkWithSeed(t.Context(), string(document), seed)
				if err != nil {
					t.Fatal(err)
				}
				if len(report.Violations) > 0 {
					t.Errorf("seed %d:\n%s", seed, report.FormatSummary())
				}
			}
		})
	}
}
