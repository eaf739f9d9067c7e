package sender_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/format/roster"
)

// measureReturnGuess returns the share of broadcasts that colluders name among 1,000 members, with the upper end
// of its 95% interval. Each broadcast waits through an outage of outageRounds. The colluders know that, and guess among
// the desks whose return fits the range of the outbox's delays. rivalRate such desks return per hour.
func measureReturnGuess(t *testing.T, outageRounds int, rivalRate float64) (share, upperBound float64) {
	const delayCount, sampleCount = 100, 20_000
	f, random := newRenewingFixture(t), rand.New(rand.NewPCG(1, 2))
	var delays []int
	for range delayCount {
		f.round = 0
		f.resetNetwork()
		waiting := f.submit("")
		outages["restart"](f, outageRounds)
		f.assertRenewed(f.runUntilSent(waiting)...)
		delays = append(delays, f.round-outageRounds)
	}
	meanRivalCount, namedCount := rivalRate*float64(slices.Max(delays)-slices.Min(delays)+1)/float64(roundsPerHour), 0
	for range sampleCount {
		suspectCount := 1
		for elapsed := random.ExpFloat64(); elapsed < meanRivalCount; elapsed += random.ExpFloat64() {
			suspectCount++
		}
		if random.IntN(suspectCount) == 0 {
			namedCount++
		}
	}
	share = float64(namedCount) / sampleCount
	return share, share + 1.96*math.Sqrt(share*(1-share)/sampleCount)
}

// Of the 10 honest desks that return per hour, 8.8 have had an outage in which a signed hour passes.
func TestGuessAmongReturnedDesksRarelyNamesTheSenderAfterALongOutage(t *testing.T) {
	share, upperBound := measureReturnGuess(t, 8*roundsPerHour, 8.8)
	if t.Logf("named %.4f (%.4f)", share, upperBound); upperBound > roster.MaxNamedShare {
		t.Errorf("the upper bound exceeds %v", roster.MaxNamedShare)
	}
}

func TestGuessAmongReturnedDesksRarelyNamesTheSenderAfterAShortOutage(t *testing.T) {
	share, upperBound := measureReturnGuess(t, 60, 10)
	if t.Logf("named %.4f (%.4f)", share, upperBound); upperBound > roster.MaxNamedShare {
		t.Errorf("the upper bound exceeds %v", roster.MaxNamedShare)
	}
}
