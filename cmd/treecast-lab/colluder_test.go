package main

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"treecast/internal/lab/checker"
)

// greedyScenario shows in the report whether its colluders have started.
const greedyScenario = `
	peers = 10
	warm_up_s = 3
	parameters = {fanout = [2, 2]}
	adversary = {share = 0.2, behavior = "download", count = 2, start_s = 0.5}
	phase = [{duration_s = 5, rate = 4, payload_size = 4096}]`

func TestRunStartsColludersAsProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("starts node processes")
	}
	t.Parallel()
	directory := t.TempDir()
	scenarioPath, reportPath := filepath.Join(directory, "scenario.toml"), filepath.Join(directory, "report.json")
	if err := os.WriteFile(scenarioPath, []byte(greedyScenario), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, command := range []*exec.Cmd{
		exec.Command("go", "build", "-o", directory, "treecast/cmd/..."),
		exec.Command(filepath.Join(directory, "treecast-lab"), "run", scenarioPath, "--report", reportPath),
	} {
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
	var report checker.Report
	encoded, err := os.ReadFile(reportPath)
	if err := errors.Join(err, json.Unmarshal(encoded, &report)); err != nil || report.Accepted == 0 || len(report.NotApplied) > 0 || report.NamedShare == nil {
		t.Fatalf("expected accepted broadcasts, a named share and every setting applied (%v):\n%s", err, encoded)
	}
	if *report.UploadRatio < 1.5**report.IngressRatio {
		t.Errorf("expected the honest nodes to upload far more than they receive:\n%s", report.FormatSummary())
	}
}
