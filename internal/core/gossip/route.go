package gossip

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// The trees are a distance vector. A node promises each neighbor the time at which it would push each stripe to it, behind
// its present children, and the neighbor subscribes where it expects the stripe first (parent.go). That needs no
// messages, and gives each uplink children in proportion to its rate.
const (
	// noRoute is the arrival of a stripe that no neighbor can push before its offers.
	noRoute = maxDeadline
	// plannedRoundSize is the bytes of a round for which departures are calculated, so that the trees do not change with the load.
	plannedRoundSize = 800 << 10
	// maxWeight is the wire.Route.Weight of the largest network.
	maxWeight = 20
	// A directory claims directoryWeight, so that it is served early, because a round is listed at a fixed time.
	directoryWeight = 7
	// A link has at most one in subscriptionDivisor stripes in each direction, which is the share of the offers that it may request.
	subscriptionDivisor = 3
)

// routeLink is the state of the subscriptions on one link.
type routeLink struct {
	// received and sent are the latest of each direction. They share their slices with frames.
	received, sent wire.Routes
	sentAt         clock.Local
	// subscriptions and defersOffers are this node's.
	subscriptions wire.StripeSet
	defersOffers  bool
	// lateness is added to the neighbor's promises.
	lateness time.Duration
	// offeredAt is the time of the neighbor's latest offer.
	offeredAt clock.Local
	// isAbsent: the monitor leaves the neighbor out of the relay trees.
	isAbsent bool
}

// isChanged reports whether the neighbor has yet to learn what this node asks of it.
func (state *routeLink) isChanged() bool {
	return state.subscriptions != state.sent.Subscriptions || state.sent.DefersOffers && !state.defersOffers
}

// getRoute returns the neighbor's route of a stripe, which is zero if it takes no pushes.
func (neighbor *link) getRoute(index int) wire.Route {
	if len(neighbor.routes.received.Stripes) == 0 {
		return wire.Route{}
	}
	return neighbor.routes.received.Stripes[index]
}

func (gossip *Gossip) getMaxSubscriptionCount() int {
	return (len(gossip.stripes) + subscriptionDivisor - 1) / subscriptionDivisor
}

func (gossip *Gossip) handleRoutes(neighbor *link, routes *wire.Routes) error {
	switch {
	case routes == nil:
	case len(routes.Stripes) != len(gossip.stripes) || routes.Subscriptions>>len(gossip.stripes) != 0: // It takes no pushes, or has another roster.
		gossip.setRoutes(neighbor, wire.Routes{})
	case routes.Subscriptions.Count() > gossip.getMaxSubscriptionCount():
		return fmt.Errorf("%d stripes are subscribed; the limit is %d", routes.Subscriptions.Count(), gossip.getMaxSubscriptionCount())
	default:
		gossip.setRoutes(neighbor, *routes)
	}
	return nil
}

func (gossip *Gossip) setRoutes(neighbor *link, routes wire.Routes) {
	changed := routes.Subscriptions ^ neighbor.routes.received.Subscriptions
	for index := 0; changed>>index != 0; index++ {
		switch s := &gossip.stripes[index]; {
		case !changed.Contains(index):
		case routes.Subscriptions.Contains(index):
			s.children = append(s.children, neighbor)
		default:
			s.children = slices.DeleteFunc(s.children, func(child *link) bool { return child == neighbor })
		}
	}
	neighbor.routes.received, gossip.isPlanned = routes, false
}

// removeRoutes replaces a link that has been removed.
func (gossip *Gossip) removeRoutes(now clock.Local, neighbor *link) {
	gossip.setRoutes(neighbor, wire.Routes{})
	gossip.pushes = slices.DeleteFunc(gossip.pushes, func(queued queuedPush) bool { return queued.child == neighbor })
	for index := range gossip.stripes {
		if s := &gossip.stripes[index]; s.secondParent == neighbor {
			s.secondParent = nil
		} else if s.parent == neighbor {
			gossip.selectParent(now, index)
		}
	}
}

