package operator

import "time"

// maxUnlinkedGrowthFactor keeps the running relays a share that random dials find within seconds.
const maxUnlinkedGrowthFactor = 8

// isAwaitingFirstContact postpones a much larger roster, by up to catchUpTimeout, until the directory node has links.
// New relays start only once its neighbors have their roster, and among them its dials would miss the running ones.
func (state *publication) isAwaitingFirstContact(now time.Time) bool {
	return state.isFirstRun && !state.hasReachedNetwork && state.newest != nil &&
		state.network.JoinCount > uint64(maxUnlinkedGrowthFactor*state.newest.RelayCount()) &&
		now.Sub(state.network.PublishedAt).Abs() < catchUpTimeout
}
