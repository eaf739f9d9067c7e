package outbox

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
			limiter.admitSubmission()
		}
		limiter.advanceRound(Conditions{}, parameters)
	}
	if limiter.rate != 0 {
		t.Errorf("the rate is limited to %.0f a second; expected no limit", limiter.rate)
	}
}
