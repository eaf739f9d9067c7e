package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"treecast/internal/format/clock"
	"treecast/internal/lab/adversary/experiment"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
)

// checkCommand checks the records of a run across hosts.
type checkCommand struct {
	scenarioFlags
	Records  string `arg:"" type:"existingdir" help:"Directory that holds the records of all hosts, at any depth."`
	Faults   string `placeholder:"FILE" help:"The faults that were injected from outside (TOML)."`
	Timeline string `placeholder:"FILE" help:"Write each host's load, memory, disk use and warnings over time to this file (CSV)."`
}

// Run implements the command.
func (command *checkCommand) Run(ctx context.Context) error {
	return runUntilInterrupted(ctx, command.checkRecords)
}

func (command *checkCommand) checkRecords() error {
	plan, err := command.loadPlan()
	if err != nil {
		return err
	}
	faults, err := command.loadFaults()
	if err != nil {
		return err
	}
	merged, err := record.Merge(plan, command.Records, faults)
	if err != nil {
		return err
	}
	if command.Timeline != "" {
		if err := os.WriteFile(command.Timeline, []byte(merged.FormatTimeline()), 0o600); err != nil {
			return fmt.Errorf("write the timeline: %w", err)
		}
	}
	return command.publishRecords(plan, merged, command.Records)
}

// publishRecords is publishOutcome for the colluders' logs in and below directory.
func (flags *scenarioFlags) publishRecords(plan *scenario.Plan, merged *record.Merged, directory string) error {
	report := merged.Report
	outcome, err := experiment.AnalyzeFiles(plan, report, os.DirFS(directory), clock.Local(merged.Origin.UnixNano()))
	if err != nil {
		return errors.Join(err, flags.publishReport(report))
	}
	return flags.publishOutcome(report, outcome)
}

func (command *checkCommand) loadFaults() ([]record.OutsideFault, error) {
	if command.Faults == "" {
		return nil, nil
	}
	document, err := os.ReadFile(command.Faults)
	if err != nil {
		return nil, fmt.Errorf("read --faults: %w", err)
	}
	faults, err := record.ParseOutsideFaults(document)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", command.Faults, err)
	}
	return faults, nil
}
