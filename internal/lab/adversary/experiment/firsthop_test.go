package experiment

import (
	"reflect"
	"testing"

	"treecast/internal/lab/scenario"
)

func TestSparingFirstHopsGainEvidence(t *testing.T) {
	t.Parallel()
	for _, leadingShare := range []float64{1, 0.5} {
		_, report, _ := simulate(t, "spared-suspects", 1, func(edited *scenario.Scenario) { edited.Adversary.Probability = leadingShare })
		evidence := report.NamedShareDetails.EvidenceByEstimator["failed_windows"]
		if t.Logf("probability %g: %+v", leadingShare, evidence); evidence.Nats <= 3*evidence.StandardError {
			t.Error("failed_windows is not three standard errors above 0")
		}
	}
}

func TestAdaptiveSparingDoesNotDependOnTheWorkerCount(t *testing.T) {
	t.Parallel()
	edit := func(edited *scenario.Scenario) {
		edited.Adversary.Probability, edited.Phases[0].ChannelLength, edited.Phases[0].Rate = 0.5, 4, 500
	}
	_, _, serial := simulate(t, "spared-suspects", 1, edit)
	_, _, parallel := simulate(t, "spared-suspects", 4, edit)
	if !reflect.DeepEqual(serial.Log.Rounds, parallel.Log.Rounds) {
		t.Error("the colluders dropped other cells with 4 workers than with 1")
	}
}
