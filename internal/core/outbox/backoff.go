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
	// A series has at least minSeriesBurstCount and at most maxSeriesBurstCount bursts.
	minSeriesBurstCount = 4
	maxSeriesBurstCount = 64
	maxRetryDelay       = 5 * time.Minute
	maxDoublingCount    = 16
	// maxArrivalCount leaves room within P4 for a day of hourly bursts (journal/bug-retries-name-sender.md).
	maxArrivalCount = 120
	// A tree that a colluding leaf sees rules out the peers whose first hop dropped in that round. So
	// a one-shot broadcast goes on in windows after the burst that reaches maxUnmergedArrivalCount.
	maxUnmergedArrivalCount = 4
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
	return min(max(math.Log(failure)/math.Log(TargetBurstFailure), 1.0/maxSeriesBurstCount), 1.0/minSeriesBurstCount)
}

// computeRetryDelay returns the delay after bursts that amount to seriesCount series.
func computeRetryDelay(parameters roster.Parameters, seriesCount float64) time.Duration {
	delay := roster.ToDuration(parameters.RetryDelayMs)
	doublingCount := int(min(max(math.Ceil(seriesCount)-1, 0), maxDoublingCount))
	return max(delay, min(delay<<doublingCount, maxRetryDelay))
}

// countArrivals follows an attempt of sent. Each tree that reaches the leaves can be traced, even if they
// shed or refuse its message. So beyond maxArrivalCount, a tag has one burst per maxDeferral.
func (outbox *Outbox) countArrivals(sent *entry) {
	if !outbox.isAnonymous(sent) {
		return
	}
	count := outbox.conditions.ArrivalProbability
	if outbox.needsMerge(sent) {
		count *= float64(outbox.Roster.Parameters.GetMaxCopyCount())
	}
	for _, linked := range outbox.entries {
		if linked.Receipt.Tag != sent.Receipt.Tag || linked.Message == nil {
			continue
		}
		if linked.ArrivalCount += count; linked.ArrivalCount >= maxArrivalCount {
			if linked.deferredUntil = outbox.tickedAt.Add(maxDeferral); linked.phase == phaseDue {
				linked.phase = phaseWaiting
			}
		}
	}
	// The first burst needs no write of its own, because RecordEmission causes one.
	outbox.writer.isDirty = outbox.writer.isDirty || sent.attemptsLeft == 0 && (sent.burstCount > 1 || sent.firstSentAt == 0 && !sent.Renewal.IsUnsent)
	if sent.attemptsLeft == 0 && sent.ArrivalCount >= maxUnmergedArrivalCount {
		sent.isLinkable = true
	}
}
