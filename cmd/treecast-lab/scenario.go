package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/lab/adversary/experiment"
	"treecast/internal/lab/adversary/leak"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

var errBrokenPromise = errors.New("a promise was broken")

// scenarioFlags are the arguments that sim and run share.
type scenarioFlags struct {
	behaviorFlags
	Scenario   string  `arg:"" help:"Scenario file (TOML)."`
	Peers      *int    `placeholder:"N" help:"Number of peers, instead of the scenario's."`
	Seed       *uint64 `placeholder:"S" help:"Seed, instead of the scenario's."`
	Fanout     string  `placeholder:"LIST" help:"Tree shape, such as 2,1,1,1,2,2, instead of the scenario's."`
	Report     string  `placeholder:"FILE" help:"Write the JSON report to this file."`
	Milestones string  `placeholder:"FILE" help:"Write the times at which each broadcast passed each phase to this file (CSV)."`
	ExportDir  string  `placeholder:"DIR" help:"Write the adversary's observations and the truth to this directory."`
}

// loadPlan reads the scenario, applies the flags and expands it.
func (flags *scenarioFlags) loadPlan() (*scenario.Plan, error) {
	overrides := scenario.Overrides{PeerCount: flags.Peers, Seed: flags.Seed}
	if flags.Fanout != "" {
		var err error
		if overrides.Fanout, err = shape.ParseFanout(flags.Fanout); err != nil {
			return nil, err
		}
	}
	loaded, err := scenario.Load(flags.Scenario, overrides)
	if err != nil {
		return nil, err
	}
	// A file can be valid only with the flags, and then has no parameters to compare.
	if unchanged, err := scenario.Load(flags.Scenario, scenario.Overrides{}); err == nil {
		for _, change := range listParameterChanges(unchanged.Parameters, loaded.Parameters) {
			fmt.Fprintln(os.Stderr, "The flags change", change)
		}
	}
	if flags.behaviorFlags != (behaviorFlags{}) && loaded.Adversary.Share == 0 {
		return nil, errors.New("--behavior and its options need colluders, and adversary.share is 0")
	}
	flags.overrideAdversary(&loaded.Adversary)
	if probability := loaded.Adversary.Probability; !(probability >= 0 && probability <= 1) {
		return nil, fmt.Errorf("--behavior-probability is %v; expected 0 to 1", probability)
	}
	// A bad path must not be discovered only after a long run.
	for flag, path := range map[string]string{"--report": flags.Report, "--milestones": flags.Milestones} {
		if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
			return nil, fmt.Errorf("create the directory of %s: %w", flag, err)
		}
	}
	if flags.ExportDir != "" {
		if loaded.Adversary.Share == 0 {
			return nil, errors.New("--export-dir needs colluders, and adversary.share is 0")
		}
		if err := os.MkdirAll(flags.ExportDir, 0o750); err != nil {
			return nil, fmt.Errorf("create --export-dir: %w", err)
		}
	}
	return loaded.Expand()
}

// listParameterChanges describes each parameter that differs between from and to.
func listParameterChanges(from, to roster.Parameters) (changes []string) {
	decodeValues := func(parameters roster.Parameters) (values map[string]json.RawMessage) {
		encoded, _ := json.Marshal(parameters) // Numbers always encode.
		_ = json.Unmarshal(encoded, &values)
		return values
	}
	fromValues, toValues := decodeValues(from), decodeValues(to)
	for _, name := range slices.Sorted(maps.Keys(toValues)) {
		if !bytes.Equal(fromValues[name], toValues[name]) {
			changes = append(changes, fmt.Sprintf("%s from %s to %s", name, fromValues[name], toValues[name]))
		}
	}
	return changes
}

// publishOutcome is publishReport, preceded by the export if one was requested.
func (flags *scenarioFlags) publishOutcome(report *checker.Report, outcome *experiment.Outcome) error {
	var err error
	if flags.ExportDir != "" {
		err = outcome.Export(flags.ExportDir)
	}
	return errors.Join(err, flags.publishReport(report))
}

// publishReport prints the summary and writes the report file. It returns
// errBrokenPromise if the report has a violation.
func (flags *scenarioFlags) publishReport(report *checker.Report) error {
	fmt.Print(report.FormatSummary())
	err := writeReport(flags.Report, report)
	if flags.Milestones != "" {
		err = errors.Join(err, os.WriteFile(flags.Milestones, []byte(report.FormatMilestones()), 0o600))
	}
	if len(report.Violations) > 0 {
		return errors.Join(err, errBrokenPromise)
	}
	return err
}

// writeReport writes report as JSON, unless path is empty.
func writeReport[Report checker.Report | leak.Report](path string, report *Report) error {
	if path == "" {
		return nil
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return fmt.Errorf("encode report: %w", err)
	}
	if err := os.WriteFile(path, append(encoded, '\n'), 0o600); err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	return nil
}
