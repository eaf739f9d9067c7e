package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"treecast/internal/lab/adversary/leak"
)

func TestLeaksReportsTheWeaknessOfItsFlag(t *testing.T) {
	const control = "../../scenarios/controls/short-tree.toml"
	path := filepath.Join(t.TempDir(), "report.json")
	arguments := []string{"leaks", control, "--peers", "128", "--weakness", "self_release", "--report", path}
	if code := runCommandLine(append(arguments, "--pairs", "0")); code != exitBadInput {
		t.Errorf("--pairs 0 exited with %d; expected %d", code, exitBadInput)
	}
	if code := runCommandLine(append(arguments, "--pairs", "1")); code != 0 {
		t.Fatalf("the search exited with %d; expected 0", code)
	}
	var report leak.Report
	encoded, err := os.ReadFile(path)
	if err := errors.Join(err, json.Unmarshal(encoded, &report)); err != nil {
		t.Fatal(err)
	}
	if len(report.Differences) == 0 || len(report.Findings) == 0 || report.Findings[0].Bits < 0.5 {
		t.Errorf("expected differences, and a finding of at least 0.5 bit:\n%s", report.FormatSummary())
	}
}
