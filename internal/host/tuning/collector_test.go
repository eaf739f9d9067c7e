package tuning

import "testing"

func TestGCPercentHoldsTheHeapAtItsGoalWhereItCanFit(t *testing.T) {
	for liveMiB, expected := range map[uint64]int{0: 100, 1: 250, 8: 170, 11: 100, 12: 80, 14: 50, 21: 40, 22: 100, 80: 100} {
		if actual := computeGCPercent(liveMiB << 20); actual != expected {
			t.Errorf("a live heap of %d MiB gives GOGC=%d; expected %d", liveMiB, actual, expected)
		}
	}
}
