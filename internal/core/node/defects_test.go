package node_test

import (
	"bytes"
	"slices"

	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/seedtest"
)

// defect breaks a core on purpose, to show that a check on its traffic can fail.
type defect func(core node.Core, captured *capture) node.Core

// actionEditor changes the actions of a core.
type actionEditor struct {
	node.Core
	edit func(actions *node.Actions)
}

func (editor actionEditor) TakeActions() node.Actions {
	actions := editor.Core.TakeActions()
	editor.edit(&actions)
	return actions
}

// editCells returns a core that sends what replace returns in place of each cell.
func editCells(core node.Core, replace func(sent wire.AddressedPacket) []wire.AddressedPacket) node.Core {
	return actionEditor{core, func(actions *node.Actions) {
		var packets []wire.AddressedPacket
		for _, sent := range actions.Packets {
			if sent.Packet.Cell == nil {
				packets = append(packets, sent)
			} else {
				packets = append(packets, replace(sent)...)
			}
		}
		actions.Packets = packets
	}}
}

// editSenderCells is editCells for the first-layer cells of a node that has submitted.
func editSenderCells(replace func(to roster.Index, cell wire.Cell) []wire.AddressedPacket) defect {
	return func(core node.Core, captured *capture) node.Core {
		return editCells(core, func(sent wire.AddressedPacket) []wire.AddressedPacket {
			if sent.Packet.Cell.Layer > 1 || len(captured.ownMessages) == 0 {
				return []wire.AddressedPacket{sent}
			}
			return replace(sent.To, *sent.Packet.Cell)
		})
	}
}

var sendExtraProbes = editSenderCells(func(to roster.Index, cell wire.Cell) []wire.AddressedPacket {
	return append(addressCell(to, cell), wire.AddressedPacket{To: to, Packet: wire.Packet{Probe: &wire.Probe{}}})
})

func addressCell(to roster.Index, cell wire.Cell) []wire.AddressedPacket {
	return []wire.AddressedPacket{{To: to, Packet: wire.Packet{Cell: &cell}}}
}

var (
	sendExtraCopies = editSenderCells(func(to roster.Index, cell wire.Cell) []wire.AddressedPacket {
		return slices.Repeat(addressCell(to, cell), 2)
	})
	sendLargerCells = editSenderCells(func(to roster.Index, cell wire.Cell) []wire.AddressedPacket {
		cell.Header = append(slices.Clip(cell.Header), 0)
		return addressCell(to, cell)
	})
	sendInAnotherSlot = editSenderCells(func(to roster.Index, cell wire.Cell) []wire.AddressedPacket {
		cell.Round++
		return addressCell(to, cell)
	})
)

// leakInputBytes copies 8 bytes of an input of the batch into each forwarded cell.
func leakInputBytes(core node.Core, captured *capture) node.Core {
	return editCells(core, func(sent wire.AddressedPacket) []wire.AddressedPacket {
		cell := *sent.Packet.Cell
		if index := slices.IndexFunc(captured.cellsIn, func(input *wire.Cell) bool {
			return getDuty(input) == duty{cell.Round, cell.Layer - 1}
		}); index >= 0 {
			cell.Body = bytes.Clone(cell.Body)
			copy(cell.Body[1001:], captured.cellsIn[index].Header[3:11])
		}
		return addressCell(sent.To, cell)
	})
}

// forwardInArrivalOrder undoes the shuffle.
func forwardInArrivalOrder(core node.Core, captured *capture) node.Core {
	queues, queuedCount := map[duty][]wire.AddressedPacket{}, 0
	return editCells(core, func(sent wire.AddressedPacket) []wire.AddressedPacket {
		for ; queuedCount < len(captured.cellsIn); queuedCount++ {
			for _, child := range captured.peelChildren(captured.cellsIn[queuedCount]) {
				queues[getDuty(child.Packet.Cell)] = append(queues[getDuty(child.Packet.Cell)], child)
			}
		}
		if queue := queues[getDuty(sent.Packet.Cell)]; len(queue) > 0 {
			sent, queues[getDuty(sent.Packet.Cell)] = queue[0], queue[1:]
		}
		return []wire.AddressedPacket{sent}
	})
}

// droppedCellForwarder forwards the cells that its core drops.
type droppedCellForwarder struct {
	node.Core
	*capture
	extra []wire.AddressedPacket
}

func forwardDroppedCells(core node.Core, captured *capture) node.Core {
	return &droppedCellForwarder{Core: core, capture: captured}
}

func (f *droppedCellForwarder) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	acceptedCount := f.GetStatus(now).Counters[counter.CellAccepted]
	f.Core.HandlePacket(now, from, packet)
	if packet.Cell == nil || packet.Cell.Layer == layerCount || f.GetStatus(now).Counters[counter.CellAccepted] > acceptedCount {
		return
	}
	children := f.peelChildren(packet.Cell)
	if children == nil {
		unpeeled := *packet.Cell
		unpeeled.Layer = layerCount
		children = addressCell(from, unpeeled)
	}
	f.extra = append(f.extra, children...)
}

func (f *droppedCellForwarder) TakeActions() node.Actions {
	actions := f.Core.TakeActions()
	actions.Packets, f.extra = append(actions.Packets, f.extra...), nil
	return actions
}

// gossipOwnMessages adds each stored message to gossip frames through add, which
// gets the salt of the link's neighbor.
func gossipOwnMessages(add func(frame *wire.Frame, own *message.Message, salt message.Salt)) defect {
	return func(core node.Core, captured *capture) node.Core {
		return actionEditor{core, func(actions *node.Actions) {
			if actions.OutboxWrite == nil {
				return
			}
			stored := messageSet{}
			stored.addPending(actions.OutboxWrite)
			for link, salt := range seedtest.IterateMap(captured.getNeighborSalts()) {
				for id, own := range seedtest.IterateMap(stored) {
					if captured.ownMessages[id] == nil {
						frame := &wire.Frame{}
						add(frame, own, salt)
						actions.Frames = append(actions.Frames, wire.AddressedFrame{Link: link, Frame: frame})
					}
				}
			}
		}}
	}
}

var (
	announceOwnMessages = gossipOwnMessages(func(frame *wire.Frame, own *message.Message, salt message.Salt) {
		frame.Offers = []wire.Offer{{Hour: own.Hour(), Short: own.Fingerprint().Key(salt).Short}}
	})
	pushOwnMessages = gossipOwnMessages(func(frame *wire.Frame, own *message.Message, _ message.Salt) {
		frame.Bodies = []*message.Message{own}
	})
)
