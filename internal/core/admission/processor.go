package admission

import (
	"math"
	"time"
)

const (
	// processorDoublingDuration is short because a saturated processor shows within seconds.
	processorDoublingDuration = 6 * time.Second
	minProcessorByteRate      = minLoad * maxLimitFloorRate
)

// processorLimit is the bytes of tips per second that this node reports while its host has no idle time. Gossip keeps up
// even then, but the directories on such hosts do not, and tips would pile up unlisted (journal/elastic-slots.md).
type processorLimit struct {
	isSaturated bool
	// byteRate is 0 for no limit.
	byteRate float64
}

// SetProcessorSaturated takes whether tips accumulate because the hosts have no idle time.
func (meter *Meter) SetProcessorSaturated(isSaturated bool) {
	meter.processor.isSaturated = isSaturated
}

// update lowers the limit by following the arrivals, which admission keeps below it.
func (limit *processorLimit) update(elapsed time.Duration, uplink *capacityMeter) {
	switch {
	case !limit.isSaturated:
		if limit.byteRate *= math.Exp2(elapsed.Seconds() / processorDoublingDuration.Seconds()); limit.byteRate > uplink.byteRate {
			limit.byteRate = 0
		}
	case limit.byteRate == 0:
		limit.byteRate = max(uplink.arrivedRate, minProcessorByteRate)
	default:
		limit.byteRate = max(limit.byteRate+(uplink.arrivedRate-limit.byteRate)*elapsed.Seconds()/capacityHorizon.Seconds(), minProcessorByteRate)
	}
}

// applyTo returns byteRate within the limit.
func (limit *processorLimit) applyTo(byteRate float64) float64 {
	if limit.byteRate == 0 {
		return byteRate
	}
	return min(byteRate, limit.byteRate)
}
