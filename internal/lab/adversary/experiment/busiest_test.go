package experiment

import (
	"fmt"
	"testing"

	"treecast/internal/lab/checker"
	"treecast/internal/testutil/knownbug"
)

func TestColludersDoNotLearnTheBusiestSender(t *testing.T) {
	t.Parallel()
	_, report, _ := simulate(t, "busiest-sender", 1, nil)
	var violation error
	if named := report.NamedShareDetails.ByEstimator["busiest_sender"]; named.Low > checker.MaxNamedShare {
		violation = fmt.Errorf("busiest_sender named %s", named)
	}
	knownbug.ExpectFailure(t, "busy-desk-is-named", violation)
}

func TestLateAcceptanceControlHasEnoughReadySenders(t *testing.T) {
	t.Parallel()
	_, report, _ := simulate(t, "late-acceptance", 1, nil)
	var violation error
	if 4*report.Busy > report.Submitted {
		violation = fmt.Errorf("%d of %d submissions were busy, and late_acceptance named %s",
			report.Busy, report.Submitted, report.NamedShareDetails.ByEstimator["late_acceptance"])
	}
	knownbug.ExpectFailure(t, "short-warm-up-control-is-busy", violation)
}
