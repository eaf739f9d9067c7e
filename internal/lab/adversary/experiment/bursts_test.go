package experiment

import (
	"slices"
	"testing"

	"treecast/internal/lab/adversary"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

const (
	mergeParameters = `
		[parameters]
		fanout = [4, 1, 1, 1, 1]
		merge_layer = 4
		max_copy_count = 3
		min_copy_count = 2
		round_ms = 500
		slot_ms = 200
		`
	// Half of the broadcasts share a cell with their predecessor.
	channelPhase = "phase = [{duration_s = 10}, {duration_s = 10, rate = 3, payload_size = 8, channel_share = 0.7, channel_length = 2}]\n"
	rosterUpdate = `fault = [{kind = "stale_roster", at_s = 5, share = 0.01, duration_s = 0.1}]` + "\n"
)

// simulateDocument simulates 30 peers without loss, of which 3 collude.
func simulateDocument(t *testing.T, keys string) (*sim.Result, *Outcome) {
	t.Helper()
	plan := scenariotest.ParsePlan(t, `
		peers = 30
		cipher_suite = "fast"
		network = {round_trip_ms = 50}
		adversary.share = 0.1
		`+keys)
	coalition, err := adversary.New(adversary.NewSimulatedConfig(plan))
	if err != nil {
		t.Fatal(err)
	}
	result, outcome, err := Simulate(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: coalition.WrapCore})
	if err != nil {
		t.Fatal(err)
	}
	if len(outcome.Truths) < 10 || result.Report.GetVerdict() == checker.VerdictBroken {
		t.Fatalf("expected 10 accepted broadcasts and no violation:\n%s", result.Report.FormatSummary())
	}
	return result, outcome
}

func TestBurstsAreCountedAndForcedToFail(t *testing.T) {
	t.Parallel()
	const failures = "control = {failed_bursts = 2}\n"
	for name, test := range map[string]struct {
		keys       string
		burstCount int
	}{
		"merge":         {failures + channelPhase + mergeParameters, 3},
		"roster update": {failures + rosterUpdate + channelPhase + mergeParameters, 3},
		"quiet pace": {
			"phase = [{duration_s = 70}, {duration_s = 30, rate = 1, payload_size = 8, channel_share = 1, channel_length = 2}]" +
				mergeParameters + "quiet_skip_count = 2", 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, outcome := simulateDocument(t, test.keys)
			for _, truth := range outcome.Truths {
				if truth.BurstCount != test.burstCount {
					t.Errorf("broadcast %s took %d bursts; expected %d", truth.ID, truth.BurstCount, test.burstCount)
				}
			}
		})
	}
}

func TestPoolsOfTheLogFollowARosterUpdate(t *testing.T) {
	t.Parallel()
	_, outcome := simulateDocument(t, rosterUpdate+channelPhase+mergeParameters+"min_pool_size = 8")
	log := outcome.Log
	for _, round := range log.Rounds[len(log.Rounds)-20:] {
		pools := log.ListPools(round.Number)
		for _, cell := range round.Cells {
			if !slices.Contains(pools[cell.Layer-1], cell.Relay) {
				t.Fatalf("relay %d got a cell of layer %d in round %d, whose pool is %v", cell.Relay, cell.Layer, round.Number, pools[cell.Layer-1])
			}
		}
	}
}

func TestDecoysCountAgainstTheBoundOnCopies(t *testing.T) {
	t.Parallel()
	result, _ := simulateDocument(t, channelPhase+mergeParameters)
	if count := *result.Report.SenderCopiesMax; count != 4 {
		t.Errorf("sender_copies_max is %d; expected b = 4", count)
	}
}
