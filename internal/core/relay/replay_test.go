package relay_test

import (
	"fmt"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/testutil/knownbug"
)

// countForwardsAcrossStep hands a cell to the relay before and after a proven step back by 2 minutes.
func countForwardsAcrossStep(t *testing.T, beforeStep func(*fixture)) int {
	f := newFixture(t)
	cell, stepTime := f.buildCell(round, 1, nil), f.Schedule.GetRoundStart(round+120)
	f.handle(1, cell)
	f.runUntil(stepTime)
	beforeStep(f)
	f.clockError = f.Schedule.GetRoundStart(round).Sub(stepTime)
	f.runUntil(stepTime)
	f.handle(1, cell)
	if event := f.handle(2, f.buildCell(round, 1, nil)); event != counter.CellAccepted {
		t.Errorf("a new cell of the repeated round counts as %v", event)
	}
	f.runUntil(stepTime.Add(2 * time.Second))
	return len(f.getSent(leafLayer)) - 1
}

func TestRelayForwardsNoReplayAfterAMajorityStepsBack(t *testing.T) {
	if count := countForwardsAcrossStep(t, func(*fixture) {}); count != 1 {
		t.Errorf("the cell was forwarded %d times", count)
	}
}

func TestRestartedRelayForwardsNoReplayAfterAMajorityStepsBack(t *testing.T) {
	count := countForwardsAcrossStep(t, func(f *fixture) {
		stored := f.TakeMixedHeaders()
		f.restart()
		f.RestoreMixedHeaders(stored)
	})
	if count != 1 {
		t.Errorf("the cell was forwarded %d times", count)
	}
}

func TestRelayThatLostItsHistoryForwardsNoReplayAfterAMajorityStepsBack(t *testing.T) {
	var violation error
	if count := countForwardsAcrossStep(t, (*fixture).restart); count != 1 {
		violation = fmt.Errorf("the cell was forwarded %d times", count)
	}
	knownbug.ExpectFailure(t, "majority-step-allows-replays", violation)
}
