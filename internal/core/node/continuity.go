package node

import (
	"treecast/internal/core/follower"
	"treecast/internal/format/clock"
)

// continuity is the period in which the process's memory cannot have been rolled back, so that the node still has every
// head that it has confirmed in it. Lost links do not end it. A jump of a clock does, as after a machine's snapshot is restored.
type continuity struct {
	startedAt  clock.Local
	observedAt clock.Instant
}

func (state *continuity) observeTime(now clock.Instant) {
	if max(now.Local.Sub(state.observedAt.Local), now.Network.Sub(state.observedAt.Network)) > follower.StaleTimeout {
		state.startedAt = now.Local
	}
	state.observedAt = now
}

// getFollowedSince returns ChainStatus.FollowedSince. Without synchronization, a jump of network time may be imminent.
func (node *Node) getFollowedSince(now clock.Local) clock.Network {
	state, instant := node.continuity, node.clock.GetInstant(now)
	if state.observeTime(instant); !node.clock.IsSynchronized() {
		return instant.Network
	}
	return instant.Network.Add(state.startedAt.Sub(now))
}
