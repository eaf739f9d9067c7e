package experiment

import (
	"fmt"
	"reflect"
	"testing"

	"treecast/internal/lab/adversary"
	"treecast/internal/lab/adversary/control"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

func TestSparingFirstHopsLearnMoreThanThoseThatDropEverything(t *testing.T) {
	t.Parallel()
	measureNats := func(methods int, leadingShare float64) float64 {
		_, report, _ := simulate(t, "spared-suspects", 1, func(edited *scenario.Scenario) {
			edited.Adversary.Count, edited.Adversary.Probability = methods, leadingShare
		})
		named, evidence := report.NamedShareDetails.ByEstimator["failed_windows"], report.NamedShareDetails.EvidenceByEstimator["failed_windows"]
		if t.Logf("methods %d, probability %g: %s, %+v", methods, leadingShare, named, evidence); named.Low <= checker.MaxNamedShare {
			t.Error("failed_windows is not significantly above 5%")
		}
		return evidence.Nats
	}
	const dropFirst, spareSuspects = 1, 512
	if baseline := measureNats(dropFirst, 1); min(measureNats(spareSuspects, 1), measureNats(spareSuspects, 0.5)) <= baseline {
		t.Error("expected more evidence from both forms of sparing")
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

// checkWindowsOnly returns an error if a retried single tip gets a tree outside a window
// in the smallest network with the promise and with natShare.
func checkWindowsOnly(t *testing.T, natShare float64) error {
	t.Helper()
	plan := scenariotest.ParsePlan(t, fmt.Sprintf(`
		peers = 128
		cipher_suite = "fast"
		no_directory = true
		large_network_rules = true
		large_network_size = 1000
		network = {round_trip_ms = 50, nat_share = %.2f}
		adversary = {share = 0.2, all_relays = true, behavior = "covert", count = 257}
		control = {failed_bursts = 5, disclose_trees = true}
		phase = [{duration_s = 2, burst_share = 0.8, payload_size = 8}]
		[parameters]
		fanout = [1, 1, 1, 1, 1, 1, 1, 1, 1, 3]
		merge_layer = 8
		merge_window = 10
		min_copy_count = 2
		thinning_layer = 4
		max_burst_size = 5
		round_ms = 500
		slot_ms = 200
		guard_ms = 110`, natShare))
	coalition, err := adversary.New(adversary.NewSimulatedConfig(plan))
	if err != nil {
		t.Fatal(err)
	}
	controller, err := control.New(plan)
	if err != nil {
		t.Fatal(err)
	}
	result, _, err := recordObservations(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: coalition.WrapCore}, controller)
	if err != nil || len(result.Report.StoredBroadcasts) < 50 {
		t.Fatalf("expected 50 accepted broadcasts; the error is %v", err)
	}
	for _, stored := range result.Report.StoredBroadcasts {
		burstCount, treeRounds := controller.CountBursts(stored.ID), controller.GetDisclosure().TreeRounds[stored.ID.String()]
		if burstCount <= plan.Control.FailedBurstCount || len(treeRounds) > 0 {
			return fmt.Errorf("tip %s had %d bursts and %d trees outside windows; expected over %d and none",
				stored.ID, burstCount, len(treeRounds), plan.Control.FailedBurstCount)
		}
	}
	return nil
}

func TestColludersCannotHideArrivalsFromASender(t *testing.T) {
	t.Parallel()
	if err := checkWindowsOnly(t, 0); err != nil {
		t.Error(err)
	}
}

func TestTipsKeepToWindowsIfAQuarterCannotRelay(t *testing.T) {
	t.Parallel()
	if err := checkWindowsOnly(t, 0.25); err != nil {
		t.Error(err)
	}
}
