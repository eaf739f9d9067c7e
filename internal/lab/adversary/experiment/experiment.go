// Package experiment measures anonymity: it joins the colluders' observations, the
// estimators and the truth. It is the only package that holds both a guess and the
// right answer.
package experiment

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"

	"treecast/internal/core/node"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary"
	"treecast/internal/lab/adversary/control"
	"treecast/internal/lab/adversary/observation"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
	"treecast/internal/lab/sim"
)

// The files of an export.
const (
	ObservationFileName = "observations.jsonl"
	TruthFileName       = "truth.jsonl"
)

// Truth is the sender of one broadcast that was accepted, or that colluders saw.
type Truth struct {
	// ID and Tag are in hexadecimal.
	ID       string       `json:"id"`
	Tag      string       `json:"tag"`
	Sequence uint32       `json:"sequence"`
	Sender   roster.Index `json:"sender"`
	// BurstCount is 0 if it was not measured. For real processes, it is 2 if the broadcast arrived late enough for a
	// second burst, and otherwise 0.
	BurstCount int `json:"bursts"`
	// IsInterrupted: it waited through an outage of its sender, and so counts as retried.
	IsInterrupted bool `json:"interrupted,omitempty"`
}

// Outcome is what a run leaves for analysis.
type Outcome struct {
	// Log is nil if the run had no colluder.
	Log    *observation.Log
	Truths []Truth
	Counts Counts
	// unseenCount is checker.NamedShares.UnseenCount.
	unseenCount int
}

// Simulate runs plan with recording colluders and the plan's [control] table, and
// adds the named shares to the report. options.WrapCore makes the colluders.
func Simulate(ctx context.Context, plan *scenario.Plan, options sim.Options) (*sim.Result, *Outcome, error) {
	controller, err := control.New(plan)
	if err != nil {
		return nil, nil, err
	}
	result, collector, err := recordObservations(ctx, plan, options, controller)
	if err != nil {
		return nil, nil, err
	}
	return result, analyze(plan, result.Report, collector, controller.CountBursts), nil
}

// Observe is Simulate without the estimators. The Log is nil if the run had no colluder.
func Observe(ctx context.Context, plan *scenario.Plan, options sim.Options) (*observation.Log, error) {
	controller, err := control.New(plan)
	if err != nil {
		return nil, err
	}
	_, collector, err := recordObservations(ctx, plan, options, controller)
	if err != nil {
		return nil, err
	}
	return collector.BuildLog(), nil
}

func recordObservations(ctx context.Context, plan *scenario.Plan, options sim.Options, controller *control.Controller,
) (*sim.Result, *observation.Collector, error) {
	collector := observation.NewCollector(adversary.NewConfig(plan).IsColluder)
	var pools []checker.PoolSample
	if wrapCore := options.WrapCore; plan.Adversary.Share > 0 || plan.Control != (scenario.Control{}) {
		options.WrapCore = func(core node.Core, config node.Config) node.Core {
			core = collector.WrapCore(wrapCore(controller.WrapCore(core, config), config), config)
			if plan.Peers[config.Self].IsMonitor {
				return &poolSampler{Core: core, plan: plan, self: config.Self, samples: &pools}
			}
			return core
		}
	}
	result, err := sim.Run(ctx, plan, options)
	if err != nil {
		return nil, nil, err
	}
	result.Report.Pools = pools
	return result, collector, nil
}

func analyze(plan *scenario.Plan, report *checker.Report, collector *observation.Collector, countBursts func(message.ID) int) *Outcome {
	outcome, isSeen := &Outcome{Log: collector.BuildLog()}, map[string]bool{}
	if outcome.Log != nil {
		for _, seen := range outcome.Log.Messages {
			isSeen[seen.ID] = true
		}
	}
	for _, stored := range report.StoredBroadcasts {
		switch id := stored.ID.String(); {
		case !collector.IsObserved(stored.Tag):
		case stored.IsAccepted || isSeen[id]:
			outcome.Truths = append(outcome.Truths,
				Truth{id, stored.Tag.String(), stored.Sequence, stored.Sender, countBursts(stored.ID), stored.IsInterrupted})
		default: // As a wrong guess, a tip that has yet to leave would lower the shares.
			outcome.unseenCount++
		}
	}
	if outcome.Log != nil && len(outcome.Truths) > 0 {
		report.AddAnonymity(plan, outcome.measureNamedShares())
	}
	return outcome
}

// Export writes the observations and the truth into an existing directory.
func (outcome *Outcome) Export(directory string) error {
	if outcome.Log == nil {
		return errors.New("no colluder has run, so there are no observations to export")
	}
	return errors.Join(
		writeFile(filepath.Join(directory, ObservationFileName), outcome.Log.Write),
		writeFile(filepath.Join(directory, TruthFileName), outcome.writeTruths),
	)
}

func (outcome *Outcome) writeTruths(output io.Writer) error {
	encoder := json.NewEncoder(output)
	for _, truth := range outcome.Truths {
		if err := encoder.Encode(truth); err != nil {
			return err
		}
	}
	return nil
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	return errors.Join(write(buffered), buffered.Flush(), file.Close())
}
