package checker

import (
	"testing"
	"time"
)

func TestExcusesForAcceptanceInAMinority(t *testing.T) {
	// Times are in seconds. The broadcast is submitted at 0, listed at 1, and reported as accepted at 30.
	for name, test := range map[string]struct {
		cutOffs                                        []interval
		deliveredAt, replicatedAt, headAt, reportDelay time.Duration
		isViolation                                    bool
	}{
		"delayed proof from before the cut":    {cutOffs: []interval{{5, 40}}, deliveredAt: 2, replicatedAt: 28, headAt: 28},
		"no head within the cut":               {cutOffs: []interval{{5, 40}}, deliveredAt: 2, replicatedAt: 28, isViolation: true},
		"head after the acceptance":            {cutOffs: []interval{{5, 40}}, deliveredAt: 2, replicatedAt: 28, headAt: 31, isViolation: true},
		"late sender":                          {cutOffs: []interval{{5, 40}}, deliveredAt: 2, replicatedAt: 24, headAt: 24, isViolation: true},
		"submitted in the minority":            {cutOffs: []interval{{-1, 40}}, deliveredAt: 2, replicatedAt: 28, headAt: 28, isViolation: true},
		"delivered during the cut":             {cutOffs: []interval{{5, 40}}, deliveredAt: 6, replicatedAt: 28, headAt: 28, isViolation: true},
		"delivered only after the heal":        {cutOffs: []interval{{5, 40}}, deliveredAt: 41, replicatedAt: 28, headAt: 28, isViolation: true},
		"learned in a second cut":              {cutOffs: []interval{{3, 22}, {23, 40}}, deliveredAt: 4, replicatedAt: 5, headAt: 28},
		"decided in a cut, and reported later": {cutOffs: []interval{{-1, 25}}, deliveredAt: 2, replicatedAt: 18, headAt: 18, reportDelay: 10, isViolation: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.accept(0)
			f.deliver(0, testPeerCount, test.deliveredAt*second, 0)
			f.broadcasts[0].acceptedAt, f.broadcasts[0].reportDelay = 30*second, test.reportDelay*second
			for _, cutOff := range test.cutOffs {
				f.setAbsent(1, AbsenceCutOff, cutOff.from*second, cutOff.until*second)
			}
			if test.reportDelay > 0 {
				f.setAbsent(1, AbsencePaused, (30-test.reportDelay)*second, 30*second)
			}
			if test.headAt > 0 {
				f.getSender(0).RecordHeadInCut(test.headAt * second)
			}
			var report Report
			f.dateDecision(0, placement{listedAt: second, replicatedAt: test.replicatedAt * second})
			if f.checkMinorityAcceptance(&report); len(report.Violations) > 0 != test.isViolation {
				t.Errorf("the violations are %v; expected any: %t", report.Violations, test.isViolation)
			}
		})
	}
}

// 400 of 1,000 relays are cut off at 5 s, and deliver the broadcast at 6 s. So do all but earlyCount of the others.
func TestMinorityMayCompleteAProofWithConfirmationsFromBeforeTheCut(t *testing.T) {
	const minorityCount = 400
	for earlyCount, isViolation := range map[int]bool{99: true, 100: false} {
		f := newFixture(t)
		f.accept(0)
		f.deliver(0, minorityCount, 6*second, 0)
		f.deliver(minorityCount, minorityCount+earlyCount, 2*second, 0)
		f.deliver(minorityCount+earlyCount, testPeerCount, 6*second, 0)
		f.broadcasts[0].acceptedAt = 30 * second
		f.setAbsent(minorityCount, AbsenceCutOff, 5*second, 40*second)
		f.getSender(0).RecordHeadInCut(28 * second)
		var report Report
		if f.checkMinorityAcceptance(&report); len(report.Violations) > 0 != isViolation {
			t.Errorf("with %d early relays, the violations are %v; expected any: %t", earlyCount, report.Violations, isViolation)
		}
	}
}
