package node

import (
	"time"

	"treecast/internal/core/admission"
	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// RecordBusyPeriod implements Core.
func (node *Node) RecordBusyPeriod(duration time.Duration) { node.hostLoad.RecordBusyPeriod(duration) }

// measureHostLoad times only the timers of cells, which do not depend on the outbox.
func (node *Node) measureHostLoad(now clock.Local) {
	if node.canSendCells() && node.relay.IsMixing() {
		node.hostLoad.RecordSchedulingDelay(now.Sub(node.relay.NextTick(node.clock.GetInstant(now))))
	}
	node.hostLoad.Tick(now)
}

func (node *Node) getHostLoad() admission.HostLoad {
	now, parameters := node.now.Network, &node.roster.Parameters
	strideDelay := time.Duration(min(node.availability.GetStride(now), availability.MaxOverloadStride)-1) * roster.ToDuration(parameters.RoundMs)
	return admission.HostLoad{
		BusyShare: node.hostLoad.GetBusyShare(), TreeSuccess: node.treeSuccess, PooledCount: node.inbox.CountPooled(),
		TreeDelay: strideDelay + time.Duration(parameters.Fanout.LayerCount())*node.availability.GetSlotExtension(now),
	}
}

// getDelays adds the time for which the last cell of a batch queues on a slow uplink, which a probe does not.
func (node *Node) getDelays() wire.Delays {
	delays := wire.Delays{Scheduling: node.hostLoad.GetSchedulingDelay(), BusyShare: node.hostLoad.GetBusyShare()}
	if transit := node.prober.GetTransitDelay(); transit > 0 {
		delays.Transit = wire.NewDelay(transit.Duration() + node.relay.GetUploadExcess())
	}
	return delays
}
