package checker

import (
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
)

func TestExcusesForAcceptanceInAMinority(t *testing.T) {
	const directory = 999
	epoch, err := chain.SignEpoch(keys.NewOperatorPrivate([32]byte{1}), 0, nil, chain.Header{}, chain.IndexInherited, []chain.Directory{{Member: directory}})
	if err != nil {
		t.Fatal(err)
	}
	// Times are in seconds. The broadcast is submitted at 0, listed at 1, and reported as accepted at 30.
	for name, test := range map[string]struct {
		cutOffs                                []interval
		deliveredAt, replicatedAt, reportDelay time.Duration
		isDirectoryPaused, isViolation         bool
	}{
		"delayed proof from before the cut":    {cutOffs: []interval{{5, 40}}, deliveredAt: 2, replicatedAt: 28, isDirectoryPaused: true},
		"late proof without a fault":           {cutOffs: []interval{{5, 40}}, deliveredAt: 2, replicatedAt: 28, isViolation: true},
		"late sender":                          {cutOffs: []interval{{5, 40}}, deliveredAt: 2, replicatedAt: 20, isDirectoryPaused: true, isViolation: true},
		"submitted in the minority":            {cutOffs: []interval{{-1, 40}}, deliveredAt: 2, replicatedAt: 28, isDirectoryPaused: true, isViolation: true},
		"delivered during the cut":             {cutOffs: []interval{{5, 40}}, deliveredAt: 9, replicatedAt: 28, isDirectoryPaused: true, isViolation: true},
		"delivered only after the heal":        {cutOffs: []interval{{5, 40}}, deliveredAt: 41, replicatedAt: 28, isDirectoryPaused: true, isViolation: true},
		"learned between two cuts":             {cutOffs: []interval{{3, 22}, {23, 40}}, deliveredAt: 2, replicatedAt: 4},
		"decided in a cut, and reported later": {cutOffs: []interval{{-1, 25}}, deliveredAt: 2, replicatedAt: 18, reportDelay: 10, isViolation: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.RecordEpoch(0, epoch)
			f.accept(0)
			f.deliver(0, testPeerCount, test.deliveredAt*second, 0)
			f.broadcasts[0].acceptedAt, f.broadcasts[0].reportDelay = 30*second, test.reportDelay*second
			for _, cutOff := range test.cutOffs {
				f.setAbsent(1, AbsenceCutOff, cutOff.from*second, cutOff.until*second)
			}
			if test.reportDelay > 0 {
				f.setAbsent(1, AbsencePaused, (30-test.reportDelay)*second, 30*second)
			}
			if test.isDirectoryPaused {
				f.recorders[directory].BeginAbsence(3*second, AbsencePaused)
			}
			var report Report
			f.dateDecision(0, placement{listedAt: second, replicatedAt: test.replicatedAt * second, replicatedBy: &chain.Checkpoint{Header: chain.Header{Epoch: 1}}})
			if f.checkMinorityAcceptance(&report); len(report.Violations) > 0 != test.isViolation {
				t.Errorf("the violations are %v; expected any: %t", report.Violations, test.isViolation)
			}
		})
	}
}
