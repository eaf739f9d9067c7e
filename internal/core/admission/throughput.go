package admission

const (
	// usableShare of what saturated uplinks carry is the capacity. With toleratedLoad, the rest serves the history of returning nodes.
	usableShare = 0.7
	// The estimate falls by peakDecay in each saturated update, unless the rate renews it, and rises by recoveryGrowth in any other.
	peakDecay      = 0.98
	recoveryGrowth = 1.01
	// A backlog at under minCapacityShare of max_broadcast_rate has another cause than the load.
	minCapacityShare = 1.0 / 16
	// The uplinks count as saturated once the updates with a backlog lead the others by saturatedCount. After
	// a stall of the links, the backlog drains sooner.
	saturatedCount = 8
)

// throughput estimates the broadcasts per second that gossip carries. With large messages or thin
// uplinks, that is less than max_broadcast_rate, and only a lasting backlog shows it.
type throughput struct {
	// rate is 0 while nothing limits the capacity.
	rate float64
	// backlogCount is at most 2*saturatedCount.
	backlogCount int
	isSaturated  bool
}

// update takes the network's rate, max_broadcast_rate, and whether the node lags.
func (t *throughput) update(observedRate, maxRate float64, isLagging bool) {
	hasBacklog, wasSaturated := isLagging && observedRate >= minCapacityShare*maxRate, t.isSaturated
	if hasBacklog {
		t.backlogCount = min(t.backlogCount+1, 2*saturatedCount)
	} else {
		t.backlogCount = max(t.backlogCount-1, 0)
	}
	switch t.isSaturated = hasBacklog && t.backlogCount >= saturatedCount; {
	case t.isSaturated && wasSaturated:
		t.rate = max(t.rate*peakDecay, observedRate)
	case t.isSaturated:
		t.rate = observedRate
	case t.rate*usableShare < maxRate:
		t.rate *= recoveryGrowth
	default:
		t.rate = 0
	}
}

func (t *throughput) getCapacity(maxRate float64) float64 {
	if t.rate == 0 {
		return maxRate
	}
	return min(max(usableShare*t.rate, minCapacityShare*maxRate), maxRate)
}
