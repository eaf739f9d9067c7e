// Package leak searches for what the colluders' observations reveal about senders, without
// knowing any attack. docs/adversary.md describes the method.
//
// A pair is two runs of one seed in which each channel has one of two senders (assign.go). All
// that passes between colluders and honest peers is recorded field by field (tap.go, flatten.go,
// series.go). The two records are compared (difference.go), and features of the messages and of
// their two candidates (features.go) are tested for telling the sender from the other (correlate.go).
package leak

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"treecast/internal/core/node"
	"treecast/internal/lab/adversary"
	"treecast/internal/lab/adversary/experiment"
	"treecast/internal/lab/adversary/observation"
	"treecast/internal/lab/scenario"
	"treecast/internal/lab/sim"
)

// Options are the settings of a search.
type Options struct {
	// PairCount is the number of seeds, from the scenario's on. WorkerCount runs take place at once.
	PairCount, WorkerCount int
}

// Report is the result of a search.
type Report struct {
	// Differences compares two runs in which only the first channel has different senders.
	Differences []Difference `json:"differences"`
	// ChannelCount is the number of independent samples. A one-shot broadcast is a channel of 1.
	ChannelCount int `json:"channels"`
	TestCount    int `json:"tests"`
	// Threshold is the z that any of the tests exceeds by chance with falseAlarmProbability.
	Threshold float64   `json:"threshold"`
	Findings  []Finding `json:"findings"`
	// hasStop holds, by channel, whether a candidate is stopped at any time.
	hasStop []bool
}

// run is what one simulation has left for the search.
type run struct {
	plan *scenario.Plan
	log  *observation.Log
	tap  *tap
}

// simulatePlan uses one worker, because a tap is not safe for concurrent use.
func simulatePlan(ctx context.Context, plan *scenario.Plan) (*run, error) {
	coalition, err := adversary.New(adversary.NewSimulatedConfig(plan))
	if err != nil {
		return nil, err
	}
	recorded := newTap(plan)
	wrapCore := func(core node.Core, config node.Config) node.Core {
		return recorded.wrapCore(coalition.WrapCore(core, config), config)
	}
	log, err := experiment.Observe(ctx, plan, sim.Options{WorkerCount: 1, WrapCore: wrapCore})
	if err != nil {
		return nil, err
	}
	if log == nil {
		return nil, errors.New("the search needs colluders, and adversary.share gives none")
	}
	return &run{plan, log, recorded}, nil
}

// search holds the results of the runs. Each task writes its own element.
type search struct {
	tasks []func() error
	// samples has two elements per pair.
	samples []sampleSet
	// compared are the two runs of Report.Differences.
	compared [2]*run
}

// addPair adds the two runs of one seed. Their channels are numbered from firstChannel.
func (s *search) addPair(ctx context.Context, pairIndex int, assigned assignment, firstChannel int) {
	for side := range 2 {
		s.tasks = append(s.tasks, func() error {
			finished, err := simulatePlan(ctx, assigned.buildPlan(func(int) int { return side }))
			if err != nil {
				return err
			}
			if pairIndex == 0 && side == 0 {
				s.compared[0] = finished
			}
			s.samples[2*pairIndex+side] = extractSamples(finished, assigned, side, firstChannel)
			return nil
		})
	}
}

// addComparison adds the run in which only channel 0 has its second candidate.
func (s *search) addComparison(ctx context.Context, assigned assignment) {
	s.tasks = append(s.tasks, func() (err error) {
		s.compared[1], err = simulatePlan(ctx, assigned.buildPlan(func(channel int) int { return 1 - min(channel, 1) }))
		return err
	})
}

// Search simulates 2 * options.PairCount + 1 runs of base. Equal arguments give equal reports.
func Search(ctx context.Context, base *scenario.Scenario, options Options) (*Report, error) {
	if options.PairCount < 1 || options.WorkerCount < 1 {
		return nil, fmt.Errorf("the pair count is %d and the worker count %d; expected at least 1",
			options.PairCount, options.WorkerCount)
	}
	s, report := search{samples: make([]sampleSet, 2*options.PairCount)}, &Report{}
	var first assignment
	for pairIndex := range options.PairCount {
		assigned, err := assignCandidates(*base, base.Seed+uint64(pairIndex))
		if err != nil {
			return nil, err
		}
		if pairIndex == 0 {
			first = assigned
			s.addComparison(ctx, assigned)
		}
		s.addPair(ctx, pairIndex, assigned, report.ChannelCount)
		report.ChannelCount += len(assigned.candidates)
		report.hasStop = append(report.hasStop, assigned.listStoppingChannels()...)
	}
	failures := make([]error, len(s.tasks))
	runParallel(options.WorkerCount, len(s.tasks), func(index int) { failures[index] = s.tasks[index]() })
	for _, err := range failures {
		if err != nil {
			return nil, err
		}
	}
	report.Differences = compareTaps(s.compared[0].tap, s.compared[1].tap, first.candidates[0])
	report.addFindings(mergeSamples(s.samples), options.WorkerCount)
	return report, nil
}

// runParallel calls task with each index below taskCount.
func runParallel(workerCount, taskCount int, task func(index int)) {
	indexes := make(chan int)
	var group sync.WaitGroup
	for range workerCount {
		group.Go(func() {
			for index := range indexes {
				task(index)
			}
		})
	}
	for index := range taskCount {
		indexes <- index
	}
	close(indexes)
	group.Wait()
}
