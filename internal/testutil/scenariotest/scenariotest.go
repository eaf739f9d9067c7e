// Package scenariotest builds plans for tests.
package scenariotest

import (
	"testing"

	"treecast/internal/lab/scenario"
)

// ParsePlan parses and expands a scenario document, or fails the test.
func ParsePlan(t testing.TB, document string) *scenario.Plan {
	t.Helper()
	parsed, err := scenario.Parse([]byte(document), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	plan, err := parsed.Expand()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}