// getStripeDuration returns the time that the uplink needs for one child of one stripe, beside its cells.
func (gossip *Gossip) getStripeDuration() time.Duration {
	// Coarse steps keep the promises from changing in every round.
	const stepCount = 8
	return gossip.Uplink.GetDuration(plannedRoundSize/len(gossip.stripes)) * stepCount / time.Duration(max(stepCount-int(gossip.loads.control*stepCount), 1))
}

// planDepartures queues the stripes for the uplink in the order of their arrivals, and the children of each by the size of their subtrees.
func (gossip *Gossip) planDepartures() {
	if gossip.isPlanned {
		return
	}
	keys := make([]int, 0, roster.MaxStripeCount)
	for index := range gossip.stripes {
		s, nodeCount := &gossip.stripes[index], uint(1)
		slices.SortStableFunc(s.children, func(a, b *link) int { return cmp.Compare(b.getRoute(index).Weight, a.getRoute(index).Weight) })
		for _, child := range s.children {
			nodeCount += 3 << min(child.getRoute(index).Weight, maxWeight) / 4 // That is the middle of the weight's range.
		}
		keys, s.weight = append(keys, int(s.arrival/time.Millisecond)*roster.MaxStripeCount+index), uint8(bits.Len(nodeCount))
	}
	slices.Sort(keys)
	var idleAt time.Duration
	for _, key := range keys {
		s := &gossip.stripes[key%roster.MaxStripeCount]
		s.departure = max(s.arrival, idleAt)
		idleAt = s.departure + time.Duration(len(s.children))*gossip.getStripeDuration()
	}
	gossip.isPlanned = true
}

// addRoutes adds the link's wire.Routes to its frame if they have changed. Only new subscriptions are sent more than once per round.
func (gossip *Gossip) addRoutes(now clock.Local, neighbor *link) {
	state := &neighbor.routes
	if !state.isChanged() && state.sentAt >= gossip.updatedAt {
		return
	}
	stripes := gossip.appendRoutes(make([]wire.Route, 0, roster.MaxStripeCount), neighbor)
	if state.sentAt = now; state.isChanged() || state.defersOffers != state.sent.DefersOffers || !slices.Equal(stripes, state.sent.Stripes) {
		state.sent = wire.Routes{Subscriptions: state.subscriptions, DefersOffers: state.defersOffers, Stripes: append([]wire.Route(nil), stripes...)}
		gossip.getFrame(neighbor).Routes = new(state.sent)
	}
}

// appendRoutes promises nothing at a directory, whose uplink is kept for the chain.
func (gossip *Gossip) appendRoutes(routes []wire.Route, neighbor *link) []wire.Route {
	if len(gossip.stripes) == 0 || !gossip.takesPushes() {
		return routes
	}
	gossip.planDepartures()
	isServed, stripeDuration := len(neighbor.routes.received.Stripes) > 0 && !gossip.isDirectory() && !gossip.isRosterOutdated, gossip.getStripeDuration()
	ownWeight := uint8(1)
	if gossip.isDirectory() {
		ownWeight = directoryWeight
	}
	for index := range gossip.stripes {
		s := &gossip.stripes[index]
		if !isServed {
			routes = append(routes, wire.Route{Weight: ownWeight})
			continue
		}
		route, rank := wire.Route{Weight: s.weight}, 0
		for rank < len(s.children) && s.children[rank] != neighbor && s.children[rank].getRoute(index).Weight >= neighbor.getRoute(index).Weight {
			rank++
		}
		if departure := s.departure + s.missPenalty + time.Duration(rank+1)*stripeDuration; departure < gossip.deadline && s.parent != neighbor {
			route.Departure = wire.NewDelay(departure)
		}
		routes = append(routes, route)
	}
	return routes
}
