package relay

import "treecast/internal/format/wire"

// HoldPathOrder is HandlePathOrder without its checks.
func (relay *Relay) HoldPathOrder(order *wire.PathOrder) {
	relay.orders[order.Round%uint64(len(relay.orders))] = heldOrder{order, relay.findGeneration(order.Round)}
}
