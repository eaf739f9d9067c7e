package monitor

import (
	"math"
	"time"

	"treecast/internal/format/clock"
)

const (
	hopHalfLife = time.Second
	// The onset of a loss shows first in the hops that are judged within maxOnsetAge of their slot's end.
	onsetHalfLife = 150 * time.Millisecond
	maxOnsetAge   = 600 * time.Millisecond
	// An average decays no further than to its minimum number of hops. minRecentHopCount
	// suffices to detect a fall below alertHopSuccess. minSteadyHopCount also resolves the
	// loss of about 1% at which a burst gets a second attempt. From about 10,000 relays on,
	// both averages hold more hops than that, and are equal.
	minRecentHopCount = 100
	minSteadyHopCount = 2000
)

// hopEstimator estimates the share of probes that survive one hop. Noise in it would
// double every node's attempts at random moments (journal/latency-tail.md).
type hopEstimator struct{ recent, steady hopAverage }

func (estimator *hopEstimator) record(now clock.Local, hasSurvived bool) {
	estimator.recent.record(now, hasSurvived, minRecentHopCount, hopHalfLife)
	estimator.steady.record(now, hasSurvived, minSteadyHopCount, hopHalfLife)
	if estimator.recent.getSuccess() < alertHopSuccess {
		estimator.steady = estimator.recent
	}
}

func (estimator *hopEstimator) getSuccess() float64 { return estimator.steady.getSuccess() }

// hopAverage holds exponentially decaying counts.
type hopAverage struct {
	updatedAt           clock.Local
	hopCount, lossCount float64
}

func (average *hopAverage) record(now clock.Local, hasSurvived bool, minHopCount float64, halfLife time.Duration) {
	if now > average.updatedAt && average.hopCount > minHopCount {
		decay := max(math.Exp2(-float64(now.Sub(average.updatedAt))/float64(halfLife)), minHopCount/average.hopCount)
		average.hopCount, average.lossCount = average.hopCount*decay, average.lossCount*decay
	}
	average.updatedAt = now
	if average.hopCount++; !hasSurvived {
		average.lossCount++
	}
}

func (average *hopAverage) getSuccess() float64 {
	return 1 - average.lossCount/max(average.hopCount, minRecentHopCount/4)
}
