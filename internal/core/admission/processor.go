package admission

import (
	"math"
	"time"
)

// processorDoublingDuration is short because a saturated processor shows within seconds, and before any backlog.
const processorDoublingDuration = 6 * time.Second

// processorLimit is the bytes of tips per second that this node reports while its host has no idle time. Gossip keeps up
// even then, but the directories on such hosts do not, and tips would pile up unlisted (journal/elastic-slots.md).
type processorLimit struct {
	isSaturated       bool
	saturatedDuration time.Duration
	// byteRate is 0 for no limit.
	byteRate float64
}

// SetProcessorSaturated takes whether the host has no idle time, although the trees have their longest stride.
func (meter *Meter) SetProcessorSaturated(isSaturated bool) {
	meter.processor.isSaturated = isSaturated
}

// update lowers the limit by following the arrivals, which admission keeps below it.
func (limit *processorLimit) update(elapsed time.Duration, uplink *capacityMeter) {
	if limit.saturatedDuration += elapsed; !limit.isSaturated {
		limit.saturatedDuration = 0
	}
	switch {
	case !limit.isSaturated:
		if limit.byteRate *= math.Exp2(elapsed.Seconds() / processorDoublingDuration.Seconds()); limit.byteRate > uplink.byteRate {
			limit.byteRate = 0
		}
		return
	case limit.byteRate > 0:
		limit.byteRate += (uplink.arrivedRate - limit.byteRate) * elapsed.Seconds() / capacityHorizon.Seconds()
	case limit.saturatedDuration >= minBacklogDuration:
		limit.byteRate = uplink.arrivedRate
	default:
		return
	}
	limit.byteRate = max(limit.byteRate, minLoad*maxLimitFloorRate)
}

// applyTo returns byteRate within the limit.
func (limit *processorLimit) applyTo(byteRate float64) float64 {
	if limit.byteRate == 0 {
		return byteRate
	}
	return min(byteRate, limit.byteRate)
}
