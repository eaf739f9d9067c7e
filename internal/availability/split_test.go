package availability_test

import (
	"math"
	"testing"
)

func TestBitmapThatArrivesAroundTheStartOfARoundIsASplit(t *testing.T) {
	network := newLargeNetwork(t)
	// The round starts at second 14, and the bitmap of second 10 is in effect from 13 on.
	for arrival, expected := range map[float64]float64{10.5: 0, 12.5: 0, 13: 0.5, 13.9: 1, 15.4: 1} {
		tracker := newTracker(network)
		tracker.Add(at(8), signSecond(network, 8))
		tracker.Add(at(arrival), signSecond(network, 10))
		tracker.Add(at(16), signSecond(network, 16))
		splits, isComplete := tracker.ListSplits(at(14))
		probability := 0.0
		for _, split := range splits {
			if probability += split.Probability; split.Common.Serial() != 8 || split.Bitmap.Serial() != 10 {
				t.Errorf("arrival at %v: the split is between the bitmaps %d and %d", arrival, split.Common.Serial(), split.Bitmap.Serial())
			}
		}
		if math.Abs(probability-expected) > 1e-6 || !isComplete {
			t.Errorf("arrival at %v: a split has probability %v; expected %v", arrival, probability, expected)
		}
	}
}

func TestBurstOfOldBitmapsIsBoundedAndHidesNoSplit(t *testing.T) {
	network := newLargeNetwork(t)
	tracker := newTracker(network)
	tracker.Add(at(8), signSecond(network, 8))
	for second := 9; second < 100; second++ {
		tracker.Add(at(100), signSecond(network, second))
	}
	if splits, isComplete := tracker.ListSplits(at(100)); isComplete || len(splits) != 15 || !tracker.IsOftenLate() {
		t.Errorf("%d splits are listed, complete: %t; expected 15, incomplete, and a warning", len(splits), isComplete)
	}
	for second := 106; second < 140; second += 2 {
		tracker.Add(at(second), signSecond(network, second))
	}
	if splits, isComplete := tracker.ListSplits(at(137)); !isComplete || len(splits) > 0 || tracker.IsOftenLate() || tracker.GetActive(at(137)).Serial() != 134 {
		t.Error("expected the tracker to recover once bitmaps arrive in time")
	}
}
