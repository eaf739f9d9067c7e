package sender

import (
	"testing"

	"treecast/internal/format/chain"
	"treecast/internal/format/roster"
)

func TestLimitOfABusyFeedEndsWithin25SecondsInACalmNetwork(t *testing.T) {
	var limiter feedLimiter
	parameters := &roster.Parameters{}
	parameters.RoundMs, parameters.MaxBroadcastRate, parameters.TokenThresholdPercent = 1000, 500, 90
	limiter.advanceRound(Conditions{TokenMode: chain.TokensEnforced}, parameters)
	for range 25 {
		for range maxPublicPendingCount {
			limiter.admitRelease()
		}
		limiter.advanceRound(Conditions{}, parameters)
	}
	if limiter.rate != 0 {
		t.Errorf("the rate is limited to %.0f a second; expected no limit", limiter.rate)
	}
}

// Eight such feeds have 80% of max_broadcast_rate, but their first rates allow only 45%.
func TestSteadyFeedsBelowTheThresholdAreNotRefusedAfterAPause(t *testing.T) {
	const feedCount, submissionsPerRound, thresholdRate = 8, 10, 90
	var limiter feedLimiter
	parameters := &roster.Parameters{}
	parameters.RoundMs, parameters.MaxBroadcastRate, parameters.TokenThresholdPercent = 1000, 100, 90
	limiter.advanceRound(Conditions{TokenMode: chain.TokensEnforced}, parameters)
	var releasedCounts [4]int // The meter averages over as many seconds.
	dueCount := 0
	for round := range 300 {
		for range submissionsPerRound {
			if !limiter.hasQueueRoom(dueCount) {
				t.Fatalf("round %d refuses a submission behind %d others", round, dueCount)
			}
			dueCount++
		}
		load := 0.0
		for _, count := range releasedCounts {
			load += float64(feedCount*count) / float64(len(releasedCounts)) / thresholdRate
		}
		if load > 1 {
			t.Fatalf("round %d has %.2f times the threshold", round, load)
		}
		limiter.advanceRound(Conditions{ThresholdLoad: load}, parameters)
		releasedCount := &releasedCounts[round%len(releasedCounts)]
		for *releasedCount = 0; dueCount > 0 && limiter.admitRelease(); dueCount-- {
			*releasedCount++
		}
	}
	if dueCount > 0 {
		t.Errorf("%d messages still wait; expected 0", dueCount)
	}
}
