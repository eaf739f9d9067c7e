package fuzz

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"treecast/internal/lab/adversary"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/sim"
)

// Check simulates a scenario document on one core. A panic becomes a violation.
func Check(ctx context.Context, document string) (report *checker.Report, err error) {
	plan, err := parsePlan(document)
	if err != nil {
		return nil, err
	}
	coalition, err := adversary.New(adversary.NewSimulatedConfig(plan))
	if err != nil {
		return nil, err
	}
	defer func() {
		if cause := recover(); cause != nil {
			message := fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())
			report = &checker.Report{Violations: []checker.Violation{{Promise: "health", Message: message}}}
		}
	}()
	result, err := sim.Run(ctx, plan, sim.Options{WorkerCount: 1, WrapCore: coalition.WrapCore})
	if err != nil {
		return nil, err
	}
	return result.Report, nil
}

// CheckSeeds checks count seeds from firstSeed on, on all cores. It calls
// handleReport for one seed at a time, in the order of completion.
func CheckSeeds(ctx context.Context, firstSeed, count uint64, handleReport func(seed uint64, report *checker.Report)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var takenCount atomic.Uint64
	var reportMutex sync.Mutex
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for offset := takenCount.Add(1) - 1; offset < count; offset = takenCount.Add(1) - 1 {
				seed := firstSeed + offset
				report, err := Check(ctx, Generate(seed))
				if err != nil {
					cancel(fmt.Errorf("seed %d: %w", seed, err))
					return
				}
				reportMutex.Lock()
				handleReport(seed, report)
				reportMutex.Unlock()
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}
