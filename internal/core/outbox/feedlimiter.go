package outbox

import (
	"math"
	"time"

	"treecast/internal/format/roster"
)

const (
	// initialFeedRate is the documented rate of a node's feeds, in submissions per second. At maxFeedRate,
	// their pending limit binds first.
	initialFeedRate = 20.0
	minFeedRate     = 0.5
	maxFeedRate     = 128.0
	// After a first pause, the feeds of expectedFeedCount nodes together stay within the threshold. Each further pause halves their rates.
	expectedFeedCount = 16
	// feedBurstSeconds lets a client reach the rate although it waits for busyRetryDelay.
	feedBurstSeconds = 3
	// The rate follows ThresholdLoad toward feedTargetLoad, slowly enough for a feedback lag of 4 s not to overshoot.
	feedTargetLoad    = 0.92
	feedGainPerSecond = 0.1
	// Beyond initialFeedRate, it grows only for feedGrowthDuration after a refusal, because the load says nothing about a rate that is not used.
	feedGrowthDuration = 3 * time.Second
	// After feedLimitTimeout without tokens, no steady load below the threshold keeps the feeds limited.
	feedLimitTimeout = 15 * time.Minute
)

// feedLimiter is a token bucket for public messages after rate-limit tokens were required. The stored ones come first.
// Otherwise the backlog of the feeds' pause would cause the next one.
type feedLimiter struct {
	// rate is 0 while there is no limit.
	rate, credit float64
	// paidCount releases have taken their credit at their submission.
	paidCount  int
	isPaused   bool
	sincePause time.Duration
	// growthEnd is the value of sincePause up to which the rate may grow.
	growthEnd time.Duration
}

func (limiter *feedLimiter) advanceRound(conditions Conditions, parameters *roster.Parameters) {
	round, thresholdRate := roster.ToDuration(parameters.RoundMs), float64(parameters.MaxBroadcastRate)*float64(parameters.TokenThresholdPercent)/100
	switch {
	case conditions.areTokensRequired():
		if limiter.rate == 0 {
			limiter.rate = min(max(thresholdRate/expectedFeedCount, minFeedRate), initialFeedRate)
		} else if !limiter.isPaused {
			limiter.rate = min(max(limiter.rate/2, minFeedRate), initialFeedRate)
		}
		limiter.credit, limiter.paidCount, limiter.sincePause, limiter.growthEnd = limiter.rate, 0, 0, 0
	case limiter.rate >= maxFeedRate || limiter.sincePause >= feedLimitTimeout:
		*limiter = feedLimiter{}
	case limiter.rate > 0:
		limiter.sincePause += round
		limiter.credit = min(limiter.credit+limiter.rate*round.Seconds(), limiter.rate*max(feedBurstSeconds, round.Seconds()))
		if headroom := feedTargetLoad - conditions.ThresholdLoad; headroom < 0 || limiter.rate < initialFeedRate || limiter.sincePause <= limiter.growthEnd {
			limiter.rate = max(limiter.rate*math.Exp(feedGainPerSecond*round.Seconds()*headroom), minFeedRate)
		}
	}
	limiter.isPaused = conditions.areTokensRequired()
}

// admitSubmission reports whether the rate allows another submission, and counts it.
func (limiter *feedLimiter) admitSubmission() bool {
	isAdmitted := limiter.takeCredit()
	if isAdmitted && limiter.rate > 0 {
		limiter.paidCount++
	}
	return isAdmitted
}

// admitRelease is admitSubmission for a stored message.
func (limiter *feedLimiter) admitRelease() bool {
	if limiter.paidCount == 0 {
		return limiter.takeCredit()
	}
	limiter.paidCount--
	return true
}

func (limiter *feedLimiter) takeCredit() bool {
	if limiter.rate > 0 && limiter.credit < 1 {
		limiter.growthEnd = limiter.sincePause + feedGrowthDuration
		return false
	}
	limiter.credit--
	return true
}
