package admission

import "time"

// Saturated hosts lose cells and stall the directories, so tips accumulate where the arrivals do not show them. The hosts' share
// therefore applies to new submissions only. It lowers no capacity, because leaves would then shed the tips that have passed the
// trees, and their retries would count as a flood (journal/saturated-hosts.md).
const (
	// Below minBurstSuccess, the retries of earlier tips take a growing part of the trees.
	minBurstSuccess = 0.85
	// maxUnlistedDuration of the network's tips exceeds what the pool holds while the directories keep up.
	maxUnlistedDuration = 5 * time.Second
)

// SetHostSaturated takes the evidence of a relay whose host has no idle time: the probability that a burst reaches
// a leaf, and the number of tips that await the directories. Colluders can worsen both, but cannot saturate the host.
func (meter *Meter) SetHostSaturated(burstSuccess float64, pooledCount int) {
	usualPooledCount := maxUnlistedDuration.Seconds() * max(meter.rate, minLoad*meter.capacity)
	share := min(burstSuccess/minBurstSuccess, usualPooledCount/float64(max(pooledCount, 1)), 1)
	// The demand is unknown, so the share falls faster than the evidence.
	meter.ownHostShare = max(share*share*share, minLoad)
}

// ClearHostSaturated undoes SetHostSaturated.
func (meter *Meter) ClearHostSaturated() { meter.ownHostShare = 1 }

// GetHostShare returns the share of new submissions that most relays' hosts can take. It applies in addition to GetProbability.
func (meter *Meter) GetHostShare() float64 { return meter.survey.getHostShare() }
