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
			budget.Spend(now, 1000)
		}
	}
	if sentSize < 990_000 || sentSize > 1_030_000 {
		t.Errorf("8 Mbit/s allowed %d bytes in a second", sentSize)
	}
}

func TestOverdraftIsBounded(t *testing.T) {
	budget := uplink.NewBudget(1)
	budget.Spend(start, 10<<20)
	if budget.HasSpare(start) || !budget.HasSpare(start.Add(100*time.Millisecond)) {
		t.Error("expected no spare rate right after a large write, and some within 100 ms")
	}
}

func TestReservationLastsUntilItsLatestEnd(t *testing.T) {
	budget := uplink.NewBudget(1)
	budget.Reserve(start + 20)
	budget.Reserve(start + 10)
	if budget.IsNeededForCells(start) {
		t.Error("expected a reservation to leave the spare rate to gossip")
	}
	budget.Spend(start, 1<<20)
	if !budget.IsNeededForCells(start+19) || budget.IsNeededForCells(start+20) {
		t.Error("expected the reservation to end at the later of the two times")
	}
}
