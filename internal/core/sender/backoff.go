package sender

import (
	"math"
	"slices"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
)

// Every attempt adds exposure, so retries slow down once chance no longer explains their failure.
// The retry delay doubles after each series of bursts that would fail with probability
// TargetBurstFailure at the fault bound. Doubling after each burst would let the delay grow faster
// than the probability of so many failures falls (journal/retry-backoff.md).

const (
	// A series has at least minSeriesBurstCount and at most maxSeriesBurstCount bursts.
	minSeriesBurstCount = 4
	maxSeriesBurstCount = 64
	maxRetryDelay       = 5 * time.Minute
	maxDoublingCount    = 16
	// An arrival at the leaves reveals nearly as much as a tip of a channel. So once they are within reservedArrivalCount of the longest
	// channel, and at least minPromptArrivalCount, each burst counts as spentSeriesCount series (journal/bugs/retries-name-sender.md).
	reservedArrivalCount  = 2
	minPromptArrivalCount = 4
	spentSeriesCount      = 2
	// Beyond maxArrivalCount, the delay is throttleInterval, and a message is not renewed.
	maxArrivalCount = 120
	// throttleInterval is the time between the bursts of a tag beyond maxArrivalCount.
	throttleInterval = time.Hour
)

// computeSeriesShare returns the share of a series that a burst of attemptCount trees amounts to.
func computeSeriesShare(parameters roster.Parameters, attemptCount int) float64 {
	success := parameters.ComputeTreeSuccess(1 - parameters.FaultBound)
	failure := math.Pow(1-success, float64(attemptCount))
	return min(max(math.Log(failure)/math.Log(roster.TargetBurstFailure), 1.0/maxSeriesBurstCount), 1.0/minSeriesBurstCount)
}

// computeRetryDelay returns the delay after bursts that amount to seriesCount series.
func computeRetryDelay(parameters roster.Parameters, seriesCount float64) time.Duration {
	delay := roster.ToDuration(parameters.RetryDelayMs)
	doublingCount := int(min(max(math.Ceil(seriesCount)-1, 0), maxDoublingCount))
	return max(delay, min(delay<<doublingCount, maxRetryDelay))
}

// hasSpentPromptArrivals reports whether the leaves have probably shed or refused t as often as P4 permits.
func (t *tip) hasSpentPromptArrivals() bool {
	budget := t.Roster.GetChannelBudget()
	return t.Roster.IsLarge() && !budget.HasWeakTrees && !budget.HasTooFewRelays &&
		t.ArrivalCount >= max(float64(t.Roster.GetChannelLimit())-reservedArrivalCount, minPromptArrivalCount)
}

// countArrivals charges the whole burst that t begins, so that a crash during it loses no count.
// Each tree that reaches the leaves can be traced, even if they
// shed or refuse its message. So beyond maxArrivalCount, a tag has one burst per throttleInterval.
func (t *tip) countArrivals() {
	if !t.isAnonymous() {
		return
	}
	count := t.conditions.ArrivalProbability * float64(t.burst.size)
	// A channel's account has paid for the first burst of each broadcast, so a long queue alone defers nothing.
	isPrepaid := t.burstCount == 1 && t.Renewal.IsUnsent
	for _, linked := range t.store.List() {
		if (linked.Receipt.Tag != t.Receipt.Tag || linked != t && isPrepaid) && !slices.Contains(t.sharers, linked) || linked.Message == nil {
			continue
		}
		if linked.ArrivalCount += count; linked.ArrivalCount >= maxArrivalCount {
			if linked.throttledUntil = t.tickedAt.Add(throttleInterval); linked.phase == phaseDue {
				linked.phase = phaseWaiting
			}
		}
	}
}

// checkArrivalLimit returns a *BusyError if a broadcast of channel has only one burst per throttleInterval.
func (sender *Sender) checkArrivalLimit(channel outbox.Channel) error {
	for _, waiting := range sender.store.List() {
		if waiting.Receipt.Tag == channel.Tag && waiting.phase != phaseReturned && sender.tickedAt < waiting.throttledUntil {
			return &outbox.BusyError{
				Reason:     "an earlier broadcast of this channel has had many attempts, and is retried only once an hour, so that those do not reveal its sender",
				RetryAfter: waiting.throttledUntil.Sub(sender.tickedAt),
			}
		}
	}
	return nil
}
