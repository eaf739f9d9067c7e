package admission

import "treecast/internal/format/clock"

// HasHeadroom reports whether the load is so far from starting strict mode that a message
// which could wait may be counted now.
func (limiter *Limiter) HasHeadroom(now clock.Local) bool {
	return !limiter.hasTokens || limiter.excessCount-limiter.thresholdRate*now.Sub(limiter.drainedAt).Seconds() < minBurstCount/4
}
