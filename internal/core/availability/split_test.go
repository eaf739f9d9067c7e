package availability_test

import (
	"math"
	"testing"

	"treecast/internal/format/clock"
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
	if splits, isComplete := tracker.ListSplits(at(100)); isComplete || len(splits) > 16 || !tracker.IsOftenLate() {
		t.Errorf("%d splits are listed, complete: %t; expected at most 16, incomplete, and a warning", len(splits), isComplete)
	}
	if serial := tracker.GetActive(at(105)).Serial(); serial != 99 {
		t.Errorf("bitmap %d is active; expected 99, which nodes with room for it use", serial)
	}
	for second := 106; second < 140; second += 2 {
		tracker.Add(at(second), signSecond(network, second))
	}
	if splits, isComplete := tracker.ListSplits(at(137)); !isComplete || len(splits) > 0 || tracker.IsOftenLate() || tracker.GetActive(at(137)).Serial() != 134 {
		t.Error("expected the tracker to recover once bitmaps arrive in time")
	}
}

// Colluders can record a day of genuine bitmaps, and be the first neighbors of a starting node.
func TestReplayedBitmapsNeitherDisplaceNorChargeAStartingNode(t *testing.T) {
	network := newLargeNetwork(t)
	tracker := newTracker(network)
	replay := func(now clock.Network, firstSecond int) {
		for second := firstSecond; second < firstSecond+20; second++ {
			tracker.Add(now, signSecond(network, second))
		}
	}
	tracker.SetReady(at(500), false)
	replay(at(500), 1)
	tracker.Add(at(500.1), signSecond(network, 497))
	tracker.SetReady(at(500.5), true)
	replay(at(500.5), 100)
	if splits, isComplete := tracker.ListSplits(at(501)); len(splits) > 0 || !isComplete || tracker.GetActive(at(501)).Serial() != 497 {
		t.Errorf("bitmap %d is active, with %d splits, complete: %t; expected 497, 0 and true", tracker.GetActive(at(501)).Serial(), len(splits), isComplete)
	}
}

func TestShortLivedBitmapIsASplitAgainstNone(t *testing.T) {
	const day = 24 * 60 * 60
	network := newLargeNetwork(t)
	// The bitmap expires one second after the start of the round.
	for _, arrival := range []float64{day + 9.9, day + 11.2} {
		tracker := newTracker(network)
		tracker.Add(at(8), signSecond(network, 8))
		tracker.Add(at(arrival), signSecond(network, 11))
		tracker.Add(at(day+13), signSecond(network, 14))
		if splits, _ := tracker.ListSplits(at(day + 10)); len(splits) == 0 || splits[0].Common != nil || splits[0].Bitmap.Serial() != 11 {
			t.Errorf("arrival at %v: the splits are %v; expected one between no bitmap and bitmap 11", arrival, splits)
		}
	}
}

func TestRoundsAroundAConflictCountAsSplit(t *testing.T) {
	network := newNetwork(t)
	witness := newSignedTracker(network, 0, 1)
	if _, err := new(link).transfer(at(16), newSignedTracker(network, 0, 2), witness); err != nil {
		t.Fatal(err)
	}
	for start, expected := range map[int]bool{15: false, 17: false, 18: true} {
		if _, isComplete := witness.ListSplits(at(start)); isComplete != expected {
			t.Errorf("the round of second %d is complete: %t; expected %t", start, isComplete, expected)
		}
	}
}

func TestBackwardClockStepLeavesNoLastingSplit(t *testing.T) {
	network := newLargeNetwork(t)
	tracker := newTracker(network)
	for second := range 20 {
		tracker.Add(at(3600), signSecond(network, second))
	}
	tracker.SetReady(at(100), true)
	if splits, isComplete := tracker.ListSplits(at(103)); len(splits) > 0 || !isComplete {
		t.Errorf("%d splits are listed, complete: %t; expected 0 and true", len(splits), isComplete)
	}
}

func TestBitmapReadAfterAPauseIsASplitOnlyForEarlierRounds(t *testing.T) {
	network := newLargeNetwork(t)
	tracker := newTracker(network)
	tracker.Add(at(8), signSecond(network, 8))
	tracker.SetReady(at(9), true)
	tracker.Add(at(16), signSecond(network, 10))
	tracker.SetReady(at(16), true)
	tracker.Add(at(16.1), signSecond(network, 12))
	for start, expectedCount := range map[float64]int{15.9: 2, 16.2: 0} {
		if splits, _ := tracker.ListSplits(at(start)); len(splits) != expectedCount {
			t.Errorf("the round of second %v has %d splits; expected %d", start, len(splits), expectedCount)
		}
	}
}

// Such a bitmap replaces the older ones, so the rule for pauses would compare it with none.
func TestBitmapThatArrivesWhileUnreadyIsNoSplitForEarlierRounds(t *testing.T) {
	network := newLargeNetwork(t)
	tracker := newTracker(network)
	tracker.Add(at(8), signSecond(network, 8))
	tracker.SetReady(at(15), false)
	tracker.Add(at(15), signSecond(network, 10))
	tracker.Add(at(15), signSecond(network, 14))
	if splits, _ := tracker.ListSplits(at(14)); len(splits) > 0 {
		t.Errorf("the round has %d splits; expected 0", len(splits))
	}
}
