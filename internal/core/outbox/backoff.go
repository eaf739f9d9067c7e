package outbox

import (
	"math"
	"time"

	"treecast/internal/format/roster"
)

// Every attempt adds exposure, so retries slow down once chance no longer explains their failure.
// The retry delay doubles after each series of bursts that would fail with probability
// TargetBurstFailure at the fault bound. Doubling after each burst would let the delay grow faster
// than the probability of so many failures falls (journal/retry-backoff.md).

const (
	// A series has at least lastBurstCount and at most maxSeriesBurstCount bursts.
	maxSeriesBurstCount = 64
	maxRetryDelay       = 5 * time.Minute
	maxDoublingCount    = 16
)

// computeSeriesShare returns the share of a series that a burst of attemptCount trees, or one
// window if isMerged, amounts to.
func computeSeriesShare(parameters roster.Parameters, attemptCount int, isMerged bool) float64 {
	hopSuccess := 1 - parameters.FaultBound
	failure := math.Pow(1-parameters.Fanout.PathProbability(hopSuccess), float64(attemptCount))
	if isMerged {
		stemLength := parameters.MergeLayer - 1
		stemFailure := 1 - parameters.Fanout[:stemLength].PathProbability(hopSuccess)
		mergeProbability := 1 - math.Pow(stemFailure, float64(parameters.GetMinCopyCount()))
		failure = 1 - mergeProbability*parameters.Fanout[stemLength:].PathProbability(hopSuccess)
	}
	return min(max(math.Log(failure)/math.Log(TargetBurstFailure), 1.0/maxSeriesBurstCount), 1.0/lastBurstCount)
}

// computeRetryDelay returns the delay after bursts that amount to seriesCount series.
func computeRetryDelay(parameters roster.Parameters, seriesCount float64) time.Duration {
	delay := roster.ToDuration(parameters.RetryDelayMs)
	doublingCount := int(min(max(math.Ceil(seriesCount)-1, 0), maxDoublingCount))
	return max(delay, min(delay<<doublingCount, maxRetryDelay))
}
