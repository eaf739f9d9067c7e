package relay

import (
	"slices"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// HandlePathOrder keeps the monitor's order for a round that is about to begin.
// A node holds one order at a time, which bounds what a corrupt directory can make it send.
func (relay *Relay) HandlePathOrder(now clock.Network, from roster.Index, order *wire.PathOrder) {
	generation, present := relay.findGeneration(order.Round), relay.Schedule.GetRound(now)
	if generation == nil || order.Round <= present || order.Round > present+availability.MaxOrderLeadRounds ||
		len(order.Path) < generation.Parameters.GetFullLayerCount() ||
		len(order.Path) > generation.Parameters.Fanout.LayerCount() || slices.Contains(order.Path, relay.Self) {
		return
	}
	if monitor, exists := relay.Availability.GetMonitor(); !exists || from != monitor {
		return
	}
	delayLayer := generation.Parameters.GetDelayLayer()
	if order.Delay > 0 && (delayLayer == 0 || len(order.Path) <= delayLayer) {
		return
	}
	parent := relay.Self
	for index, member := range order.Path {
		round, delay := order.GetRound(index+1, delayLayer)
		if !generation.schedule.HasDelayedEdge(round, index+1, int(delay), parent, member) {
			return
		}
		parent = member
	}
	relay.order, relay.orderGeneration = order, generation
}

// buildPathProbe returns the probe that is ordered for round. It comes on top of the
// node's trees, so it says nothing about whether those carry a message.
func (relay *Relay) buildPathProbe(generation *generation, round uint64, sampler *schedule.Sampler) []wire.AddressedPacket {
	if relay.order == nil || relay.order.Round != round || relay.orderGeneration != generation {
		return nil
	}
	relay.Counters.Increment(counter.PathProbeEmitted)
	sampler.AvoidFirstHop(relay.order.Path[0])
	if delay := relay.order.Delay; delay > 0 {
		later, delayLayer := sampler.NewLaterSampler(round+uint64(delay)), generation.Parameters.GetDelayLayer()
		cell := generation.codec.BuildDelayedProbe(relay.Random, relay.order, delayLayer, later.SampleChildren)
		return []wire.AddressedPacket{cell}
	}
	return []wire.AddressedPacket{generation.codec.BuildPathProbe(relay.Random, relay.order, sampler.SampleChildren)}
}

// reportDuty tells the monitor which cells a batch has mixed.
func (relay *Relay) reportDuty(closed *batch) {
	if monitor, exists := relay.Availability.GetMonitor(); exists && monitor != relay.Self {
		digests := make([]wire.KeyDigest, min(len(closed.cells), wire.MaxKeyDigestCount))
		for index := range digests {
			digests[index] = closed.cells[index].digest
		}
		slices.Sort(digests)
		relay.Availability.PostponeHeartbeat()
		relay.Output.SendPacket(monitor, wire.Packet{DutyReport: &wire.DutyReport{Round: closed.round, Layer: uint8(closed.layer), Digests: digests}})
	}
}
