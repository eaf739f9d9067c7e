package admission

import (
	"math"
	"time"

	"treecast/internal/core/uplink"
)

const (
	// capacityHorizon is the time constant of the uplink's shares.
	capacityHorizon = 5 * time.Second
	// Until tips have taken priorShare of the uplink, the node assumes that the relays alone upload them to all members.
	priorShare = 0.02
	// Even if cells fill the uplink, minTipShare of it is reported, so that a few tips pass.
	minTipShare = 0.05

	// The uplink is full while new tips take fullShare of what the rest leaves, with the time constant rateHorizon.
	fullShare = 0.93

	// A lag beyond limitLag counts as a limit once it has lasted for minBacklogDuration. After a stall of the links, the backlog drains sooner.
	limitLag           = 1500 * time.Millisecond
	minBacklogDuration = 6 * time.Second
	// The limit is the rate during that backlog. Afterwards it doubles in each limitDoublingDuration, and any backlog renews it.
	limitDoublingDuration = 90 * time.Second
)

// capacityMeter estimates the bytes of new tips per second at which this node would be saturated. That is what cells and control
// traffic leave of the uplink, divided by the copies that the node uploads of each tip. It is known before any overload.
type capacityMeter struct {
	uplink          *uplink.Budget
	byteRate        float64
	membersPerRelay float64
	// The shares of the uplink are moving averages. arrivedShare is what one copy of each tip would take.
	controlShare, tipShare, arrivedShare float64
	recentTipShare                       float64
	controlDuration, busyDuration        time.Duration

	// A slow processor, loss or too high an upload_mbit_s shows only as a lasting backlog. measuredLimit is the byte rate
	// during the latest one, or 0. arrivedRate is the present one.
	measuredLimit, arrivedRate float64
	backlogDuration            time.Duration
}

func (meter *capacityMeter) update(elapsed time.Duration, arrivedSize float64, hasBacklog bool) {
	controlDuration, busyDuration := meter.uplink.GetBusyDuration(uplink.ClassControl), meter.uplink.GetBusyDuration(uplink.ClassNewTips)
	controlSeconds, busySeconds := (controlDuration - meter.controlDuration).Seconds(), (busyDuration - meter.busyDuration).Seconds()
	meter.controlDuration, meter.busyDuration = controlDuration, busyDuration
	addSample := func(average *float64, amount float64, horizon time.Duration) {
		*average += (amount - *average*elapsed.Seconds()) / horizon.Seconds()
	}
	uplinkRate := meter.uplink.GetByteRate()
	addSample(&meter.controlShare, controlSeconds, capacityHorizon)
	addSample(&meter.tipShare, busySeconds-controlSeconds, capacityHorizon)
	addSample(&meter.recentTipShare, busySeconds-controlSeconds, rateHorizon)
	addSample(&meter.arrivedShare, arrivedSize/uplinkRate, capacityHorizon)
	addSample(&meter.arrivedRate, arrivedSize, rateHorizon)

	copyCount := max((meter.tipShare+priorShare*meter.membersPerRelay)/(meter.arrivedShare+priorShare), 1)
	meter.byteRate = uplinkRate * max(1-meter.controlShare, minTipShare) / copyCount
	if meter.updateLimit(elapsed, hasBacklog); meter.measuredLimit > meter.byteRate {
		meter.measuredLimit = 0
	} else if meter.measuredLimit > 0 {
		meter.byteRate = max(meter.measuredLimit, minLoad*min(meter.byteRate, maxLimitFloorRate))
	}
}

func (meter *capacityMeter) isFull() bool {
	return meter.recentTipShare > fullShare*max(1-meter.controlShare, minTipShare)
}

// maxLimitFloorRate is 20 Mbit/s. A backlog lowers the estimate to no less than minLoad of that, or of a slower uplink's own.
const maxLimitFloorRate = 2.5e6

func (meter *capacityMeter) updateLimit(elapsed time.Duration, hasBacklog bool) {
	if hasBacklog {
		meter.backlogDuration = min(meter.backlogDuration+elapsed, minBacklogDuration)
	} else {
		meter.backlogDuration = max(meter.backlogDuration-elapsed, 0)
	}
	meter.measuredLimit *= math.Exp2(elapsed.Seconds() / limitDoublingDuration.Seconds())
	switch {
	case hasBacklog && meter.measuredLimit > 0:
		meter.measuredLimit += (meter.arrivedRate - meter.measuredLimit) * elapsed.Seconds() / capacityHorizon.Seconds()
	case hasBacklog && meter.backlogDuration == minBacklogDuration:
		meter.measuredLimit = meter.arrivedRate
	}
}
