package node_test

import (
	"bytes"
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// interference is a set of things that a parent does to the cells that it sends.
type interference uint8

const (
	changeCells interference = 1 << iota
	delayCells
	replayCells
	replayAfterRestart
)

// interferer applies an interference to the cells that a relay receives.
type interferer struct {
	*tap
	kinds     interference
	duties    *schedule.Schedule
	cellCount int
	held      []heldCell
}

type heldCell struct {
	cell  *wire.Cell
	from  roster.Index
	dueAt clock.Network
}

func newInterferer(inner *tap, config node.Config, kinds interference) *interferer {
	created := &interferer{tap: inner, kinds: kinds, duties: schedule.New(config.Roster)}
	if kinds&replayAfterRestart != 0 {
		for _, cell := range inner.eligibleCells {
			// A parent that is on duty, so that only the replay can be the cause of a drop.
			parent := config.Self
			if cell.Layer > 1 {
				parent = findParent(created.duties, cell)
			}
			created.held = append(created.held, heldCell{cell, parent, 0})
		}
	}
	return created
}

func findParent(duties *schedule.Schedule, cell *wire.Cell) roster.Index {
	return duties.GetPoolMember(cell.Round, int(cell.Layer)-1, 0)
}

func (i *interferer) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	cell := packet.Cell
	if cell == nil || cell.Layer == layerCount {
		i.tap.HandlePacket(now, from, packet)
		return
	}
	slot := i.duties.GetSlot(cell.Round, int(cell.Layer))
	i.cellCount++
	switch kind := i.kinds & (1 << (i.cellCount % 8)); kind {
	case changeCells:
		i.inject(now, from, changeCell(*cell, i.cellCount/8))
	case delayCells:
		i.held = append(i.held, heldCell{cell, from, slot.End})
	default:
		i.eligibleCells = append(i.eligibleCells, cell)
		i.tap.HandlePacket(now, from, packet)
		if kind == replayCells {
			i.inject(now, from, cell)
			i.held = append(i.held, heldCell{cell, from, slot.End})
		}
	}
}

// Tick injects the held cells before the core runs, so a late cell still finds its batch open.
func (i *interferer) Tick(now clock.Local) {
	if len(i.held) > 0 {
		status := i.GetStatus(now)
		i.held = slices.DeleteFunc(i.held, func(held heldCell) bool {
			isDue := status.IsReady && status.Time.Network >= held.dueAt
			if isDue {
				i.inject(now, held.from, held.cell)
			}
			return isDue
		})
	}
	i.tap.Tick(now)
}

func (i *interferer) inject(now clock.Local, from roster.Index, cell *wire.Cell) {
	i.interferedCount++
	i.tap.HandlePacket(now, from, wire.Packet{Cell: cell})
}

// changeCell alters one field of cell, which variant selects.
func changeCell(cell wire.Cell, variant int) *wire.Cell {
	cell.Header, cell.Body = bytes.Clone(cell.Header), bytes.Clone(cell.Body)
	switch variant % 3 {
	case 0:
		cell.Body[variant*997%len(cell.Body)] ^= 1
	case 1:
		cell.Header[variant*37%len(cell.Header)] ^= 1
	default:
		cell.Round++
	}
	return &cell
}
