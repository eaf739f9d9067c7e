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
	windowParameters = `
		[parameters]
		fanout = [1, 1, 1, 1, 3]
		merge_layer = 4
		merge_window = 10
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
	const failures = "control = {failed_bursts = 2}\n"
	for name, test := range map[string]struct {
		keys       string
		burstCount int
	}{
		"windows":       {failures + channelPhase + windowParameters, 3},
		"roster update": {failures + rosterUpdate + channelPhase + windowParameters, 3},
		"quiet pace": {
			"phase = [{duration_s = 70}, {duration_s = 30, rate = 1, payload_size = 8, channel_share = 1, channel_length = 2}]" +
				windowParameters + "quiet_skip_count = 2", 1,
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
	_, outcome := simulateDocument(t, rosterUpdate+channelPhase+windowParameters+"min_pool_size = 8")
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

func TestCopiesAreCountedPerWindow(t *testing.T) {
	t.Parallel()
	result, outcome := simulateDocument(t, channelPhase+windowParameters)
	if simulated, observed := *result.Report.SenderCopiesMax, countMergedCopies(outcome.Log); simulated != 3 || observed != 3 {
		t.Errorf("sender_copies_max is %d, and colluders saw up to %d copies; expected b = 3", simulated, observed)
	}
}

// The corrupt directory claims that no tree arrives, which asks for the largest bursts.
func TestRetriedOneShotBroadcastGoesOnInWindows(t *testing.T) {
	t.Parallel()
	_, outcome := simulateDocument(t, `
		adversary.corrupt_directory = true
		large_network_rules = true
		control = {failed_bursts = 7}
		phase = [{duration_s = 10}, {duration_s = 1, burst_share = 0.5, payload_size = 8}]`+windowParameters+"max_burst_size = 6")
	sightingCount := 0
	for _, round := range outcome.Log.Rounds {
		for _, cell := range round.Cells {
			if int(cell.Layer) == outcome.Log.Roster.Parameters.Fanout.LayerCount() && cell.Output != 0 {
				sightingCount++
			}
		}
	}
	// A release has 0.3 colluding leaves. Eight bursts have 48 releases, and one burst and seven windows 13.
	if mean := sightingCount / len(outcome.Truths); mean > 8 {
		t.Errorf("colluding leaves saw each broadcast %d times; expected about 4", mean)
	}
}
