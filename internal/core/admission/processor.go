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
	// The change in one feedback lag has the square of the distance from the limit in its exponent, so it is small where a lag could make it
	// oscillate. The share falls to a half at a busy share of 0.8 and to a sixteenth at 1. It grows by 40% at 0.3, and nearly fourfold at 0.
	hostCutFactor, hostGrowthFactor = 2.8, 0.6
	// minHostGrowthRate is per second.
	minHostGrowthRate = 0.01
	// The directories need more time than other nodes, so they fall behind first. Once the pool holds over maxUnlistedDuration
	// of the network's tips, the limit falls toward minBusyShareLimit. No directory can cause refusals on hosts below that.
	maxUnlistedDuration = 5 * time.Second
	minBusyShareLimit   = 0.3
	// Hosts whose packets wait in the kernel lose cells long before their nodes are busy, and the failed trees hide the load. So the
	// share also keeps those at maxTreeFailure. Colluders can fail trees too, so that counts only from minLossBusyShare to fullLossBusyShare on.
	maxTreeFailure                      = 0.03
	treeFailureExponent                 = 0.3
	minLossBusyShare, fullLossBusyShare = 0.18, 0.28
)

// HostLoad is what admission needs to know of the hosts.
type HostLoad struct {
	// BusyShare is this node's.
	BusyShare wire.Share
	// TreeSuccess is the probability that a tree reaches a leaf, and TreeDelay the time that the slot extension and the stride add to it.
	TreeSuccess float64
	TreeDelay   time.Duration
	// PooledCount tips await the directories.
	PooledCount int
}

// hostLimiter keeps the median relay's busy share at hostload.MaxBusyShare.
type hostLimiter struct {
	HostLoad
	// share of the submissions is admitted. laggedShare is the one that has caused the present load.
	share, laggedShare float64
	// laggedRate is the network's rate when the hosts had their surveyed busy share. carriedRate is the highest that they have recently carried within the limit.
	laggedRate, carriedRate float64
}

// update takes the relays' idle time as a multiple of the least that is permitted. It cuts from
// laggedShare, so that no cut is repeated while its effect is still in the trees.
func (limiter *hostLimiter) update(elapsed, feedbackLag time.Duration, idleRatio float64) {
	lagCount, distance := min(elapsed.Seconds()/feedbackLag.Seconds(), 1), (idleRatio-1)*(idleRatio-1)
	if limiter.laggedShare += (limiter.share - limiter.laggedShare) * lagCount; idleRatio < 1 {
		limiter.share = max(min(limiter.share, limiter.laggedShare*math.Exp(-hostCutFactor*distance)), minHostShare)
	} else {
		limiter.share = min(limiter.share*math.Exp(max(hostGrowthFactor*distance*lagCount, minHostGrowthRate*elapsed.Seconds())), 1)
	}
}

func (meter *Meter) updateHostShare(elapsed time.Duration) {
	if !meter.members.Parameters.HasDecoys() { // The long slots and the bursts of a plain tree tolerate a saturated host.
		meter.hosts.share, meter.hosts.laggedShare = 1, 1
		return
	}
	hosts, leastRate := &meter.hosts, minLoad*meter.capacity
	usualPoolShare := min(maxUnlistedDuration.Seconds()*max(meter.rate, leastRate)/float64(max(hosts.PooledCount, 1)), 1)
	limit := minBusyShareLimit + (hostload.MaxBusyShare-minBusyShareLimit)*usualPoolShare
	busyShare := meter.survey.getBusyShare(hosts.BusyShare)
	idleRatio := (1 - busyShare) / (1 - limit)
	lossRatio := math.Pow(maxTreeFailure/max(1-hosts.TreeSuccess, 0), treeFailureExponent)
	lossWeight := min(max((busyShare-minLossBusyShare)/(fullLossBusyShare-minLossBusyShare), 0), 1)
	idleRatio -= lossWeight * max(idleRatio-lossRatio, 0)
	hosts.laggedRate += (meter.rate - hosts.laggedRate) * elapsed.Seconds() / busyShareLag.Seconds()
	if idleRatio >= 1 {
		hosts.carriedRate = max(hosts.carriedRate, hosts.laggedRate)
	} else {
		hosts.carriedRate = min(hosts.carriedRate, hosts.laggedRate*idleRatio)
	}
	// A rate below leastRate cannot be the cause. Failing trees hide a part of it.
	if idleRatio >= 1 || meter.rate < leastRate*hosts.TreeSuccess {
		// If cover alone keeps the hosts busy, only the rate shows that the demand has fallen.
		nextRate := max(hosts.laggedRate*hosts.share/hosts.laggedShare, 1)
		idleRatio = max(idleRatio, min(max(hosts.carriedRate, leastRate*hosts.TreeSuccess)/nextRate, 1/(1-hostload.MaxBusyShare)), 1)
	}
	hosts.update(elapsed, meter.getFeedbackLag()+hosts.TreeDelay+busyShareLag, idleRatio)
}

// SetHostLoad applies from the next update on.
func (meter *Meter) SetHostLoad(load HostLoad) { meter.hosts.HostLoad = load }

// GetHostShare returns the share of new submissions that most relays' hosts can take. It applies in addition to GetProbability.
func (meter *Meter) GetHostShare() float64 { return meter.hosts.share }
