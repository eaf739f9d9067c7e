package clock

import (
	"slices"
	"time"
)

const (
	// windowSize is the number of recent samples that the estimate uses.
	windowSize = 64
	// minSampleCount is the least number of samples that can confirm the clock.
	minSampleCount = 12
	// agreementRange is how far a sample may be from the estimate and still agree.
	agreementRange = time.Second
	// A step beyond agreementRange needs this many samples of a full window on one
	// side. 35% of lying members reach it with probability 2e-5 per window.
	stepSampleCount = 39
	// settleSampleCount is how long an estimate must last before it is settled. The
	// honest members undo a wrong step within a window or two.
	settleSampleCount = 16 * windowSize
	// maxAnchorPull bounds the pull toward the members' uncorrected clocks. Without
	// it, nodes that only follow each other would drift together.
	maxAnchorPull = 10 * time.Millisecond
	// maxOffset discards absurd samples before they can overflow anything.
	maxOffset = 100 * 365 * 24 * time.Hour
)

// Estimator derives network time from the clocks of randomly sampled members.
// The zero value trusts the local clock and is not synchronized.
type Estimator struct {
	networkOffsets [windowSize]time.Duration
	localOffsets   [windowSize]time.Duration
	sampleCount    int
	// stepSampleIndex is the value of sampleCount at the last step.
	stepSampleIndex int
	offset          time.Duration
	isSynchronized  bool
}

// GetInstant returns now in both time bases.
func (estimator *Estimator) GetInstant(now Local) Instant {
	return Instant{now, max(Network(now).Add(estimator.offset), 0)}
}

// IsSynchronized reports whether enough members agree with the estimate.
func (estimator *Estimator) IsSynchronized() bool { return estimator.isSynchronized }

// IsSettled reports whether the estimate has lasted long enough to justify what
// cannot be undone. Liars can win one window, but not many in a row.
func (estimator *Estimator) IsSettled() bool {
	return estimator.isSynchronized && estimator.sampleCount-estimator.stepSampleIndex >= settleSampleCount
}

// DiscardSamples keeps the offset, which new samples must confirm or correct.
func (estimator *Estimator) DiscardSamples() { *estimator = Estimator{offset: estimator.offset} }

// AddSample records the clocks that a member read between sentAt and receivedAt.
func (estimator *Estimator) AddSample(sentAt, receivedAt Local, remote Instant) {
	midpoint := sentAt.Add(receivedAt.Sub(sentAt) / 2)
	index := estimator.sampleCount % windowSize
	estimator.networkOffsets[index] = min(max(Local(remote.Network).Sub(midpoint), -maxOffset), maxOffset)
	estimator.localOffsets[index] = min(max(remote.Local.Sub(midpoint), -maxOffset), maxOffset)
	estimator.sampleCount++
}

// Update recomputes the estimate from the samples added so far.
func (estimator *Estimator) Update() {
	count := min(estimator.sampleCount, windowSize)
	if count < minSampleCount {
		return
	}
	median := computeMedian(estimator.networkOffsets, count)
	behindCount, aheadCount := estimator.countDisagreeing(count)
	isStep := (median - estimator.offset).Abs() > agreementRange
	if !isStep || count == windowSize && max(behindCount, aheadCount) >= stepSampleCount {
		if isStep {
			estimator.stepSampleIndex = estimator.sampleCount
		}
		pull := computeMedian(estimator.localOffsets, count) - median
		estimator.offset = median + min(max(pull, -maxAnchorPull), maxAnchorPull)
		behindCount, aheadCount = estimator.countDisagreeing(count)
	}
	if agreeingCount := count - behindCount - aheadCount; 2*agreeingCount > count {
		estimator.isSynchronized = true
	} else if 4*agreeingCount < count {
		estimator.isSynchronized = false
	}
}

func (estimator *Estimator) countDisagreeing(count int) (behindCount, aheadCount int) {
	for _, offset := range estimator.networkOffsets[:count] {
		if offset < estimator.offset-agreementRange {
			behindCount++
		} else if offset > estimator.offset+agreementRange {
			aheadCount++
		}
	}
	return behindCount, aheadCount
}

func computeMedian(offsets [windowSize]time.Duration, count int) time.Duration {
	slices.Sort(offsets[:count])
	return offsets[count/2]
}
