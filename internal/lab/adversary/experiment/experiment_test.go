package experiment

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"treecast/internal/lab/adversary"
	"treecast/internal/lab/adversary/estimator"
	"treecast/internal/lab/adversary/observation"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
	"treecast/internal/lab/sim"
)

// simulate runs a scenario of scenarios/controls after edit, which may be nil.
func simulate(t *testing.T, name string, workerCount int, edit func(*scenario.Scenario)) (*scenario.Plan, *checker.Report, *Outcome) {
	t.Helper()
	loaded, err := scenario.Load(filepath.Join("../../../../scenarios/controls", name+".toml"), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	if edit != nil {
		edit(loaded)
	}
	plan, err := loaded.Expand()
	if err != nil {
		t.Fatal(err)
	}
	coalition, err := adversary.New(adversary.NewSimulatedConfig(plan))
	if err != nil {
		t.Fatal(err)
	}
	result, outcome, err := Simulate(t.Context(), plan, sim.Options{WorkerCount: workerCount, WrapCore: coalition.WrapCore})
	if err != nil {
		t.Fatal(err)
	}
	return plan, result.Report, outcome
}

// TestPositiveControls requires each estimator to be significantly above the limit
// of P4 against its weakened network, and better than the simpler one it extends.
func TestPositiveControls(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ scenario, estimator, simpler string }{
		{"self-release", "first_spy", "combined"},
		{"short-tree", "adversarial_path", "first_spy"},
		{"wide-tree", "shared_layer", "adversarial_path"},
		{"no-mixing", "crossing", "shared_layer"},
		{"many-retries", "retry_intersection", "crossing"},
		{"long-channels", "channel_intersection", "retry_intersection"},
		{"no-cover", "combined", "shared_layer"},
		{"single-path", "drop_pattern", "channel_intersection"},
		{"heavy-churn", "uptime", "first_spy"},
		{"short-deadline", "retry_deadline", "first_spy"},
		{"stop-on-arrival", "stop_time", "first_spy"},
		{"continue-on-arrival", "continuation_time", "first_spy"},
		{"leave-on-accept", "crash_time", "combined"},
		{"late-messages", "missed_attempt", "combined"},
		{"small-groups", "channel_intersection", "drop_pattern"},
		{"split-views", "split_view", "missed_attempt"},
		{"late-acceptance-warm", "late_acceptance", "combined"},
		{"counted-copies", "root_copies", "missed_attempt"},
		{"never-pull", "never_pull", "first_spy"},
		{"frequent-sender", "frequent_sender", "combined"},
		{"stopping-desks", "silent_end", "root_copies"},
		{"stopped-acceptance", "mark_ends", "root_copies"},
		{"long-bursts", "arrival_pattern", "combined"},
		{"parallel-trees", "tree_rate", "root_copies"},
		{"linked-tips", "linked_tips", "arrival_pattern"},
		{"returned-desk", "returned_desk", "combined"},
	} {
		t.Run(test.scenario, func(t *testing.T) {
			t.Parallel()
			_, report, _ := simulate(t, test.scenario, 1, nil)
			shares := report.NamedShareDetails.ByEstimator
			named, simpler := shares[test.estimator], shares[test.simpler]
			t.Logf("%s %s, %s %s", test.estimator, named, test.simpler, simpler)
			// This larger sample must show the share that late-acceptance.toml needs for significance.
			if test.scenario == "late-acceptance-warm" && named.Share < 0.105 {
				t.Errorf("%s named under 10.5%%", test.estimator)
			}
			if named.Low <= checker.MaxNamedShare || named.Share <= simpler.Share {
				t.Errorf("%s is not significantly above 5%%, or not above %s", test.estimator, test.simpler)
			}
		})
	}
}

func TestOneDirectoryCannotSplitTheViews(t *testing.T) {
	t.Parallel()
	_, report, _ := simulate(t, "split-views", 1, func(edited *scenario.Scenario) { edited.Adversary.HasStolenDirectoryKey = false })
	if shares := report.NamedShareDetails.ByEstimator; shares["split_view"].Share > shares["missed_attempt"].Share {
		t.Errorf("split_view named %s; expected at most the %s of missed_attempt", shares["split_view"], shares["missed_attempt"])
	}
}

// One run of this control has about 75 channels, which are too few for significance.
func TestShortLateAcceptanceControlOverPooledSeeds(t *testing.T) {
	t.Parallel()
	checkPooledControl(t, "late-acceptance", 12, 8, "late_acceptance", "combined")
}

// One run of this control names 9 to 15% of about 220 tips, which chance can bring below significance.
func TestSignedHourControlOverPooledSeeds(t *testing.T) {
	t.Parallel()
	checkPooledControl(t, "signed-hour", 3, 1, "signed_hour", "crash_time")
}

// One run of this control has about 25 tips.
func TestStoppedRetriesControlOverPooledSeeds(t *testing.T) {
	t.Parallel()
	checkPooledControl(t, "stopped-retries", 8, 1, "stopped_retries", "combined")
}

