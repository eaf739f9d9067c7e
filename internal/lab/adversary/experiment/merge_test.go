package experiment

import (
	"reflect"
	"slices"
	"testing"

	"treecast/internal/lab/adversary/observation"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

// checkEvidence requires estimator to gain significant evidence, and more than simplerEstimator.
func checkEvidence(t *testing.T, report *checker.Report, estimator, simplerEstimator string) {
	t.Helper()
	evidence := report.NamedShareDetails.EvidenceByEstimator
	found, simpler := evidence[estimator], evidence[simplerEstimator]
	t.Logf("%s %+v names %s; %s %+v", estimator, found, report.NamedShareDetails.ByEstimator[estimator], simplerEstimator, simpler)
	if found.Nats-2*found.StandardError <= max(simpler.Nats, 0) {
		t.Errorf("%s is not two standard errors above 0 and above %s", estimator, simplerEstimator)
	}
}

// TestMergeControls has a weakened network for each term of the joint likelihood, and for each way to date a failure.
func TestMergeControls(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		scenario, estimator, simpler string
		edit                         func(*scenario.Scenario)
	}{
		"traces":          {"short-stem", "channel_intersection", "drop_pattern", nil},
		"copy counts":     {"counted-merge", "channel_intersection", "drop_pattern", nil},
		"failures":        {"two-root-cells", "joint_timer", "channel_intersection", nil},
		"late root cells": {"poor-links", "joint_timer", "channel_intersection", nil},
		"spared suspects": {"spared-suspects", "joint_timer", "channel_intersection", nil},
		"missed ticks":    {"missed-ticks", "missed_tick", "late_copies", nil},
		"cover ends": {"early-thinning", "drop_pattern", "uptime", func(edited *scenario.Scenario) {
			edited.Phases[0].Duration *= 4
		}},
		"pairs after the merge": {"counted-merge", "channel_intersection", "drop_pattern", func(edited *scenario.Scenario) {
			edited.Parameters.MergeLayer--
		}},
		"split views": {"split-views", "split_view", "missed_attempt", func(edited *scenario.Scenario) {
			edited.Parameters.Fanout, edited.Parameters.MergeLayer = []int{4, 1, 1, 1, 1, 1, 1, 1}, 8
			edited.Parameters.MinCopyCount, edited.Parameters.MaxCopyCount = 2, 4
			edited.Phases[0].Rate, edited.Adversary.Probability = 3*edited.Phases[0].Rate, 0
		}},
		"slot extensions": {"split-views", "slot_extension", "uptime", func(edited *scenario.Scenario) {
			edited.Parameters.Fanout, edited.Parameters.MergeLayer = []int{4, 1, 1, 1, 1, 1}, 6
			edited.Parameters.MinCopyCount, edited.Parameters.MaxCopyCount = 2, 4
			// The decision on a retry is 150 ms before a round, and the extension adds 340 ms to it.
			edited.Parameters.SlotMs, edited.Parameters.RetryDelayMs, edited.Adversary.Delay, edited.Control.FailedBurstCount = 300, 2050, 20, 2
			edited.Phases[0].Rate, edited.Adversary.Probability = 3*edited.Phases[0].Rate, 0
		}},
		"marked twins": {"counted-merge", "twin_mark", "uptime", func(edited *scenario.Scenario) {
			edited.Adversary.Behavior, edited.Adversary.Count, edited.Adversary.Share = "covert", 1+4, 0.3
			edited.Parameters.Fanout[0], edited.Parameters.MinCopyCount, edited.Parameters.MaxCopyCount = 2, 2, 2
			edited.PeerCount, edited.Phases[0].Rate, edited.Phases[0].ChannelLength = 160, 700, 6 // With fewer entry relays, colluders miss most releases.
		}},
		"outbound relays": {"counted-merge", "channel_intersection", "drop_pattern", func(edited *scenario.Scenario) {
			edited.Network.NATShare, edited.Adversary.AreAllRelays, edited.Adversary.OutboundShare = 0.4, true, 0.5
		}},
		"chained failures": {"two-root-cells", "chained_failures", "root_copies", func(edited *scenario.Scenario) {
			edited.Phases[0].ChannelSpacing, edited.Phases[0].IsNextAfterAccept = 0, true
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, report, _ := simulate(t, test.scenario, 1, test.edit)
			checkEvidence(t, report, test.estimator, test.simpler)
		})
	}
}

