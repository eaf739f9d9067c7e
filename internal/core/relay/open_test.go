package relay_test

import (
	"fmt"
	"testing"
	"time"

	"treecast/internal/testutil/knownbug"
)

func TestRelayForwardsNoReplayAfterAMajorityStepsBack(t *testing.T) {
	f := newFixture(t)
	cell, stepTime := f.buildCell(round, 1, nil), f.Schedule.GetRoundStart(round+120)
	f.handle(1, cell)
	f.runUntil(stepTime)
	f.restart()
	f.clockError = f.Schedule.GetRoundStart(round).Sub(stepTime)
	f.runUntil(stepTime)
	f.handle(1, cell)
	f.runUntil(stepTime.Add(2 * time.Second))
	var violation error
	if count := len(f.getSent(leafLayer)); count != 1 {
		violation = fmt.Errorf("the cell was forwarded %d times", count)
	}
	knownbug.ExpectFailure(t, "majority-step-allows-replays", violation)
}
