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
	pairCells(cells)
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

// pairCells moves pairs of cells for one child to the front, where they are in one group and can share
// a datagram. The result depends only on the order of the children, which every observer sees.
func pairCells(cells []wire.AddressedPacket) {
	for index, pairedCount := 0, 0; index < len(cells); index++ {
		if offset := slices.IndexFunc(cells[pairedCount:index], func(other wire.AddressedPacket) bool { return other.To == cells[index].To }); offset >= 0 {
			cells[pairedCount], cells[pairedCount+offset] = cells[pairedCount+offset], cells[pairedCount]
			cells[pairedCount+1], cells[index] = cells[index], cells[pairedCount+1]
			pairedCount += 2
		}
	}
}

// GetNextSendTime returns when SendDueCells is next due.
func (relay *Relay) GetNextSendTime() clock.Local {
	if len(relay.groups) == 0 {
		return clock.Never
	}
	return relay.groups[0].sendAt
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

// GetUploadExcess returns by how much a batch in a crowded pool outlasts the sending part of its slot.
func (relay *Relay) GetUploadExcess() time.Duration {
	const crowdingFactor, cellWireSize = 1.4, wire.CellBodySize * 3 / 2
	parameters := &relay.Roster.Parameters
	duration := relay.Uplink.GetDuration(int(max(relay.firstPoolCrowding, 1) * crowdingFactor * cellWireSize * relay.Schedule.GetMeanBatchSize(1)))
	// Batches vary, and the duties of different rounds can overlap.
	return max(duration-roster.ToDuration(parameters.SlotMs-parameters.GuardMs), 0) * 5 / 2
}
