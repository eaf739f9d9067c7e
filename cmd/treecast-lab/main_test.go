package main

import (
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
		{"sim", smoke, "--behavior", "unknown"},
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
