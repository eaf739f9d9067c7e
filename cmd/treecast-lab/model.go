package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/lab/model"
)

// modelCommand prints the published model's values for one shape.
type modelCommand struct {
	Fanout       string  `required:"" placeholder:"LIST" help:"Child count per layer: 2,2,2 is a binary tree, 4,1 is four linear paths."`
	MergeLayer   uint32  `placeholder:"LAYER" help:"Layer in which the copies merge in a pair of relays, as with the parameter merge_layer."`
	MinCopyCount uint32  `default:"2" help:"With --merge-layer, the fewest root cells that are copies."`
	MaxCopyCount uint32  `default:"6" help:"With --merge-layer, the most root cells that are copies."`
	Faulty       float64 `default:"0.1" help:"Probability that a relay is faulty."`
	Adversary    float64 `default:"0.2" help:"Probability that a relay is adversarial, independent of faults."`
	Attempts     int     `default:"1" help:"Attempts in the burst whose failure is reported."`
	Domains      int     `default:"0" help:"Failure domains that fail as a whole during that burst; 0 for independent faults."`
	JSON         bool    `help:"Print JSON."`
}

// modelReport is the output of modelCommand.
type modelReport struct {
	model.Analysis
	AttemptCount int     `json:"attempts"`
	DomainCount  int     `json:"domains"`
	BurstFailure float64 `json:"burst_failure"`
}

// Run prints the report to standard output.
func (command *modelCommand) Run() error { return command.writeReport(os.Stdout) }

func (command *modelCommand) writeReport(output io.Writer) error {
	fanout, err := shape.ParseFanout(command.Fanout)
	if err != nil {
		return err
	}
	report := modelReport{AttemptCount: command.Attempts, DomainCount: command.Domains}
	parameters := roster.Parameters{Fanout: fanout}
	if command.MergeLayer != 0 {
		parameters = roster.NewDefaultParameters(roster.MinAnonymousMemberCount)
		parameters.Fanout, parameters.MergeLayer, parameters.ThinningLayer = fanout, command.MergeLayer, 0
		parameters.MinCopyCount, parameters.MaxCopyCount = command.MinCopyCount, command.MaxCopyCount
		if err := parameters.Validate(); err != nil {
			return err
		}
	}
	if report.Analysis, err = model.AnalyzeTree(parameters, command.Faulty, command.Adversary); err != nil {
		return err
	}
	if report.BurstFailure, err = report.ComputeBurstFailure(command.Attempts, command.Domains); err != nil {
		return err
	}
	return writeModelOutput(output, report, command.JSON)
}

// String returns the report as text.
func (report modelReport) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Fan-out %s: %d relays, each faulty with probability %g and adversarial with probability %g\n\n",
		report.Fanout, report.RelayCount, report.Faulty, report.Adversary)
	faults := "independent faults"
	if report.DomainCount > 0 {
		faults = fmt.Sprintf("%d failure domains", report.DomainCount)
	}
	for _, row := range []struct {
		name        string
		probability float64
		meaning     string
	}{
		{"Broadcast failure", report.BroadcastFailure, "every path has a faulty relay"},
		{"Adversarial broadcast failure", report.AdversarialBroadcastFailure, "some path works, and each that does has an adversarial relay"},
		{"Dropping failure", report.DroppingFailure, "their sum: no release when the adversary drops everything"},
		{"Burst failure", report.BurstFailure, fmt.Sprintf("the same for a burst of %d with %s", report.AttemptCount, faults)},
		{"Anonymity failure", report.AnonymityFailure, "a working path is all adversarial"},
		{"Shared-ciphertext failure", report.SharedCiphertextFailure, "every layer under one root copy has an adversarial relay"},
		{"Threshold of a complete tree", report.CompleteThreshold, fmt.Sprintf("(b-1)/b of the relays are faulty, for the root's fan-out b = %d", report.Fanout[0])},
		{"Threshold of this tree", report.HalfThreshold, "so many relays are faulty that half of the attempts fail"},
	} {
		fmt.Fprintf(&text, "%-30s %9.4g%%  %s\n", row.name, 100*row.probability, row.meaning)
	}
	return text.String()
}

// writeModelOutput writes the report of the model or plan command as text or JSON.
func writeModelOutput(output io.Writer, report fmt.Stringer, asJSON bool) error {
	if !asJSON {
		_, err := io.WriteString(output, report.String())
		return err
	}
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(report)
}
