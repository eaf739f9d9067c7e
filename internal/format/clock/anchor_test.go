package clock_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/clock"
)

// followEachOther returns the sorted errors of network time at 100 members that have sampled each other for 10 minutes.
// Their wall clocks are up to 500 ms off, and each sample is bias ahead.
func followEachOther(bias time.Duration) (networkErrors []time.Duration) {
	const memberCount = 100
	random, estimators := rand.New(rand.NewPCG(5, 5)), make([]clock.Estimator, memberCount)
	now := trueStart
	getLocal := func(member int) clock.Local {
		return now.Add(time.Duration(member-memberCount/2) * time.Second / memberCount)
	}
	for range 1200 {
		now = now.Add(500 * time.Millisecond)
		for member := range estimators {
			for range 4 {
				other, sentAt := random.IntN(memberCount), getLocal(member).Add(-bias)
				estimators[member].AddSample(sentAt, sentAt, estimators[other].GetReportedInstant(getLocal(other)))
			}
			estimators[member].Update(true, 1)
		}
	}
	for member := range estimators {
		networkErrors = append(networkErrors, estimators[member].GetInstant(getLocal(member)).Network.Sub(clock.Network(now)))
	}
	slices.Sort(networkErrors)
	return networkErrors
}

// Every slot must cover the difference between two members.
func TestWrongWallClocksHardlySpreadNetworkTime(t *testing.T) {
	if networkErrors := followEachOther(0); networkErrors[99]-networkErrors[0] > 12*time.Millisecond {
		t.Errorf("the errors range from %v to %v; expected a difference of at most 12 ms", networkErrors[0], networkErrors[99])
	}
}

// Without the pull, the time would gain about 1 s.
func TestBiasedSamplesLeaveNetworkTimeNearTheWallClocks(t *testing.T) {
	if median := followEachOther(6 * time.Millisecond)[50]; median.Abs() > 500*time.Millisecond {
		t.Errorf("the median error is %v; expected at most 500 ms", median)
	}
}
