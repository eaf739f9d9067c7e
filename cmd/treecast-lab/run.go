package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strings"

	"treecast/internal/adversary/experiment"
	"treecast/internal/devnet"
	"treecast/internal/runner"
	"treecast/internal/scenario"
)

// runGCPercent makes collections rare: every delivery allocates its payload,
// while little of the heap is live.
const runGCPercent = 400

// runCommand runs a scenario on node processes.
type runCommand struct {
	scenarioFlags
	Treecast string `placeholder:"PATH" help:"The treecast binary (default: next to this program)."`
	DataDir  string `placeholder:"DIR" help:"Keep the nodes' data and logs in this directory (default: a temporary one)."`
}

// Run implements the command.
func (command *runCommand) Run(ctx context.Context) error {
	plan, err := command.loadPlan()
	if err != nil {
		return err
	}
	if plan.PeerCount > devnet.MaxNodeCount {
		return fmt.Errorf("the scenario has %d peers, and run starts a process for each, at most %d; pass --peers, such as --peers 300",
			plan.PeerCount, devnet.MaxNodeCount)
	}
	options := runner.Options{Directory: command.DataDir, Progress: os.Stderr}
	if options.Executable, err = command.findExecutable(); err != nil {
		return fmt.Errorf("find the treecast binary (build it with 'go build -o bin/ ./cmd/...' or pass --treecast): %w", err)
	}
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "treecast-run-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.Directory)
	}
	if err := addColluders(plan, &options); err != nil {
		return err
	}
	notApplied := runner.ListNotApplied(plan, options)
	if plan.Control != (scenario.Control{}) {
		notApplied = append(notApplied, "control")
	}
	if len(notApplied) > 0 {
		fmt.Fprintln(os.Stderr, "warning: run cannot apply", strings.Join(notApplied, ", "))
	}
	debug.SetGCPercent(runGCPercent)
	report, err := runner.Run(ctx, plan, options)
	if err != nil {
		return err
	}
	report.NotApplied = append([]string{}, notApplied...)
	outcome, err := experiment.AnalyzeFiles(plan, report, os.DirFS(filepath.Join(options.Directory, observationDirectory)))
	if err != nil {
		return errors.Join(err, command.publishReport(report))
	}
	return command.publishOutcome(report, outcome)
}

func (command *runCommand) findExecutable() (string, error) {
	if command.Treecast != "" {
		return exec.LookPath(command.Treecast)
	}
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	return exec.LookPath(filepath.Join(filepath.Dir(self), "treecast"))
}
