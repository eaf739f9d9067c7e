package admission

import (
	"math"
	"time"

	"treecast/internal/core/hostload"
	"treecast/internal/format/wire"
)

// The hosts' share applies to new submissions only. It lowers no capacity, because leaves would then shed the tips that have
// passed the trees, and their retries would count as a flood (journal/saturated-hosts.md).
const (
	minHostShare = 1.0 / 32
	// busyShareLag is the age of the surveyed busy share.
	busyShareLag = 5 * time.Second
	// In one feedback lag, the share grows by 4% at a busy share of 0.5, by 40% at 0.3, and nearly fourfold on idle hosts.
	hostGrowthFactor = 0.6
	// minHostGrowthRate is per second.
	minHostGrowthRate = 0.01
)

// HostLoad is what admission needs to know of the hosts.
type HostLoad struct {
	// BusyShare is this node's.
	BusyShare wire.Share
	// TreeSuccess is the probability that a tree reaches a leaf, and TreeDelay the time that the slot extension and the stride add to it.
	TreeSuccess float64
	TreeDelay   time.Duration
}

// hostLimiter keeps the median relay's busy share at hostload.MaxBusyShare.
type hostLimiter struct {
	HostLoad
	// share of the submissions is admitted. laggedShare is the one that has caused the present load.
	share, laggedShare float64
}

// update cuts from laggedShare, so that no cut is repeated while its effect is still in the trees. The growth slows
// down near the limit, so that the same lag causes little overshoot.
func (limiter *hostLimiter) update(elapsed, feedbackLag time.Duration, busyShare float64, isLoaded bool) {
	lagCount, idleRatio := min(elapsed.Seconds()/feedbackLag.Seconds(), 1), (1-busyShare)/(1-hostload.MaxBusyShare)
	limiter.laggedShare += (limiter.share - limiter.laggedShare) * lagCount
	if idleRatio < 1 && isLoaded {
		limiter.share = max(min(limiter.share, limiter.laggedShare*math.Sqrt(max(idleRatio, minHostShare))), minHostShare)
		return
	}
	spare := max(idleRatio-1, 0)
	limiter.share = min(limiter.share*math.Exp(max(hostGrowthFactor*spare*spare*lagCount, minHostGrowthRate*elapsed.Seconds())), 1)
}

// updateHostShare refuses nothing at a rate that cannot be the cause. Failing trees hide a part of that rate.
func (meter *Meter) updateHostShare(elapsed time.Duration) {
	isLoaded := meter.rate >= minLoad*meter.capacity*meter.hosts.TreeSuccess
	meter.hosts.update(elapsed, meter.getFeedbackLag()+meter.hosts.TreeDelay+busyShareLag, meter.survey.getBusyShare(meter.hosts.BusyShare), isLoaded)
}

// SetHostLoad applies from the next update on.
func (meter *Meter) SetHostLoad(load HostLoad) { meter.hosts.HostLoad = load }

// GetHostShare returns the share of new submissions that most relays' hosts can take. It applies in addition to GetProbability.
func (meter *Meter) GetHostShare() float64 { return meter.hosts.share }
