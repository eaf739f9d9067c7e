package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"treecast/internal/format/shape"
	"treecast/internal/lab/model"
)

// modelCommand prints the published model's values for one shape.
type modelCommand struct {
	Fanout    string  `required:"" placeholder:"LIST" help:"Child count per layer: 2,2,2 is a binary tree, 4,1 is four linear paths."`
	Faulty    float64 `default:"0.1" help:"Probability that a relay is faulty."`
	Adversary float64 `default:"0.2" help:"Probability that a relay is adversarial, independent of faults."`
	Attempts  int     `default:"1" help:"Attempts in the burst whose failure is reported."`
	Domains   int     `default:"0" help:"Failure domains that fail as a whole during that burst; 0 for independent faults."`
	JSON      bool    `help:"Print JSON."`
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
	if report.Analysis, err = model.Analyze(fanout, command.Faulty, command.Adversary); err != nil {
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
