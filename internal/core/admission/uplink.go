package admission

import (
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

const (
	// Gossip saturates once the messages fill over half of each uplink. Below minUplinkShare, a
	// backlog has another cause, such as a lack of CPU time, and tokens would only add work.
	minUplinkShare = 0.25
	// A node that keeps up is less than maxUsualLag behind its neighbors.
	maxUsualLag = time.Second
)

// uplinkLoad compares the messages since the node last kept up with what its uplink carries in that time.
// A slow node only counts them later, so neither its backlog nor its recovery raises their mean rate.
type uplinkLoad struct {
	// minRate of the largest messages per second fill minUplinkShare.
	minRate float64
	// excessCount is the lead over minRate, which is bounded by maxQueueLag's worth either way.
	excessCount float64
	lag         time.Duration
	updatedAt   clock.Local
}

func newUplinkLoad(uploadMbitPerSecond float64) uplinkLoad {
	return uplinkLoad{minRate: minUplinkShare * uploadMbitPerSecond * 1e6 / 8 / message.MaxEncodedSize}
}

func (load *uplinkLoad) recordArrivals(now clock.Local, count int, lag time.Duration) {
	excessCount, limit := load.excessCount+float64(count)-load.minRate*now.Sub(load.updatedAt).Seconds(), load.minRate*maxQueueLag.Seconds()
	if lag < maxUsualLag {
		excessCount = 0
	}
	load.excessCount, load.lag, load.updatedAt = min(max(excessCount, -limit), limit), lag, now
}

// IsSaturated reports whether the node lags, and enough messages have arrived to explain that. hasOfferBacklog says that most
// neighbors' offers are overdue. A shorter lag suffices if the messages fill half of an uplink that is too thin for admission to protect it.
func (meter *Meter) IsSaturated(hasOfferBacklog bool) bool {
	load := &meter.uplink
	return load.excessCount > 0 && (hasOfferBacklog || load.lag > congestionLag && meter.rate > 2*load.minRate && meter.rate < meter.capacity/2)
}
