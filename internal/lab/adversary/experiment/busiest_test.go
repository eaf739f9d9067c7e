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

func TestControlsHaveReadySendersAfterAShortWarmUp(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"late-acceptance", "signed-hour"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, report, _ := simulate(t, name, 1, nil)
			if 4*report.Busy > report.Submitted {
				t.Errorf("%d of %d submissions were busy; expected at most a quarter", report.Busy, report.Submitted)
			}
		})
	}
}
