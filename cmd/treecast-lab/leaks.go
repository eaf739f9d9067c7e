package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"

	"treecast/internal/lab/adversary/leak"
)

// leaksCommand searches for observations that correlate with the sender.
type leaksCommand struct {
	scenarioFlags
	Pairs    uint16 `default:"2" help:"Number of seeds. Each runs twice, with different senders."`
	Workers  uint16 `placeholder:"N" help:"Number of runs at once; the default is one per core. It does not change the report."`
	Weakness string `placeholder:"NAME" help:"Weaken the honest nodes in this way, instead of control.weakness."`
}

// Run carries out the command.
func (command *leaksCommand) Run(ctx context.Context) error {
	if command.ExportDir != "" {
		return errors.New("--export-dir applies to one run; use it with sim")
	}
	plan, err := command.loadPlan()
	if err != nil {
		return err
	}
	plan.Control.Weakness = cmp.Or(command.Weakness, plan.Control.Weakness)
	report, err := leak.Search(ctx, plan.Scenario,
		leak.Options{PairCount: int(command.Pairs), WorkerCount: cmp.Or(int(command.Workers), runtime.GOMAXPROCS(0))})
	if err != nil {
		return err
	}
	fmt.Print(report.FormatSummary())
	return writeReport(command.Report, report)
}
