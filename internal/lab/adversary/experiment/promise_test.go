package experiment

import (
	"testing"

	"treecast/internal/format/roster"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

// The seed and the sample size were fixed before the first run.
func TestRetriedTipsKeepP4AtThePromisedSize(t *testing.T) {
	t.Parallel()
	const seed, minSampleCount = 84_000_001, 600
	plan, report, _ := simulate(t, "../anonymity/retried-tips", 4, func(edited *scenario.Scenario) { edited.Seed = seed })
	if plan.PeerCount < roster.MinAnonymousMemberCount || plan.Adversary.Share != checker.MaxAdversaryShare || len(report.Violations) > 0 {
		t.Fatalf("expected the size and the adversary of P4, and no violation:\n%s", report.FormatSummary())
	}
	for subject, named := range map[string]*checker.NamedShare{"all": &report.NamedShareDetails.All, "retried": report.NamedShareDetails.Retried} {
		if named == nil || named.SampleCount < minSampleCount || named.High > checker.MaxNamedShare {
			t.Errorf("of %s tips, expected at least %d, and an interval within 5%%:\n%s", subject, minSampleCount, report.FormatSummary())
		}
	}
}

// This is a short form of the scenario, with more returns. The seed and the sample size were fixed before the first run.
func TestTipsOfCrashingSendersKeepP4(t *testing.T) {
	t.Parallel()
	const seed, minSampleCount = 44_000_001, 500
	_, report, _ := simulate(t, "../anonymity/deferred-tips", 2, func(edited *scenario.Scenario) {
		edited.Seed, edited.Phases[0].Duration, edited.Phases[0].Rate = seed, 300, 2
	})
	shares := report.NamedShareDetails
	if len(report.Violations) > 0 || shares.UnseenCount > 0 {
		t.Fatalf("expected no violation, and that every tip has left its desk:\n%s", report.FormatSummary())
	}
	for subject, named := range map[string]*checker.NamedShare{"all": &shares.All, "retried": shares.Retried, "interrupted": shares.Interrupted} {
		if t.Logf("%s: %v", subject, named); named == nil || named.SampleCount < minSampleCount || named.High > checker.MaxNamedShare {
			t.Errorf("of %s tips, expected at least %d, and an interval within 5%%:\n%s", subject, minSampleCount, report.FormatSummary())
		}
	}
}
