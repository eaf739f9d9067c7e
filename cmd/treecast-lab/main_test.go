package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"treecast/internal/lab/checker"
)

func TestBadInputExitsWith2(t *testing.T) {
	const smoke = "../../scenarios/smoke.toml"
	missing := filepath.Join(t.TempDir(), "missing")
	for _, arguments := range [][]string{
		{"unknown"},
		{"run"},
		{"fuzz", "--count", "-1"},
		{"run", missing},
		{"run", smoke, "--peers", "0"},
		{"run", smoke, "--fanout", "2,x"},
		{"run", smoke, "--treecast", missing},
		{"run", "../../scenarios/peak.toml"},
		{"sim", "../../scenarios/controls/short-tree.toml", "--behavior", "unknown"},
		{"sim", smoke, "--behavior", "drop"},
		{"sim", smoke, "--defect", "unknown"},
	} {
		if code := runCommandLine(arguments); code != exitBadInput {
			t.Errorf("%q exited with %d; expected %d", arguments, code, exitBadInput)
		}
	}
}

func TestBrokenPromiseStillWritesTheReport(t *testing.T) {
	flags := scenarioFlags{Report: filepath.Join(t.TempDir(), "report.json")}
	err := flags.publishReport(&checker.Report{Lost: 1, Violations: []checker.Violation{{Promise: "P1", Message: "lost"}}})
	if !errors.Is(err, errBrokenPromise) {
		t.Errorf("publishReport returned %v; expected errBrokenPromise", err)
	}
	var written checker.Report
	encoded, err := os.ReadFile(flags.Report)
	if err := errors.Join(err, json.Unmarshal(encoded, &written)); err != nil || written.Lost != 1 {
		t.Errorf("the report file has %s (%v); expected lost = 1", encoded, err)
	}
}

func TestCheckAndPlanEndWhenInterrupted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	waitForTestEnd := func() error {
		<-t.Context().Done()
		return nil
	}
	if err := runUntilInterrupted(ctx, waitForTestEnd); !errors.Is(err, context.Canceled) {
		t.Errorf("runUntilInterrupted returned %v; expected context.Canceled", err)
	}
	for _, command := range []any{&checkCommand{}, &planCommand{}} {
		if _, takesContext := command.(interface{ Run(context.Context) error }); !takesContext {
			t.Errorf("the Run method of %T takes no context", command)
		}
	}
}

func TestViolationDecidesTheExitCode(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "undrained.toml")
	if err := os.WriteFile(path, []byte(`
		peers = 10
		cipher_suite = "fast"
		drain_limit_s = 0
		network = {round_trip_ms = 50}
		adversary = {share = 0.2}
		phase = [{duration_s = 2, rate = 5, payload_size = 8}]`), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, arguments := range [][]string{
		{"matrix", path, "--behaviors", "relay"},
		{"sim", path, "--heap-profile", directory},
		{"sim", path, "--report", directory},
	} {
		if code := runCommandLine(arguments); code != exitBrokenPromise {
			t.Errorf("%q exited with %d; expected %d", arguments, code, exitBrokenPromise)
		}
	}
}
