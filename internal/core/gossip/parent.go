package gossip

import (
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
)

// A neighbor can promise any time, so a node times its parents' pushes against the public time of the release.
const (
	// A push takes hopDelay and transitPercent of a round trip, which includes the mean delay of lost packets.
	hopDelay       = 5 * time.Millisecond
	transitPercent = 75
	// firstHopDuration is about the time from an entry relay's first push until its children push.
	firstHopDuration = 85 * time.Millisecond
	// A node leaves a working parent for a gain of minRouteGain, and only in one of switchDivisor rounds, because
	// all neighbors of an idle uplink would otherwise subscribe at once. It does not wait once the link's lateness exceeds maxTrustedLateness.
	minRouteGain       = 15 * time.Millisecond
	switchDivisor      = 4
	maxTrustedLateness = 125 * time.Millisecond
	// A link's lateness is the moving average, over one push per stripe, of their delay beyond latenessTolerance. A missing
	// push counts as arriving at missArrival. It decays by one part in latenessDecayDivisor per round, so that the link is tried again.
	latenessTolerance    = 75 * time.Millisecond
	missArrival          = 3 * time.Second
	latenessDecayDivisor = 128
	// Each miss delays the node's own promises for that stripe by missPenaltyStep, so that it does not pass on a false one.
	// A push leaves one part in missPenaltyDivisor of that, and a round removes one in missPenaltyDecayDivisor.
	missPenaltyStep         = 300 * time.Millisecond
	missPenaltyDivisor      = 4
	missPenaltyDecayDivisor = 16
)

// getPromisedArrival returns when a stripe arrives from the neighbor if its wire.Route is true.
func (neighbor *link) getPromisedArrival(index int) time.Duration {
	return neighbor.getRoute(index).Departure.Duration() + neighbor.minLatency*transitPercent/100 + hopDelay
}

// estimateArrival returns when a stripe would arrive from neighbor, or noRoute. After a miss, a neighbor
// counts only once it has offered something, which excludes at once all those that withhold everything.
func (gossip *Gossip) estimateArrival(neighbor *link, index int) time.Duration {
	if neighbor.getRoute(index).Departure == 0 || neighbor.routes.isAbsent || neighbor.routes.offeredAt.Add(gossip.deadline+neighbor.getMaxOfferDeferral()) < gossip.missedAt {
		return noRoute
	}
	arrival := neighbor.getPromisedArrival(index) + neighbor.routes.lateness
	// Only an entry relay can push before a second hop. So no false promise takes its children, from which offers start if all other routes fail.
	lead := gossip.getGatherDelay() + firstHopDuration - neighbor.getRoute(index).Departure.Duration()
	if lead > 0 && !slices.Contains(gossip.stripes[index].entryRelays, neighbor.peer) {
		arrival += lead
	}
	if arrival < gossip.deadline {
		return arrival
	}
	return noRoute
}

// updateRoutes runs at the deadline of each round that an overload does not skip, so that no change falls between its pushes, and its offers carry the changes.
func (gossip *Gossip) updateRoutes(now clock.Instant) {
	if gossip.nextUpdateAt = clock.Never; len(gossip.stripes) == 0 {
		return
	}
	gossip.updateLateness(now.Network)
	gossip.selectPromptLinks(now.Local)
	for index := range gossip.stripes {
		s := &gossip.stripes[index]
		s.missPenalty -= s.missPenalty / missPenaltyDecayDivisor
		s.previousCount, s.pushedCount, s.pulledCount, s.missLateness = s.pushedCount, 0, 0, 0
		gossip.selectParent(now.Local, index)
		gossip.selectSecondParent(now.Local, index)
	}
	round, deadline := gossip.findNextDeadline(now.Network.Add(gossip.timetable.RoundDuration() / 4))
	gossip.slotExtension = gossip.timetable.GetSlotExtension(round)
	gossip.updatedAt, gossip.nextUpdateAt = now.Local, gossip.roundUpToAnnounceTick(now.ToLocal(deadline))
}

// updateLateness removes what three quarters of the links share. That comes from failures further up, and would end all routes.
func (gossip *Gossip) updateLateness(now clock.Network) {
	values, absence := make([]time.Duration, 0, maxInboundLinkCount), gossip.Availability.GetActive(now).Absence()
	for _, neighbor := range gossip.links {
		state := &neighbor.routes
		state.lateness -= state.lateness / latenessDecayDivisor
		if state.isAbsent = absence.Contains(neighbor.peer); !state.isAbsent && len(state.received.Stripes) > 0 {
			values = append(values, state.lateness)
		}
	}
	if len(values) == 0 {
		return
	}
	slices.Sort(values)
	for _, neighbor := range gossip.links {
		neighbor.routes.lateness = max(neighbor.routes.lateness-values[len(values)/4], 0)
	}
}

