package directory

import (
	"testing"
	"time"

	"treecast/internal/format/chain"
)

// The checkpoint that declares a message replicated is signed only after a stall that is longer than the history.
func TestStallDoesNotCountTowardsTheHistory(t *testing.T) {
	for _, earlierReleaseCount := range []int{0, 1} {
		f := newFixture(t, 4)
		sealAfter := func(elapsed time.Duration) chain.Position {
			f.template.BitmapSigners = revisedRulesBit
			reports := f.signReports(elapsed)
			f.template.BitmapSigners = 0
			for signer := range earlierReleaseCount {
				reports[signer] = f.signReport(signer, f.template)
			}
			return f.applySeal(reports...).Floor
		}
		f.applyData(encodeBodies(f.newChannel().Sign(f.getHour(), "tip")))
		sealAfter(time.Second)
		sealAfter(time.Second)
		sealAfter(2 * time.Hour)
		keptDuration := time.Duration(0)
		for keptDuration < 2*time.Hour && sealAfter(2*time.Second) == 0 {
			keptDuration += 2 * time.Second
		}
		// A directory of the earlier release computes the earlier floor, and the others must agree with it.
		if expected := time.Duration(1-earlierReleaseCount) * time.Hour; (keptDuration - expected).Abs() > maxReplicationDelay {
			t.Errorf("with %d directories of the earlier release, the message was kept for %v after the stall; expected %v", earlierReleaseCount, keptDuration, expected)
		}
	}
}

// Network time stands still while most relays are suspended, and steps forward some checkpoints after they have resumed.
func TestForwardStepOfNetworkTimeDoesNotCountTowardsTheHistory(t *testing.T) {
	for _, test := range []struct {
		rules    ruleSet
		stepBit  uint8
		expected time.Duration
	}{{knownRules, timeStepBit, time.Hour}, {knownRules, 0, 0}, {revisedRulesBit, timeStepBit, 0}} {
		f := newFixture(t, 4)
		f.template.addRules(test.rules)
		f.sealAfter(time.Second, f.newChannel().Sign(f.getHour(), "tip"))
		for range 4 {
			f.sealAfter(time.Second)
		}
		f.template.FaultyMonitors |= test.stepBit
		f.sealAfter(2 * time.Hour)
		keptDuration := time.Duration(0)
		for keptDuration < 2*time.Hour && f.sealAfter(2*time.Second).Floor == 0 {
			keptDuration += 2 * time.Second
		}
		if (keptDuration - test.expected).Abs() > 2*maxReplicationDelay {
			t.Errorf("the message was kept for %v after the step; expected %+v", keptDuration, test)
		}
	}
}
