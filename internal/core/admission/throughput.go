package admission

const (
	// usableShare of what saturated uplinks carry is the capacity. With toleratedLoad, the rest serves the history of returning nodes.
	usableShare = 0.7
	// The estimate falls by peakDecay in each congested update, unless the rate renews it, and rises by recoveryGrowth in any other.
	peakDecay      = 0.98
	recoveryGrowth = 1.01
	// A backlog at under minCapacityShare of max_broadcast_rate has another cause than the load.
	minCapacityShare = 1.0 / 16
)

// throughput estimates the broadcasts per second that gossip carries. With large messages or thin
// uplinks, that is less than max_broadcast_rate, and only congestion shows it.
type throughput struct {
	// rate is 0 while no congestion limits the capacity.
	rate         float64
	wasCongested bool
}

func (t *throughput) update(observedRate, maxRate float64, isCongested bool) {
	switch {
	case isCongested && t.wasCongested:
		t.rate = max(t.rate*peakDecay, observedRate)
	case isCongested:
		t.rate = observedRate
	case t.rate*usableShare < maxRate:
		t.rate *= recoveryGrowth
	default:
		t.rate = 0
	}
	t.wasCongested = isCongested
}

func (t *throughput) getCapacity(maxRate float64) float64 {
	if t.rate == 0 {
		return maxRate
	}
	return min(max(usableShare*t.rate, minCapacityShare*maxRate), maxRate)
}
