package probe

import (
	"math/bits"
	"time"
)

const (
	// emissionDuration is about the time to build a tree and to upload its cell.
	emissionDuration = 25 * time.Millisecond
	// minLateReplyCount of the last 64 replies are far more than colluders within the fault bound can delay.
	minLateReplyCount = 48
)

func (prober *Prober) recordRoundTrip(roundTrip time.Duration) {
	if prober.lateReplies <<= 1; emissionDuration+roundTrip/2 > prober.Roster.Parameters.GetFirstSlot() {
		prober.lateReplies |= 1
	}
}

// IsTooDistant reports whether most of this node's cells would reach their first hop after its slot.
func (prober *Prober) IsTooDistant() bool {
	return bits.OnesCount64(prober.lateReplies) >= minLateReplyCount
}
