package experiment

import (
	"reflect"
	"testing"

	"treecast/internal/lab/adversary/estimator"
	"treecast/internal/lab/scenario"
)

// Estimate traces the rounds concurrently, so any state that they share changes a few guesses.
func TestEqualLogsGiveEqualGuesses(t *testing.T) {
	t.Parallel()
	_, _, outcome := simulate(t, "early-thinning", 4, func(edited *scenario.Scenario) { edited.Phases[0].Duration = 30 })
	expected := estimator.Estimate(outcome.Log, nil)
	for repeat := range 30 {
		if !reflect.DeepEqual(estimator.Estimate(outcome.Log, nil), expected) {
			t.Fatalf("repeat %d of Estimate returned different guesses for the same log", repeat)
		}
	}
}
