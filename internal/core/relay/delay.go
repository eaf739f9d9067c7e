package relay

import (
	"slices"

	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// delayedCells wait for the start of slot. The batch limit and the longest delay bound them.
type delayedCells struct {
	slot  schedule.Slot
	cells []wire.AddressedPacket
}

// storeDelayedCells stores the cells that belong to a later round, and returns the others.
func (relay *Relay) storeDelayedCells(duties *schedule.Schedule, cells []wire.AddressedPacket) []wire.AddressedPacket {
	return slices.DeleteFunc(cells, func(child wire.AddressedPacket) bool {
		cell := child.Packet.Cell
		if cell.Delay == 0 {
			return false
		}
		slot := duties.GetSlot(cell.Round, int(cell.Layer))
		index := slices.IndexFunc(relay.delayed, func(waiting delayedCells) bool { return waiting.slot == slot })
		if index < 0 {
			index = len(relay.delayed)
			relay.delayed = append(relay.delayed, delayedCells{slot: slot})
		}
		relay.delayed[index].cells = append(relay.delayed[index].cells, child)
		return true
	})
}

// scheduleDelayedCells passes the delayed cells whose slot has begun to the pacer.
func (relay *Relay) scheduleDelayedCells(now clock.Instant) {
	relay.delayed = slices.DeleteFunc(relay.delayed, func(waiting delayedCells) bool {
		if now.Network < waiting.slot.Start {
			return false
		}
		relay.scheduleCells(now, waiting.slot, waiting.cells)
		return true
	})
}
