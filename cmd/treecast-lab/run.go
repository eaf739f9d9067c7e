package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"treecast/internal/host/devnet"
	"treecast/internal/lab/record"
	"treecast/internal/lab/runner"
)

// runCommand runs a scenario on node processes.
type runCommand struct {
	scenarioFlags
	Treecast  string `placeholder:"PATH" help:"The treecast binary (default: next to this program)."`
	DataDir   string `placeholder:"DIR" help:"Keep the nodes' data and logs in this directory (default: a temporary one)."`
	RecordDir string `placeholder:"DIR" help:"Write the record to this directory (default: records in the data directory)."`
	BasePort  int    `placeholder:"P" help:"The host's node i listens on the ports P+2i and P+2i+1 (default: free ones, or 10000 with --hosts)."`

	ObservedShare float64 `placeholder:"SHARE" default:"1" help:"The share of channels and one-shot broadcasts that colluders log and guess, or 0 for no log (default: 1)."`

	Hosts     []netip.Addr `placeholder:"IP" and:"hosts" group:"Across hosts" help:"The addresses of all hosts, in the same order on each."`
	HostIndex *int         `placeholder:"I" and:"hosts" group:"Across hosts" help:"This host's position in --hosts, from 0."`
	Start     time.Time    `placeholder:"TIME" and:"hosts" group:"Across hosts" help:"When all hosts start their nodes, such as 2030-01-02T15:04:05Z."`

	DirectoryHost bool `group:"Across hosts" help:"Run the directory node alone on host 0."`
}

// defaultHostsBasePort lies below the ephemeral ports of every supported system.
const defaultHostsBasePort = 10_000

// Run implements the command.
func (command *runCommand) Run(ctx context.Context) error {
	plan, err := command.loadPlan()
	if err != nil {
		return err
	}
	if command.HostIndex == nil && plan.PeerCount > devnet.MaxNodeCount {
		return fmt.Errorf("the scenario has %d peers, and run starts a process for each, at most %d; pass --peers, such as --peers 300",
			plan.PeerCount, devnet.MaxNodeCount)
	}
	if share := command.ObservedShare; !(share >= 0 && share <= 1) {
		return fmt.Errorf("--observed-share is %v; expected 0 to 1", share)
	}
	options := runner.Options{Directory: command.DataDir, BasePort: command.BasePort, Progress: os.Stderr}
	if command.HostIndex != nil {
		if command.DataDir == "" || command.Report != "" || command.ExportDir != "" {
			return errors.New("--hosts needs --data-dir, and takes neither --export-dir nor --report: the check command writes the report")
		}
		options.Hosts = &runner.Hosts{Addresses: command.Hosts, Index: *command.HostIndex, StartTime: command.Start, HasDirectoryHost: command.DirectoryHost}
		options.BasePort = cmp.Or(command.BasePort, defaultHostsBasePort)
	}
	if options.Executable, err = command.findExecutable(); err != nil {
		return fmt.Errorf("find the treecast binary (build it with 'go build -o bin/ ./cmd/...' or pass --treecast): %w", err)
	}
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "treecast-run-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.Directory)
	}
	options.RecordDirectory = cmp.Or(command.RecordDir, filepath.Join(options.Directory, "records"))
	if err := addColluders(plan, &options, command.ObservedShare); err != nil {
		return err
	}
	if notApplied := runner.ListNotApplied(plan, options); len(notApplied) > 0 {
		fmt.Fprintln(os.Stderr, "warning: run cannot apply", strings.Join(notApplied, ", "))
	}
	if err := runner.Run(ctx, plan, options); err != nil {
		return err
	}
	if options.Hosts != nil {
		fmt.Printf("The record is in %s. Collect those of all hosts, and pass them to the check command.\n", options.RecordDirectory)
		return nil
	}
	merged, err := record.Merge(plan, options.RecordDirectory, nil)
	if err != nil {
		return err
	}
	return command.publishRecords(plan, merged, options.RecordDirectory)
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
