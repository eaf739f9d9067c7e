package uplink_test

import (
	"testing"
	"time"

	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
)

const start = clock.Local(time.Hour)

func TestBudgetAllowsTheConfiguredRateAndASmallBurst(t *testing.T) {
	budget, sentSize := uplink.NewBudget(8), 0
	for now := start; now < start.Add(time.Second); now = now.Add(10 * time.Millisecond) {
		for ; budget.HasSpare(now); sentSize += 1000 {
			budget.Spend(now, uplink.ClassNewTips, 1000)
		}
	}
	if sentSize < 990_000 || sentSize > 1_030_000 {
		t.Errorf("8 Mbit/s allowed %d bytes in a second", sentSize)
	}
}

func TestTipsWaitUntilTheUplinkHasCarriedTheCells(t *testing.T) {
	budget := uplink.NewBudget(1)
	budget.Spend(start, uplink.ClassControl, 50_000)
	if budget.HasSpare(start.Add(350*time.Millisecond)) || !budget.HasSpare(start.Add(400*time.Millisecond)) {
		t.Error("expected 50 kB to occupy 1 Mbit/s for about 400 ms")
	}
	if budget.Spend(start, uplink.ClassControl, 10<<20); !budget.HasSpare(start.Add(500 * time.Millisecond)) {
		t.Error("expected a debt of at most 500 ms")
	}
}

func TestCellsBeyondTheRateLeaveAQuarterToTips(t *testing.T) {
	budget, sentSize := uplink.NewBudget(1), 0
	for now := start; now < start.Add(11*time.Second); now = now.Add(100 * time.Millisecond) {
		for budget.Spend(now, uplink.ClassControl, 50_000); budget.HasSpare(now); sentSize += 1000 {
			budget.Spend(now, uplink.ClassNewTips, 1000)
		}
	}
	if sentSize < 300_000 || sentSize > 320_000 {
		t.Errorf("%d bytes of tips have left in the 10 s after the timeout; expected a quarter of 1 Mbit/s", sentSize)
	}
}

func TestCellsPauseOnlyIfTheyExceedTheRate(t *testing.T) {
	for cellSize, isPauseExpected := range map[int]bool{11_000: false, 20_000: true} {
		budget, hasPaused := uplink.NewBudget(1), false
		for now := start; now < start.Add(10*time.Second); now = now.Add(100 * time.Millisecond) {
			if !budget.AdmitCell(now) {
				hasPaused = true
				continue
			}
			budget.Spend(now, uplink.ClassControl, cellSize)
		}
		if hasPaused != isPauseExpected {
			t.Errorf("with %d bytes in each 100 ms at 1 Mbit/s, the pause is %t; expected %t", cellSize, hasPaused, isPauseExpected)
		}
	}
}

func TestBusyDurationOmitsLowerClasses(t *testing.T) {
	budget := uplink.NewBudget(8)
	for class, size := range map[uplink.Class]int{uplink.ClassControl: 1000, uplink.ClassNewTips: 2000, uplink.ClassHistory: 4000} {
		budget.Spend(start, class, size)
	}
	if duration := budget.GetBusyDuration(uplink.ClassNewTips); duration != 3*time.Millisecond {
		t.Errorf("the busy duration without history is %v; expected 3ms", duration)
	}
}

func TestTipsLeaveAShortQueueToExpectedCells(t *testing.T) {
	for lead, maxDelay := range map[time.Duration]time.Duration{0: 8 * time.Millisecond, 10 * time.Millisecond: 18 * time.Millisecond, time.Hour: 32 * time.Millisecond} {
		budget := uplink.NewBudget(8)
		for budget.ExpectCells(start.Add(lead)); budget.HasSpare(start); {
			budget.Spend(start, uplink.ClassNewTips, 1000)
		}
		if delay := budget.GetQueueDelay(start); delay > maxDelay || delay < maxDelay-3*time.Millisecond {
			t.Errorf("with cells in %v, the queue takes %v; expected just under %v", lead, delay, maxDelay)
		}
	}
}

func TestOnlyWhatEndsBeforeABatchMayPrecedeIt(t *testing.T) {
	budget, from, until := uplink.NewBudget(8), start.Add(10*time.Millisecond), start.Add(50*time.Millisecond)
	budget.Reserve(from, until)
	for _, test := range []struct {
		now      clock.Local
		size     int
		expected clock.Local
	}{{start, 10_000, start}, {start, 15_000, until}, {from, 5000, until}, {from + 1, 1000, from + 1}, {until + 1, 50_000, until + 1}} {
		if actual := budget.GetUnreservedTime(test.now, test.size); actual != test.expected {
			t.Errorf("%d bytes at %v may leave at %v; expected %v", test.size, test.now.Sub(start), actual.Sub(start), test.expected.Sub(start))
		}
	}
}
