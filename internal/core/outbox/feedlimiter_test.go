package outbox

import (
	"testing"
	"time"

	"treecast/internal/format/chain"
)

func TestLimitOfABusyFeedEndsWithin25SecondsInACalmNetwork(t *testing.T) {
	var limiter feedLimiter
	limiter.advanceRound(Conditions{TokenMode: chain.TokensEnforced}, time.Second)
	for range 25 {
		for range maxPublicPendingCount {
			limiter.admitSubmission()
		}
		limiter.advanceRound(Conditions{}, time.Second)
	}
	if limiter.rate != 0 {
		t.Errorf("the rate is limited to %.0f a second; expected no limit", limiter.rate)
	}
}
