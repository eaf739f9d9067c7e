package availability

import "treecast/internal/format/clock"

// The pace is a stride: members emit trees in the rounds whose number it divides. All take
// it from one bitmap, because a member with a pace of its own would stand out.
const (
	// MaxOverloadStride is the most by which the monitor slows the trees of overloaded hosts. Only a quiet network has a longer stride.
	MaxOverloadStride = 3
	// BusyRate is the broadcasts per second from which a network is not quiet. That
	// is more than one desk's trees can carry, so no single sender sets the pace.
	BusyRate = 4
	// From refusalRate on, a directory countersigns no stride of a quiet network. An honest monitor has seen BusyRate by then.
	refusalRate = 4 * BusyRate
)

// GetStride returns the stride of the round at start. It is 1 while the monitor is down.
func (tracker *Tracker) GetStride(start clock.Network) int {
	bitmap := tracker.GetCurrent(start)
	if bitmap == nil {
		return 1
	}
	return min(bitmap.Stride(), tracker.Roster.Parameters.GetQuietStride())
}

// HasTrees reports whether the members emit trees in round, which begins at start.
func (tracker *Tracker) HasTrees(start clock.Network, round uint64) bool {
	return round%uint64(tracker.GetStride(start)) == 0
}

// SetBroadcastRate takes the network's recent broadcasts per second.
func (tracker *Tracker) SetBroadcastRate(rate float64) { tracker.broadcastRate = rate }

// GetBroadcastRate returns the value of SetBroadcastRate.
func (tracker *Tracker) GetBroadcastRate() float64 { return tracker.broadcastRate }

// isStridePlausible keeps a corrupt monitor from cutting the capacity of a busy network by more than MaxOverloadStride.
func (tracker *Tracker) isStridePlausible(proposal *Bitmap) bool {
	return proposal.Stride() <= MaxOverloadStride || tracker.broadcastRate < refusalRate
}
