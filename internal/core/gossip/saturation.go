package gossip

import (
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// updateSaturation tells the limiter whether this node has fallen behind because messages are
// announced faster than it can download them. A catch-up that began with a restart or an outage
// looks the same, so it counts only if the node was saturated less than stallTimeout ago.
func (gossip *Gossip) updateSaturation(now clock.Instant) {
	isSaturated := gossip.GetLag() > backlogLag &&
		(!gossip.progress.isCatchingUp || now.Local < gossip.saturationExpiresAt) &&
		gossip.countLinks(func(l *link) bool { return l.hasDownloadBacklog(now.Network) }) >= gossip.dialer.getQuorum()
	if isSaturated {
		gossip.saturationExpiresAt = now.Local.Add(stallTimeout)
	}
	gossip.Limiter.UpdateSaturation(now.Local, isSaturated)
}

// hasDownloadBacklog reports whether this node is backlogLag behind a uniform neighbor, and has
// bodies to download from it. A link that is silent or blocked by orphans has none.
func (neighbor *link) hasDownloadBacklog(now clock.Network) bool {
	r := &neighbor.receiver
	return neighbor.isEvidence() && now.Sub(r.completeUntil) > backlogLag &&
		(r.queues[wire.StreamLive].hasMissingBody() || r.queues[wire.StreamHistory].hasMissingBody())
}

func (queue *offerQueue) hasMissingBody() bool {
	return slices.ContainsFunc(queue.getOffers(), func(queued offer) bool {
		return queued.want != nil && (queued.want.state == wantMissing || queued.want.state == wantRequested)
	})
}

// stallAllowance spreads the backlog of a short stall over the stall's duration, so that it is no flood.
type stallAllowance struct {
	// lag is the highest since the node last kept up. exemptCount messages of that time have not arrived yet.
	lag         time.Duration
	exemptCount float64
}

// updateStallAllowance runs once per sweep. A lag that grows while bodies arrive is no stall.
func (gossip *Gossip) updateStallAllowance() {
	stall, lag, parameters := &gossip.stall, min(gossip.GetLag(), catchUpLag), &gossip.Roster.Parameters
	thresholdRate := float64(parameters.MaxBroadcastRate) * float64(parameters.TokenThresholdPercent) / 100
	if lag <= promptLag || gossip.isFlooded {
		*stall = stallAllowance{}
	} else if lag > stall.lag {
		stall.exemptCount += (lag - stall.lag).Seconds() * max(thresholdRate-gossip.recentBodyCount/requestHorizon.Seconds(), 0)
		stall.lag = lag
	}
}
