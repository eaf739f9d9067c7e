package availability_test

import (
	"math/rand/v2"
	"testing"
)

func TestSmallNetworkDoesNotRelyOnAnOutdatedBitmap(t *testing.T) {
	const roundCount, directory, listedRelay = 100, 0, 1
	network := newNetwork(t)
	bitmap, err := parseBitmap(network, signBitmap(network, directory))
	if err != nil {
		t.Fatal(err)
	}
	tracker, random := newTracker(network), rand.New(rand.NewPCG(1, 2))
	tracker.Add(at(7), bitmap)
	countIgnoringRounds := func(second int) (count int) {
		for range roundCount {
			if absence := tracker.DrawAbsence(at(second), random); absence.Contains(directory) && !absence.Contains(listedRelay) {
				count++
			}
		}
		return count
	}
	if current, outdated := countIgnoringRounds(20), countIgnoringRounds(40); current != 0 || outdated < 35 || outdated > 65 {
		t.Errorf("of %d rounds, %d ignore a current bitmap and %d an outdated one; expected none and about half", roundCount, current, outdated)
	}
}
