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
