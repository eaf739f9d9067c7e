package main

import (
	"strings"
	"testing"
)

func TestAnonymityPoolsTheSeedsAndFailsOnALeak(t *testing.T) {
	command := anonymityCommand{Scenarios: []string{"../../scenarios/controls/self-release.toml"}, FirstSeed: 1, Seeds: 2}
	scenarios, err := command.loadScenarios()
	if err != nil {
		t.Fatal(err)
	}
	runs, submittedCount := scenarios[0], 0
	for index, plan := range runs.plans {
		if submittedCount += len(plan.Submissions); plan.Seed != uint64(1+index) {
			t.Errorf("run %d has the seed %d; expected %d", index, plan.Seed, 1+index)
		}
		if err := runs.simulate(t.Context(), plan); err != nil {
			t.Fatal(err)
		}
	}
	if named := runs.counts.All.FindBest(); len(runs.plans) != 2 || named.SampleCount != submittedCount {
		t.Errorf("%d runs gave %s; expected 2 runs and %d samples", len(runs.plans), named, submittedCount)
	}
	if len(runs.violations) == 0 || !strings.HasPrefix(runs.violations[0], "P4: of all tips") {
		t.Errorf("the violations are %q; expected one of P4 for all tips", runs.violations)
	}
}

func TestAnonymityNeedsScenarios(t *testing.T) {
	if code := runCommandLine([]string{"anonymity"}); code != exitBadInput {
		t.Errorf("without scenario files, the command exited with %d; expected %d", code, exitBadInput)
	}
}
