package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"treecast/internal/lab/checker"
)

const (
	// minAcceptedShare keeps Treecast's rate at GossipSub's. Poisson arrivals
	// occasionally fill a sender's queue, and the sender then answers busy.
	minAcceptedShare = 0.99
	// stopTimeout is the time that treecast-lab gets to end its nodes after an interrupt.
	stopTimeout = 20 * time.Second
)

// runTreecast runs load with the treecast-lab next to this program. The nodes'
// data goes to a temporary directory within parentDirectory.
func runTreecast(ctx context.Context, load workload, parentDirectory string) (cost, error) {
	executable, err := os.Executable()
	if err != nil {
		return cost{}, err
	}
	directory, err := os.MkdirTemp(parentDirectory, "treecast-compare-")
	if err != nil {
		return cost{}, err
	}
	defer os.RemoveAll(directory)
	scenarioPath, reportPath := filepath.Join(directory, "compare.toml"), filepath.Join(directory, "report.json")
	if err := os.WriteFile(scenarioPath, load.formatScenario(), 0o600); err != nil {
		return cost{}, err
	}
	command := exec.CommandContext(ctx, filepath.Join(filepath.Dir(executable), "treecast-lab"),
		"run", scenarioPath, "--report", reportPath, "--data-dir", filepath.Join(directory, "nodes"))
	// In its own process group it gets one interrupt, not a second from the terminal.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, stopTimeout
	if output, err := command.CombinedOutput(); err != nil {
		return cost{}, fmt.Errorf("treecast-lab run: %w\n%s", err, output)
	}
	encoded, err := os.ReadFile(reportPath)
	if err != nil {
		return cost{}, err
	}
	var report checker.Report
	if err := json.Unmarshal(encoded, &report); err != nil {
		return cost{}, fmt.Errorf("decode the report: %w", err)
	}
	return extractCost(report)
}

// extractCost is stricter than the promises, which allow 1% of the peers to miss a broadcast.
func extractCost(report checker.Report) (cost, error) {
	if expectedCount := report.Accepted * report.Peers; report.Deliveries != expectedCount || report.MissedDeliveries > 0 {
		return cost{}, fmt.Errorf("%d deliveries and %d missed; expected %d and none missed",
			report.Deliveries, report.MissedDeliveries, expectedCount)
	}
	if float64(report.Accepted) < minAcceptedShare*float64(report.Submitted) {
		return cost{}, fmt.Errorf("%d of %d submissions were accepted and %d answered busy; expected at least %g%% accepted",
			report.Accepted, report.Submitted, report.Busy, 100*minAcceptedShare)
	}
	var err error
	require := func(value *float64) float64 {
		if value == nil {
			err = errors.New("the report lacks a CPU, traffic or memory figure")
			return 0
		}
		return *value
	}
	measured := cost{
		CPUPercent: require(report.CPUPercentPerNode), MaxPSSMiB: require(report.PSSMaxMiB),
		IngressMbitS: require(report.IngressMbitSPerNode), UploadMbitS: require(report.UploadMbitSPerNode),
	}
	if report.Submitted > 0 {
		measured.CPUUsPerDelivery, measured.IngressPerPayload = require(report.CPUUsPerDelivery), require(report.IngressRatio)
	}
	return measured, err
}
