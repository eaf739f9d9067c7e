package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"treecast/internal/lab/checker"
)

// matrixCommand simulates one scenario under several behaviors.
type matrixCommand struct {
	Scenario     string   `arg:"" help:"Scenario file (TOML)."`
	Peers        *int     `placeholder:"N" help:"Number of peers, instead of the scenario's."`
	Seed         *uint64  `placeholder:"S" help:"Seed, instead of the scenario's."`
	Fanout       string   `placeholder:"LIST" help:"Tree shape, instead of the scenario's."`
	Behaviors    []string `default:"relay,drop,selective,raise,mark,reveal,flood" help:"The colluders' behaviors, one row each."`
	FailedBursts []uint8  `placeholder:"LIST" help:"Values of control.failed_bursts, one row each, such as 0,1,2,3."`
	Lengths      []int    `default:"1" help:"Channel lengths, one column each. 1 is a one-shot broadcast."`
	Workers      uint16   `placeholder:"N" help:"Number of worker threads; the default is one per core."`
}

// Run prints a Markdown table of the named shares, a row after each run.
func (command *matrixCommand) Run(ctx context.Context) error {
	columns := []string{"Behavior", "Failed bursts", "Accepted", "Best estimator", "All", "Retried"}
	for _, length := range command.Lengths {
		columns = append(columns, fmt.Sprintf("Channel of %d", length))
	}
	fmt.Printf("| %s |\n%s|\n", strings.Join(columns, " | "), strings.Repeat("|---", len(columns)))
	var failedBursts []*uint8
	for _, count := range command.FailedBursts {
		failedBursts = append(failedBursts, &count)
	}
	if len(failedBursts) == 0 {
		failedBursts = append(failedBursts, nil)
	}
	var errs []error
	for _, behavior := range command.Behaviors {
		for _, count := range failedBursts {
			err := command.printRow(ctx, behavior, count)
			if errs = append(errs, err); err != nil && !errors.Is(err, errBrokenPromise) {
				return errors.Join(errs...)
			}
		}
	}
	return errors.Join(errs...)
}

func (command *matrixCommand) printRow(ctx context.Context, behavior string, failedBursts *uint8) error {
	run := simCommand{Workers: command.Workers, FailedBursts: failedBursts, scenarioFlags: scenarioFlags{
		behaviorFlags: behaviorFlags{Behavior: behavior}, Scenario: command.Scenario, Peers: command.Peers, Seed: command.Seed, Fanout: command.Fanout,
	}}
	plan, err := run.loadControlledPlan()
	if err != nil {
		return err
	}
	result, _, err := run.simulate(ctx, plan)
	if err != nil {
		return err
	}
	report := result.Report
	shares := cmp.Or(report.NamedShareDetails, &checker.NamedShares{})
	row := []string{
		behavior, fmt.Sprint(plan.Control.FailedBurstCount), fmt.Sprintf("%d of %d", report.Accepted, report.Submitted),
		shares.All.Estimator, formatShare(shares.All), formatShare(*cmp.Or(shares.Retried, &checker.NamedShare{})),
	}
	for _, length := range command.Lengths {
		row = append(row, formatShare(shares.ByChannelLength[length]))
	}
	fmt.Printf("| %s |\n", strings.Join(row, " | "))
	for _, violation := range report.Violations {
		err = errors.Join(err, fmt.Errorf("%w under %s with %d failed bursts: %s: %s",
			errBrokenPromise, behavior, plan.Control.FailedBurstCount, violation.Promise, violation.Message))
	}
	return err
}

func formatShare(named checker.NamedShare) string {
	if named.SampleCount == 0 {
		return "no sample"
	}
	return named.String()
}
