package availability

import "treecast/internal/format/clock"

// The pace is a stride: members emit trees in the rounds whose number it divides. All take
// it from one bitmap, because a member with a pace of its own would stand out.
const (
	// MaxOverloadStride is the most by which the monitor slows the trees of overloaded hosts. Only a quiet network has a longer stride.
	MaxOverloadStride = 3
	// overloadedSeconds after the issue of a bitmap, the next is active even after a failover.
	overloadedSeconds = 10
	// BusyRate is the broadcasts per second from which a network is not quiet. That
	// is more than one desk's trees can carry, so no single sender sets the pace.
	BusyRate = 4
	// From refusalRate on, a directory countersigns no stride of a quiet network. An honest monitor has seen BusyRate by then.
	refusalRate = 4 * BusyRate
)

// GetStride returns the stride of the round at start. It is 1 while the monitor is down, unless IsMonitorOverloaded.
func (tracker *Tracker) GetStride(start clock.Network) int {
	stride := 1
	if tracker.IsMonitorOverloaded(start) {
		stride = MaxOverloadStride
	}
	if bitmap := tracker.GetCurrent(start); bitmap != nil {
		stride = max(stride, bitmap.Stride())
	}
	return min(stride, tracker.Roster.Parameters.GetQuietStride())
}

// IsMonitorOverloaded reports whether the bitmaps have stopped on busy hosts. An overload stops the directories first, and
// only a longer stride could end it, so all nodes then take that from the last bitmap.
func (tracker *Tracker) IsMonitorOverloaded(start clock.Network) bool {
	bitmap := tracker.GetActive(start)
	return bitmap.AreHostsBusy() && bitmap.Serial()+overloadedSeconds <= getSecond(start)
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
