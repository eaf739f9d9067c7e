package relay

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/schedule"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// One wake-up sends the cells that occupy the uplink for groupDuration, which is two at 20 Mbit/s. A
	// policer with a short queue drops the end of a longer burst (journal/cell-pacing.md).
	groupDuration              = 6 * time.Millisecond
	minGroupSize, maxGroupSize = 2, 8
	// maxSpeedup bounds the burst of a node whose configured upload rate is too high.
	maxSpeedup = 3
)

// group is cells that leave together.
type group struct {
	sendAt, deadline clock.Local
	cells            []wire.AddressedPacket
}

// scheduleCells shuffles cells in place and paces them at the upload rate, so that the rest of
// slot absorbs delays. They always fit into what remains of its sending part.
func (relay *Relay) scheduleCells(now clock.Instant, slot schedule.Slot, cells []wire.AddressedPacket) {
	relay.random.Shuffle(len(cells), func(i, j int) { cells[i], cells[j] = cells[j], cells[i] })
	if len(cells) == 0 {
		return
	}
	if first := cells[0].Packet.Cell; first.Layer > 1 {
		relay.sortByDelay(first.Round, cells)
	}
	cellDuration := max(relay.Uplink.GetDuration(uplink.EstimateWireSize(cells[0].Packet)), 1)
	groupSize := min(max(int(groupDuration/cellDuration), minGroupSize), maxGroupSize)
	groupCount := (len(cells) + groupSize - 1) / groupSize
	sendAt, window := now.Local, max(slot.SendEnd.Sub(now.Network), 0)
	for chunk := range slices.Chunk(cells, groupSize) {
		relay.groups = append(relay.groups, group{sendAt, now.ToLocal(slot.End), chunk})
		maxInterval := window / time.Duration(groupCount)
		interval := time.Duration(len(chunk)) * cellDuration
		sendAt = sendAt.Add(min(max(interval, maxInterval/maxSpeedup), maxInterval))
	}
	slices.SortStableFunc(relay.groups, func(a, b group) int { return cmp.Compare(a.sendAt, b.sendAt) })
}

// GetNextSendTime returns when SendDueCells is next due.
func (relay *Relay) GetNextSendTime() clock.Local {
	if len(relay.groups) == 0 {
		return clock.Never
	}
	return relay.groups[0].sendAt
}

// GetNextBatchTimes returns when the first and the last cell of the next batch leave, or twice 0. Until
// that batch is closed, both are the time of that. The slots of a plain tree have time for a queue.
func (relay *Relay) GetNextBatchTimes(now clock.Instant) (from, until clock.Local) {
	if !relay.Roster.Parameters.HasDecoys() {
		return 0, 0
	}
	for _, pending := range slices.Backward(relay.groups) {
		if pending.cells[0].Packet.Cell.Layer > 1 {
			return now.Local, pending.sendAt
		}
	}
	for _, open := range relay.batches {
		if end := now.ToLocal(open.getCloseTime()); (from == 0 || end < from) && open.layer < open.generation.Parameters.Fanout.LayerCount() {
			from = end
		}
	}
	return from, from
}

// SendDueCells sends the groups that are due, unless this node has stalled past
// their slot, or cells exceed its uplink.
func (relay *Relay) SendDueCells(now clock.Local) {
	for len(relay.groups) > 0 && relay.groups[0].sendAt <= now {
		for _, cell := range relay.groups[0].cells {
			if now >= relay.groups[0].deadline || !relay.Uplink.AdmitCell(now) {
				relay.Counters.Increment(counter.CellDroppedUnsent)
				continue
			}
			if cell.Packet.Cell.Layer > 1 {
				relay.Counters.Increment(counter.CellForwarded)
			}
			relay.Output.SendPacket(cell.To, cell.Packet)
		}
		relay.groups = slices.Delete(relay.groups, 0, 1)
	}
}

// estimateUploadDuration is that of a batch in a crowded pool.
func (relay *Relay) estimateUploadDuration() time.Duration {
	const crowdingFactor, cellWireSize = 1.4, wire.CellBodySize * 3 / 2
	return relay.Uplink.GetDuration(int(max(relay.firstPoolCrowding, 1) * crowdingFactor * cellWireSize * relay.Schedule.GetMeanBatchSize(1)))
}

// computeGrace returns how long this relay takes cells after the end of a slot, which is half of the time that it can spare in the next.
// The last cells of a slow uplink go to the nearest children, and those can spare the most.
func (relay *Relay) computeGrace() time.Duration {
	if relay.delayRange.far == 0 {
		return 0
	}
	needed := max(relay.delayRange.far+groupDuration, relay.delayRange.near+relay.estimateUploadDuration())
	return max(roster.ToDuration(relay.Roster.Parameters.SlotMs)-needed, 0) / 2
}

// GetUploadExcess returns what the upload of a batch adds to the delay of this relay's farthest child, beyond what slot_ms allows for that.
func (relay *Relay) GetUploadExcess() time.Duration {
	parameters, duration := &relay.Roster.Parameters, relay.estimateUploadDuration()
	window := roster.ToDuration(parameters.SlotMs - parameters.GetForwardingGuardMs())
	// Batches vary, and the duties of different rounds can overlap.
	excess := max(duration-window, 0) * 5 / 2
	if delays := relay.delayRange; delays.far > 0 { // The end of the window serves only children that are near enough.
		excess += max(delays.near+min(duration, window)-delays.far-roster.ToDuration(parameters.SlotMs-parameters.GuardMs), 0)
	}
	return excess
}