func TestLinkedTipsAddUpTheirTraces(t *testing.T) {
	t.Parallel()
	_, report, _ := simulate(t, "short-stem", 1, func(edited *scenario.Scenario) {
		edited.Phases[0].IsSingleTipSeries, edited.Phases[0].PayloadSize = true, scenario.Range{Min: 8, Max: 500}
	})
	if shares := report.NamedShareDetails.ByEstimator; shares["linked_tips"].Low <= shares["combined"].High {
		t.Errorf("linked_tips named %s; expected significantly more than the %s of combined", shares["linked_tips"], shares["combined"])
	}
}

func TestTracesFollowExtendedSlots(t *testing.T) {
	t.Parallel()
	_, report, outcome := simulate(t, "short-stem", 1, func(edited *scenario.Scenario) {
		edited.HasNoDirectory, edited.Network.Jitter, edited.WarmUp = false, 180, 20
	})
	if last := outcome.Log.Rounds[len(outcome.Log.Rounds)/2]; last.SlotExtensionMs < 100 {
		t.Errorf("slots are extended by %d ms; expected at least 100", last.SlotExtensionMs)
	}
	checkEvidence(t, report, "channel_intersection", "drop_pattern")
}

func TestFailuresAreDatedAtTheQuietPace(t *testing.T) {
	t.Parallel()
	_, report, outcome := simulate(t, "two-root-cells", 1, func(edited *scenario.Scenario) {
		edited.HasNoDirectory, edited.Adversary.HasCorruptDirectory, edited.Parameters.QuietSkipCount = false, true, 2
		edited.Phases[0].Duration, edited.Phases[0].Rate, edited.Phases[0].ChannelSpacing = 200, 1.5, 14
		edited.Phases = slices.Insert(edited.Phases, 0, scenario.Phase{Duration: 70})
	})
	hasTrees := func(round *observation.Round) bool { return len(round.Cells) > 0 }
	if rounds := outcome.Log.Rounds; 2*len(slices.DeleteFunc(slices.Clone(rounds), hasTrees)) < len(rounds) {
		t.Error("most rounds have trees; expected the quiet pace")
	}
	checkEvidence(t, report, "joint_timer", "channel_intersection")
}

func TestAimedRetriesAreNamedWithoutSkips(t *testing.T) {
	t.Parallel()
	_, report, _ := simulate(t, "aimed-retries", 1, nil)
	if named := report.NamedShareDetails.Retried; named == nil || named.Estimator != "assumed_retry" || named.Low < 0.5 {
		t.Errorf("the retried share is %+v; expected that assumed_retry names significantly more than half", named)
	}
}

func TestStalledReturnsAreNamedAtAShortDeadline(t *testing.T) {
	t.Parallel()
	_, report, _ := simulate(t, "stalled-returns", 1, nil)
	named := report.NamedShareDetails.Retried
	if t.Log(named); named == nil || named.Estimator != "late_return" || named.Low < 3*checker.MaxNamedShare {
		t.Errorf("the retried share is %+v; expected that late_return names significantly more than 15%%", named)
	}
}

func TestTimesOfPushesAreEvidenceAtAShortDeadline(t *testing.T) {
	t.Parallel()
	_, report, _ := simulate(t, "short-push-deadline", 1, nil)
	checkEvidence(t, report, "push_time", "uptime")
}

func TestSparingDoesNotDependOnTheWorkerCount(t *testing.T) {
	t.Parallel()
	edit := func(edited *scenario.Scenario) { edited.Phases[0].ChannelLength = 2 }
	_, _, serial := simulate(t, "spared-suspects", 1, edit)
	_, _, parallel := simulate(t, "spared-suspects", 4, edit)
	if !reflect.DeepEqual(serial.Log.Rounds, parallel.Log.Rounds) {
		t.Error("the colluders dropped other cells with 4 workers than with 1")
	}
}

// TestCovertMethodsCauseRetries adds each method to first-hop drops.
func TestCovertMethodsCauseRetries(t *testing.T) {
	t.Parallel()
	countRetries := func(t *testing.T, methods int) (count int) {
		_, _, outcome := simulate(t, "two-root-cells", 1, func(edited *scenario.Scenario) {
			edited.Adversary.Behavior, edited.Adversary.Count = "covert", methods
			edited.PeerCount, edited.Phases[0].ChannelLength, edited.Phases[0].Rate, edited.Phases[0].ChannelSpacing = 128, 4, 65, 3
			edited.Parameters.Fanout = append(edited.Parameters.Fanout, 1, 1) // A flood overflows only layers before the leaves.
			edited.Parameters.RoundMs = 500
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
