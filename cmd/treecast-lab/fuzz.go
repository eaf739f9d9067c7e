package main

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"treecast/internal/lab/checker"
	"treecast/internal/lab/fuzz"
)

// fuzzGCPercent suits runs whose live heap is a few megabytes.
const fuzzGCPercent = 800

// fuzzCommand simulates random fault schedules.
type fuzzCommand struct {
	FirstSeed uint64  `default:"1" placeholder:"S" help:"The first seed (default 1)."`
	Count     uint64  `default:"100" placeholder:"N" help:"Number of consecutive seeds (default 100)."`
	Print     *uint64 `placeholder:"S" help:"Only print this seed's scenario, which sim can run."`
}

// Run carries out the command.
func (command *fuzzCommand) Run(ctx context.Context) error {
	if command.Print != nil {
		fmt.Print(fuzz.Generate(*command.Print))
		return nil
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(fuzzGCPercent)
	}
	start := time.Now()
	var runCount, failedCount, acceptedCount, beyondBoundCount, erasedCount int
	err := fuzz.CheckSeeds(ctx, command.FirstSeed, command.Count, func(seed uint64, report *checker.Report) {
		runCount, failedCount = runCount+1, failedCount+min(len(report.Violations), 1)
		acceptedCount, beyondBoundCount = acceptedCount+report.Accepted, beyondBoundCount+report.BeyondBound
		erasedCount += report.Erased
		for _, violation := range report.Violations {
			fmt.Printf("seed %d: BROKEN %s: %s\n", seed, violation.Promise, violation.Message)
		}
	})
	fmt.Printf("%d of %d schedules passed in %.0f s; %d broadcasts accepted\n",
		runCount-failedCount, runCount, time.Since(start).Seconds(), acceptedCount)
	fmt.Printf("NOT SHOWN: P4; beyond the fault bound, %d accepted broadcasts took over 30 s and %d were erased\n",
		beyondBoundCount, erasedCount)
	if err == nil && failedCount > 0 {
		return errBrokenPromise
	}
	return err
}
