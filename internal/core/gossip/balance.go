package gossip

import (
	"math"
	"slices"
	"time"

	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
)

// The first neighbor to offer a message would serve it, however full its uplink is. Relays would then carry nearly all new messages
// and have nothing left for history, and a thin uplink would delay all that it offers. So each node reports the load of its uplink,
// and a neighbor with less loaded sources leaves the offer to those for a while (journal/uplink-scheduler.md).
const (
	// loadHorizon is the time constant of the reported load.
	loadHorizon = 2 * time.Second
	// An offer waits for up to maxRequestDelay, in proportion to the load of its link beyond minDelayedLoad, and beyond that of the
	// link with the rank referenceLoadRank. That rank keeps one liar from delaying all requests.
	maxRequestDelay   = time.Second
	minDelayedLoad    = 0.6
	referenceLoadRank = 2
	// At fullLoad, a second request for a repair would displace the history of a returning node.
	fullLoad = 0.8
	// The load changes too slowly for the burst of one round. So a node offers nothing while the waiting requests take over maxRequestBacklog.
	maxRequestBacklog = 40 * time.Millisecond
)

// loadMeter has the loads of the uplinks as of the last sweep, as shares of their rates.
type loadMeter struct {
	// urgent is own without history, and control also without new tips.
	own, urgent, control, reference               float64
	busyDuration, urgentDuration, controlDuration time.Duration
	measuredAt                                    clock.Local
}

// measureLoads runs once per sweep.
func (gossip *Gossip) measureLoads(now clock.Local) {
	meter := &gossip.loads
	addSample := func(load *float64, counted *time.Duration, lowest uplink.Class) {
		total, decay := gossip.Uplink.GetBusyDuration(lowest), max(1-now.Sub(meter.measuredAt).Seconds()/loadHorizon.Seconds(), 0)
		*load, *counted = min(decay**load+(total-*counted).Seconds()/loadHorizon.Seconds(), 1), total
	}
	addSample(&meter.own, &meter.busyDuration, uplink.ClassHistory)
	addSample(&meter.urgent, &meter.urgentDuration, uplink.ClassNewTips)
	addSample(&meter.control, &meter.controlDuration, uplink.ClassControl)
	meter.measuredAt = now
	loads := make([]float64, 0, maxInboundLinkCount)
	for _, neighbor := range gossip.links {
		if neighbor.receiver.receivedCount > 0 && now >= neighbor.puller.penaltyUntil {
			loads = append(loads, neighbor.getLoad())
		}
	}
	if meter.reference = 1; len(loads) > referenceLoadRank {
		slices.Sort(loads)
		meter.reference = max(loads[referenceLoadRank], minDelayedLoad)
	}
}

func (neighbor *link) getLoad() float64 { return float64(neighbor.status.UplinkLoad) / math.MaxUint8 }

// getRequestDelay returns how long the offers of neighbor are left to other links.
func (gossip *Gossip) getRequestDelay(neighbor *link) time.Duration {
	return time.Duration(max(neighbor.getLoad()-gossip.loads.reference, 0) / (1 - minDelayedLoad) * float64(maxRequestDelay))
}

// hasRequestBacklog reports whether further requests would only wait, while other nodes may have the messages by then. It omits
// the requests that wait for their own link, so that no neighbor can stop the offers to the others.
func (gossip *Gossip) hasRequestBacklog() bool {
	if gossip.nextServeAt == clock.Never {
		return false
	}
	size := 0
	for _, neighbor := range gossip.links {
		for index, queued := range neighbor.server.requests {
			if neighbor.isBlocked || queued.entry == nil || float64(index+1) > neighbor.server.liveAllowance {
				break
			}
			size += int(queued.entry.PayloadSize)
		}
	}
	return gossip.Uplink.GetDuration(size) > maxRequestBacklog
}