// checkPooledControl is TestPositiveControls for the sum of seedCount runs, whose channels have channelLength.
func checkPooledControl(t *testing.T, control string, seedCount int, channelLength float64, estimator, simplerEstimator string) {
	shares := make([]map[string]checker.NamedShare, seedCount)
	t.Run("seeds", func(t *testing.T) {
		for index := range shares {
			t.Run(strconv.Itoa(index+1), func(t *testing.T) {
				t.Parallel()
				_, report, _ := simulate(t, control, 1, func(edited *scenario.Scenario) { edited.Seed = uint64(index + 1) })
				shares[index] = report.NamedShareDetails.ByEstimator
			})
		}
	})
	poolShares := func(name string) checker.NamedShare {
		namedCount, sampleCount := 0, 0
		for _, run := range shares {
			namedCount, sampleCount = namedCount+run[name].NamedCount, sampleCount+run[name].SampleCount
		}
		return checker.NewNamedShare(name, namedCount, sampleCount, float64(sampleCount)/channelLength)
	}
	named, simpler := poolShares(estimator), poolShares(simplerEstimator)
	if t.Logf("%s, %s", named, simpler); named.Low <= checker.MaxNamedShare || named.Share <= simpler.Share {
		t.Errorf("%s is not significantly above 5%%, or not above %s", estimator, simplerEstimator)
	}
}

func TestForcedFailuresAddBursts(t *testing.T) {
	t.Parallel()
	_, report, outcome := simulate(t, "short-tree", 2, func(edited *scenario.Scenario) {
		edited.Control.FailedBurstCount, edited.Parameters.RetryDelayMs = 2, 1000
	})
	for _, truth := range outcome.Truths {
		if truth.BurstCount != 3 {
			t.Errorf("broadcast %s took %d bursts; expected 3", truth.ID, truth.BurstCount)
		}
	}
	if retried := report.NamedShareDetails.Retried; retried == nil || retried.SampleCount != report.Submitted {
		t.Errorf("the retried share is %v; expected %d samples", retried, report.Submitted)
	}
}

func TestInstrumentationDoesNotChangeTheRun(t *testing.T) {
	t.Parallel()
	plan, instrumented, _ := simulate(t, "short-tree", 2, nil)
	plain, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 2})
	if err != nil {
		t.Fatal(err)
	}
	if *plain.Report.IngressRatio != *instrumented.IngressRatio || !reflect.DeepEqual(plain.Report.StoredBroadcasts, instrumented.StoredBroadcasts) {
		t.Errorf("ingress_ratio is %v without and %v with instrumentation, or the broadcasts differ", *plain.Report.IngressRatio, *instrumented.IngressRatio)
	}
}

func TestBehaviorsCauseRetries(t *testing.T) {
	t.Parallel()
	for _, behavior := range []string{"relay", "selective", "raise", "mark", "reveal", "flood"} {
		t.Run(behavior, func(t *testing.T) {
			t.Parallel()
			_, report, _ := simulate(t, "short-tree", 1, func(edited *scenario.Scenario) {
				// Small batches let the few colluders of this network fill them.
				edited.Adversary.Behavior, edited.Parameters.Fanout, edited.Parameters.BatchSize = behavior, []int{1, 1, 1}, 4
				edited.Parameters.MaxBurstSize, edited.DrainLimit, edited.AllowsPending = 1, 12, true
			})
			if retried := report.NamedShareDetails.Retried; (retried == nil) != (behavior == "relay") {
				t.Errorf("the retried share is %v; expected samples unless colluders relay", retried)
			}
		})
	}
}

func TestExportIsDeterministicAndComplete(t *testing.T) {
	t.Parallel()
	var exports [][]byte
	for _, workerCount := range []int{1, 4} {
		_, report, outcome := simulate(t, "no-mixing", workerCount, func(edited *scenario.Scenario) { edited.Adversary.Behavior = "selective" })
		directory := t.TempDir()
		if err := outcome.Export(directory); err != nil {
			t.Fatal(err)
		}
		truths, err := os.ReadFile(filepath.Join(directory, TruthFileName))
		if err != nil || bytes.Count(truths, []byte("\n")) != report.Accepted {
			t.Fatalf("the truth file does not have %d lines: %v", report.Accepted, err)
		}
		observations, err := os.ReadFile(filepath.Join(directory, ObservationFileName))
		if err != nil {
			t.Fatal(err)
		}
		exports = append(exports, observations)

		reread := &observation.Log{Roster: outcome.Log.Roster, Colluders: outcome.Log.Colluders}
		for encoded := range bytes.Lines(observations) {
			var line struct {
				Round   *observation.Round
				Message *observation.Message
			}
			switch err := json.Unmarshal(encoded, &line); {
			case err != nil:
				t.Fatal(err)
			case line.Round != nil:
				reread.Rounds = append(reread.Rounds, line.Round)
			case line.Message != nil:
				reread.Messages = append(reread.Messages, line.Message)
			}
		}
		if !reflect.DeepEqual(estimator.Estimate(reread, nil), estimator.Estimate(outcome.Log, nil)) {
			t.Error("the export gives other guesses than the run")
		}
	}
	if !bytes.Equal(exports[0], exports[1]) {
		t.Error("the observations depend on the worker count")
	}
}

func TestUnknownWeakness(t *testing.T) {
	plan := &scenario.Plan{Scenario: &scenario.Scenario{Control: scenario.Control{Weakness: "none"}}}
	if _, _, err := Simulate(t.Context(), plan, sim.Options{}); err == nil || !strings.Contains(err.Error(), "no_cover") {
		t.Errorf("Simulate returned %v; expected an error that lists the weaknesses", err)
	}
}
