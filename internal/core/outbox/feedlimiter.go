package outbox

import (
	"math"
	"time"
)

const (
	// initialFeedRate is the documented rate of a node's feeds, in submissions per second. At maxFeedRate,
	// their pending limit binds first.
	initialFeedRate = 20.0
	minFeedRate     = 0.5
	maxFeedRate     = 128.0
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

// feedLimiter is a token bucket for public submissions after rate-limit tokens were required.
// Otherwise the backlog of the feeds' pause would cause the next one.
type feedLimiter struct {
	// rate is 0 while there is no limit.
	rate, credit float64
	isPaused     bool
	sincePause   time.Duration
	// growthEnd is the value of sincePause up to which the rate may grow.
	growthEnd time.Duration
}

func (limiter *feedLimiter) advanceRound(conditions Conditions, round time.Duration) {
	switch {
	case conditions.areTokensRequired():
		if limiter.rate == 0 {
			limiter.rate = initialFeedRate
		} else if !limiter.isPaused {
			limiter.rate = min(max(limiter.rate/2, minFeedRate), initialFeedRate)
		}
		limiter.credit, limiter.sincePause, limiter.growthEnd = limiter.rate, 0, 0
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
	if limiter.rate > 0 && limiter.credit < 1 {
		limiter.growthEnd = limiter.sincePause + feedGrowthDuration
		return false
	}
	limiter.credit--
	return true
}
