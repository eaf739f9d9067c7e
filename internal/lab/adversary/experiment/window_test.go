package experiment

import (
	"testing"

	"treecast/internal/lab/scenario"
)

// TestWindowControls requires each estimator for the merging tree to gain significant evidence
// against its weakened network, and more than the simpler one that it extends.
func TestWindowControls(t *testing.T) {
	for _, test := range []struct{ scenario, estimator, simpler string }{
		{"short-window", "failed_windows", "window_drops"},
		{"late-merge", "window_drops", "combined"},
		{"short-stem", "channel_intersection", "window_drops"},
		{"early-thinning", "cover_ends", "combined"},
		{"missed-ticks", "missed_tick", "late_copies"},
	} {
		t.Run(test.scenario, func(t *testing.T) {
			t.Parallel()
			_, report, _ := simulate(t, test.scenario, 1, nil)
			evidence := report.NamedShareDetails.EvidenceByEstimator
			found, simpler := evidence[test.estimator], evidence[test.simpler]
			t.Logf("%s %+v names %s; %s %+v", test.estimator, found,
				report.NamedShareDetails.ByEstimator[test.estimator], test.simpler, simpler)
			if found.Nats-2*found.StandardError <= max(simpler.Nats, 0) {
				t.Errorf("%s is not two standard errors above 0 and above %s", test.estimator, test.simpler)
			}
		})
	}
}

// TestCovertMethodsCauseRetries adds each method to first-hop drops, against a tree with few copies.
func TestCovertMethodsCauseRetries(t *testing.T) {
	countRetries := func(t *testing.T, methods int) (count int) {
		_, _, outcome := simulate(t, "short-window", 1, func(edited *scenario.Scenario) {
			edited.Adversary.Behavior, edited.Adversary.Count = "covert", methods
			edited.Phases[0].ChannelLength, edited.Phases[0].Rate = 4, 130
			edited.Parameters.Fanout[0], edited.Parameters.MinCopyCount, edited.Parameters.MaxCopyCount = 4, 2, 4
			edited.Parameters.ThinningLayer, edited.Parameters.MaxBroadcastRate = 3, 40
			edited.Parameters.BatchSize, edited.DrainLimit, edited.AllowsPending = 8, 30, true
		})
		for _, truth := range outcome.Truths {
			count += truth.BurstCount - 1
		}
		return count
	}
	const dropFirst = 1
	baseline := countRetries(t, dropFirst)
	for name, methods := range map[string]int{"leaves": 32, "flood": 128} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			count := countRetries(t, dropFirst+methods)
			t.Logf("%d retries, and %d with first-hop drops alone", count, baseline)
			if count < 2*baseline || count == 0 {
				t.Error("expected at least twice as many retries")
			}
		})
	}
}
