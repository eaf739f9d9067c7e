package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"treecast/internal/host/devnet"
	"treecast/internal/lab/checker"
)

// twoHostScenario puts 8 peers on host 0 and 4 on host 1.
const twoHostScenario = `
	peers = 12
	peers_per_host = 4
	warm_up_s = 4
	drain_limit_s = 20
	parameters = {fanout = [2, 2], trees_per_round = 4}
	phase = [{duration_s = 10, rate = 6, payload_size = [8, 4096], channel_share = 0.5, channel_length = 2, channel_spacing_s = 4}]`

func TestHostResumesAfterKill(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("starts node processes, which only Linux ends together with their parent")
	}
	t.Parallel()
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	if err := errors.Join(
		os.WriteFile(getPath("scenario.toml"), []byte(twoHostScenario), 0o600),
		os.WriteFile(getPath("faults.toml"), []byte(`fault = [{kind = "power_loss", hosts = [1], at_s = 3}]`), 0o600),
	); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("go", "build", "-o", directory, "treecast/cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	// Other tests bind their ports on all addresses.
	basePort, release, err := devnet.ReservePorts(12)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	start := time.Now().Add(time.Second)
	runHost := func(ctx context.Context, index int) error {
		output, err := exec.CommandContext(ctx, getPath("treecast-lab"), "run", getPath("scenario.toml"),
			"--hosts", "127.0.0.2,127.0.0.3", "--host-index", strconv.Itoa(index), "--start", start.Format(time.RFC3339Nano),
			"--base-port", strconv.Itoa(basePort), "--data-dir", getPath(fmt.Sprintf("hosts/%d", index))).CombinedOutput()
		if err != nil {
			return fmt.Errorf("host %d: %w\n%s", index, err, output)
		}
		return nil
	}
	firstResult := make(chan error, 1)
	go func() { firstResult <- runHost(t.Context(), 0) }()
	killCtx, cancel := context.WithDeadline(t.Context(), start.Add(7*time.Second))
	defer cancel()
	if err := runHost(killCtx, 1); killCtx.Err() == nil {
		t.Fatalf("host 1 ended before its kill: %v", err)
	}
	if err := errors.Join(runHost(t.Context(), 1), <-firstResult); err != nil {
		t.Fatal(err)
	}

	arguments := []string{"check", getPath("scenario.toml"), getPath("hosts"), "--report", getPath("report.json"), "--timeline", getPath("timeline.csv")}
	if code := runCommandLine(arguments); code != exitBrokenPromise {
		t.Errorf("without --faults the exit code is %d; expected %d for the unexplained stop", code, exitBrokenPromise)
	}
	if code := runCommandLine(append(arguments, "--seed", "2")); code != exitBadInput {
		t.Errorf("with another seed the exit code is %d; expected %d", code, exitBadInput)
	}
	if code := runCommandLine(append(arguments, "--faults", getPath("faults.toml"))); code != 0 {
		t.Errorf("the exit code is %d; expected 0", code)
	}
	var report checker.Report
	encoded, err := os.ReadFile(getPath("report.json"))
	if err := errors.Join(err, json.Unmarshal(encoded, &report)); err != nil || report.Accepted < 20 || report.Deliveries < 12*report.Accepted {
		t.Errorf("expected at least 20 accepted broadcasts, each at all 12 peers (%v):\n%s", err, encoded)
	}
	if timeline, err := os.ReadFile(getPath("timeline.csv")); err != nil || !strings.Contains(string(timeline), "\n1,20,4,") {
		t.Errorf("expected 4 nodes on host 1 at 20 s (%v):\n%s", err, timeline)
	}
}