// selectParent also sets the stripe's arrival.
func (gossip *Gossip) selectParent(now clock.Local, index int) {
	s, best := &gossip.stripes[index], (*link)(nil)
	switch s.arrival, gossip.isPlanned = noRoute, false; {
	case !gossip.takesPushes():
	case s.isEntryRelay:
		s.arrival = gossip.getGatherDelay()
	default:
		best, s.arrival = gossip.findBestParent(index)
	}
	if best == s.parent {
		return
	}
	if best == s.secondParent || best == nil {
		gossip.moveSubscription(now, index, &s.secondParent, nil)
	}
	gossip.moveSubscription(now, index, &s.parent, best)
	s.subscribedAt, s.missLateness = now, 0
	gossip.Counters.Increment(counter.ParentChanged)
}

func (gossip *Gossip) moveSubscription(now clock.Local, index int, parent **link, next *link) {
	if *parent == next {
		return
	}
	for _, changed := range [...]*link{*parent, next} {
		if changed != nil {
			changed.routes.subscriptions ^= 1 << index
		}
	}
	*parent = next
	gossip.scheduleAnnounce(now)
}

// selectSecondParent gives a directory each stripe twice. One that is late there misses its round's checkpoint, and is accepted a second later.
func (gossip *Gossip) selectSecondParent(now clock.Local, index int) {
	s, best, bestArrival := &gossip.stripes[index], (*link)(nil), noRoute
	if s.parent != nil && gossip.isDirectory() {
		for _, neighbor := range gossip.links {
			arrival := gossip.estimateArrival(neighbor, index)
			if neighbor == s.secondParent && arrival < noRoute {
				arrival -= minRouteGain
			} else if neighbor.routes.subscriptions.Count() >= gossip.getMaxSubscriptionCount() {
				continue
			}
			if neighbor.peer != s.parent.peer && arrival < bestArrival {
				best, bestArrival = neighbor, arrival
			}
		}
	}
	gossip.moveSubscription(now, index, &s.secondParent, best)
}

func (gossip *Gossip) findBestParent(index int) (best *link, bestArrival time.Duration) {
	bestArrival, limit := noRoute, noRoute
	if parent := gossip.stripes[index].parent; parent != nil {
		if bestArrival = gossip.estimateArrival(parent, index); bestArrival < noRoute {
			best, limit = parent, bestArrival-minRouteGain
		}
	}
	if best != nil && best.routes.lateness <= maxTrustedLateness && gossip.Random.IntN(switchDivisor) != 0 {
		return best, bestArrival
	}
	for _, neighbor := range gossip.links {
		if arrival := gossip.estimateArrival(neighbor, index); arrival < limit && neighbor.routes.subscriptions.Count() < gossip.getMaxSubscriptionCount() {
			best, bestArrival, limit = neighbor, arrival, arrival
		}
	}
	return best, bestArrival
}

// addArrival takes the time from a release until the parent pushed a stripe, and returns the change of its lateness.
func (gossip *Gossip) addArrival(index int, arrival time.Duration) time.Duration {
	neighbor := gossip.stripes[index].parent
	sample := max(arrival-neighbor.getPromisedArrival(index)-latenessTolerance, 0)
	change := (sample - neighbor.routes.lateness) / time.Duration(len(gossip.stripes))
	neighbor.routes.lateness += change
	return change
}

// recordPush times the first message that the parent has pushed in each round.
func (gossip *Gossip) recordPush(now clock.Local, index int, origin clock.Local) {
	s := &gossip.stripes[index]
	if s.pushedCount++; origin > s.subscribedAt && origin > s.measuredAt {
		if s.missLateness > 0 && now.Sub(origin) > gossip.deadline {
			s.parent.routes.lateness, s.missPenalty = max(s.parent.routes.lateness-s.missLateness, 0), max(s.missPenalty-missPenaltyStep, 0)
		}
		s.missLateness = 0
		s.measuredAt, s.missPenalty = now, s.missPenalty/missPenaltyDivisor
		gossip.addArrival(index, now.Sub(origin))
	}
}

// recordPull counts a miss once per round if offers supply more of a stripe than its parent has. Fewer
// messages are no evidence, because a leaf can keep its own from the entry relays.
func (gossip *Gossip) recordPull(now clock.Local, index int) {
	s := &gossip.stripes[index]
	if s.pulledCount++; s.pulledCount == 1 && gossip.countStripes(func(other *stripe) bool { return other.pulledCount > 0 }) >= minFailedStripeCount {
		gossip.startRepair(now)
	}
	if s.pulledCount != max(s.previousCount, s.pushedCount)+1 || s.parent == nil || now.Sub(s.subscribedAt) < gossip.deadline {
		return
	}
	gossip.Counters.Increment(counter.PushMissed)
	s.missLateness = gossip.addArrival(index, missArrival)
	gossip.missedAt, s.missPenalty = now, min(s.missPenalty+missPenaltyStep, maxDeadline)
}
