package node

import "treecast/internal/format/clock"

// HandleKeyRefusal implements Core. Relays that were revoked while they were down can be a majority of their own roster.
func (node *Node) HandleKeyRefusal(now clock.Local, serialInForce uint64) {
	node.advanceTime(now)
	node.rosters.SetKeyRefusal(serialInForce)
}
