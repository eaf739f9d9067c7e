package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"treecast/internal/lab/adversary"
	"treecast/internal/lab/adversary/experiment"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
	"treecast/internal/lab/sim"
)

// With minDecisiveSampleCount samples, a share of 3% has an upper end below checker.MaxNamedShare. The retried
// tips or a channel length with fewer samples break P4 only by their lower end.
const minDecisiveSampleCount = 500

// memoryPerRun is the soft limit of the heap for each of the runs at once.
const memoryPerRun = 3 << 30

// anonymityCommand checks P4 in many scenarios.
type anonymityCommand struct {
	Scenarios []string `arg:"" optional:"" help:"Scenario files; the default is scenarios/anonymity/*.toml."`
	FirstSeed uint64   `default:"1000000" placeholder:"S" help:"The first of each scenario's seeds (default 1000000)."`
	Seeds     uint8    `placeholder:"N" help:"Number of seeds, instead of each scenario's seed_count."`
	Workers   uint16   `placeholder:"N" help:"Number of runs at once, of about 3 GiB each; the default is one per core. It does not change the table."`
}

// pooledRuns adds up the runs of one scenario.
type pooledRuns struct {
	plans []*scenario.Plan

	mutex                      sync.Mutex
	finishedCount, unseenCount int
	counts                     experiment.Counts
	violations                 []string
}

// Run prints a Markdown table, with a row after each scenario's last run.
func (command *anonymityCommand) Run(ctx context.Context) error {
	scenarios, err := command.loadScenarios()
	if err != nil {
		return err
	}
	workerCount := cmp.Or(int(command.Workers), runtime.GOMAXPROCS(0))
	configureHeap(int64(workerCount) * memoryPerRun)
	fmt.Print("| Scenario | Seeds | All tips | Retried tips | Worst channel length | Not yet sent | P4 |\n|---|---|---|---|---|---|---|\n")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for _, runs := range scenarios {
		for _, plan := range runs.plans {
			group.Go(func() error { return runs.simulate(ctx, plan) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, runs := range scenarios {
		for _, violation := range slices.Sorted(slices.Values(runs.violations)) {
			fmt.Printf("\nBROKEN %s: %s\n", runs.plans[0].Name, violation)
			err = errBrokenPromise
		}
	}
	return err
}

// loadScenarios puts the longest runs first, so that the short ones fill the remaining time.
func (command *anonymityCommand) loadScenarios() (scenarios []*pooledRuns, err error) {
	const defaultPattern = "scenarios/anonymity/*.toml"
	paths := command.Scenarios
	if len(paths) == 0 {
		if paths, _ = filepath.Glob(defaultPattern); len(paths) == 0 { // The pattern is valid.
			return nil, fmt.Errorf("no file matches %s; run this command in the repository's root, or name the scenario files", defaultPattern)
		}
	}
	for _, path := range paths {
		runs := &pooledRuns{}
		for len(runs.plans) == 0 || len(runs.plans) < int(cmp.Or(command.Seeds, runs.plans[0].SeedCount)) {
			flags := scenarioFlags{Scenario: path, Seed: new(command.FirstSeed + uint64(len(runs.plans)))}
			plan, err := flags.loadPlan()
			if err != nil {
				return nil, err
			}
			runs.plans = append(runs.plans, plan)
		}
		scenarios = append(scenarios, runs)
	}
	estimateWork := func(runs *pooledRuns) float64 {
		return float64(runs.plans[0].PeerCount) * runs.plans[0].Deadline.Seconds()
	}
	slices.SortStableFunc(scenarios, func(a, b *pooledRuns) int { return cmp.Compare(estimateWork(b), estimateWork(a)) })
	return scenarios, nil
}

func (runs *pooledRuns) simulate(ctx context.Context, plan *scenario.Plan) error {
	coalition, err := adversary.New(adversary.NewSimulatedConfig(plan))
	if err != nil {
		return fmt.Errorf("%s: %w", plan.Name, err)
	}
	start := time.Now()
	result, outcome, err := experiment.Simulate(ctx, plan, sim.Options{WorkerCount: 1, WrapCore: coalition.WrapCore})
	if err != nil {
		return fmt.Errorf("%s with seed %d: %w", plan.Name, plan.Seed, err)
	}
	runs.mutex.Lock()
	defer runs.mutex.Unlock()
	fmt.Fprintf(os.Stderr, "%s with seed %d took %.0f s\n", plan.Name, plan.Seed, time.Since(start).Seconds())
	runs.counts.Add(outcome.Counts)
	if shares := result.Report.NamedShareDetails; shares != nil {
		runs.unseenCount += shares.UnseenCount
	}
	for _, violation := range result.Report.Violations {
		if violation.Promise != "P4" { // The pooled sample decides that.
			runs.violations = append(runs.violations, fmt.Sprintf("%s with seed %d: %s", violation.Promise, plan.Seed, violation.Message))
		}
	}
	if runs.finishedCount++; runs.finishedCount == len(runs.plans) {
		runs.printRow()
	}
	return nil
}

// printRow adds the shares that break P4 to the violations.
func (runs *pooledRuns) printRow() {
	all, retried := runs.counts.All.FindBest(), runs.counts.Retried.FindBest()
	verdict, undecided := "holds", []string(nil)
	checkShare := func(subject string, named checker.NamedShare, isDecisive bool) {
		if named.Low > checker.MaxNamedShare || isDecisive && (named.High > checker.MaxNamedShare || named.SampleCount == 0) {
			verdict, runs.violations = "**broken**", append(runs.violations, fmt.Sprintf("P4: of %s, %s named %s", subject, cmp.Or(named.Estimator, "nobody"), formatShare(named)))
		} else if named.High > checker.MaxNamedShare {
			undecided = append(undecided, subject)
		}
	}
	checkShare("all tips", all, true)
	checkShare("retried tips", retried, retried.SampleCount >= minDecisiveSampleCount)
	worstLength, worst := 0, checker.NamedShare{}
	for _, length := range slices.Sorted(maps.Keys(runs.counts.ByChannelLength)) {
		named := runs.counts.ByChannelLength[length].FindBest()
		isDecisive := named.SampleCount >= minDecisiveSampleCount
		if checkShare(fmt.Sprint("length ", length), named, isDecisive); worstLength == 0 || isDecisive && named.High > worst.High {
			worstLength, worst = length, named
		}
	}
	if len(undecided) > 0 {
		verdict += "; too few samples of " + strings.Join(undecided, ", ")
	}
	fmt.Printf("| `%s` | %d | %s | %s | %d: %s | %d | %s |\n",
		runs.plans[0].Name, len(runs.plans), formatShare(all), formatShare(retried), worstLength, formatShare(worst), runs.unseenCount, verdict)
}
