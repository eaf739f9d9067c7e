package sender

import (
	"math"
	"time"

	"treecast/internal/format/roster"
)

const (
	// initialFeedRate is the documented rate of a node's feeds, in messages per second. At maxFeedRate,
	// their pending limit binds first.
	initialFeedRate = 20.0
	minFeedRate     = 0.5
	maxFeedRate     = 128.0
	// After a first pause, the feeds of expectedFeedCount nodes together stay within the threshold. Each further pause halves their rates.
	expectedFeedCount = 16
	// feedBurstSeconds of unused rate can be released at once.
	feedBurstSeconds = 3
	// maxFeedWait bounds the queue. The first rate is a guess, so a load that the network carries must wait for it to grow, and not be refused.
	maxFeedWait = 10 * time.Second
	// The rate follows ThresholdLoad toward feedTargetLoad, slowly enough for a feedback lag of 4 s not to overshoot.
	feedTargetLoad    = 0.92
	feedGainPerSecond = 0.1
	// Beyond initialFeedRate, it grows only for feedGrowthDuration after it has held a message back, because the load says nothing about a rate that is not used.
	feedGrowthDuration = 3 * time.Second
	// After feedLimitTimeout without tokens, no steady load below the threshold keeps the feeds limited.
	feedLimitTimeout = 15 * time.Minute
)

// feedLimiter is a token bucket for the releases of public messages after rate-limit tokens were required.
// Otherwise the backlog of the feeds' pause would cause the next one.
type feedLimiter struct {
	// rate is 0 while there is no limit.
	rate, credit float64
	isPaused     bool
	sincePause   time.Duration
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

// hasQueueRoom reports whether a message behind dueCount others leaves within maxFeedWait at the present rate.
func (limiter *feedLimiter) hasQueueRoom(dueCount int) bool {
	return limiter.rate == 0 || float64(dueCount) < limiter.rate*maxFeedWait.Seconds()
}

// admitRelease reports whether the rate allows another release, and counts it.
func (limiter *feedLimiter) admitRelease() bool {
	if limiter.rate > 0 && limiter.credit < 1 {
		limiter.growthEnd = limiter.sincePause + feedGrowthDuration
		return false
	}
	limiter.credit--
	return true
}
