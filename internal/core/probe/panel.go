package probe

import (
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// Each new peer takes an entry in the NAT table of the desk's router. So most probes go to a panel of earlier random
// draws, which is replaced slowly. Chance can leave too many silent relays in a panel, so a node without a majority replaces it from a reserve.
const (
	// A panel's reachable share is that of the network with a standard error of at most 4.4 points.
	panelSize = 128
	// A node opens one flow for probes in flowInterval, and can save flowReserve of them.
	flowInterval = 4 * time.Second
	flowReserve  = 256
)

// panel holds the latest distinct relays that were drawn uniformly, oldest first.
type panel struct {
	entries []*panelEntry
	// spentUntil is the time at which the reserve is full again.
	spentUntil clock.Local
}

type panelEntry struct {
	relay roster.Index
	// gateways is empty unless relay is an outbound one. The first has forwarded its latest reply, or is random.
	gateways []roster.Index
	// answeredAt is the time of its latest reply, and missedAt that at which its latest unanswered probe was sent.
	answeredAt, missedAt clock.Local
}

// ListUnreachable returns the relays of the panel that have sent no reply since their latest unanswered probe.
func (prober *Prober) ListUnreachable() (relays []roster.Index) {
	for _, entry := range prober.panel.entries {
		if entry.missedAt > entry.answeredAt {
			relays = append(relays, entry.relay)
		}
	}
	return relays
}

// canHoldAll reports whether every result of drawRelay is uniform among the relays of members.
func canHoldAll(members *roster.Roster) bool { return members.RelayCount() <= panelSize }

// drawRelay returns a uniformly random relay if isUniform, or if it can afford the flow. Otherwise it returns one of the panel.
func (held *panel) drawRelay(now clock.Local, members *roster.Roster, random *rand.Rand, isUniform, mayUseReserve bool) (drawn *panelEntry, isNew bool) {
	relay := members.Relay(random.IntN(members.RelayCount()))
	if index := slices.IndexFunc(held.entries, func(entry *panelEntry) bool { return entry.relay == relay }); index >= 0 {
		return held.entries[index], false
	}
	if held.isFull() {
		if !isUniform {
			if held.spentUntil > now && (!mayUseReserve || held.spentUntil.Sub(now) > flowReserve*flowInterval) {
				return held.entries[random.IntN(panelSize)], false
			}
			// The charge is the most flows of an average relay, because the class of this one must not change its chance.
			flowCount := 1 + (schedule.GatewayCount-1)*float64(members.OutboundRelayCount())/float64(members.RelayCount())
			held.spentUntil = max(held.spentUntil, now).Add(time.Duration(flowCount * float64(flowInterval)))
		}
		held.entries = slices.Delete(held.entries, 0, 1)
	}
	entry := &panelEntry{relay: relay}
	if members.IsOutboundRelay(relay) {
		entry.gateways = schedule.ListGateways(members, relay)
		entry.preferGateway(entry.gateways[random.IntN(len(entry.gateways))])
	}
	held.entries = append(held.entries, entry)
	return entry, true
}

func (held *panel) isFull() bool { return len(held.entries) == panelSize }

// changeRoster discards the entries that next does not have in the same class, and a random part that leaves room for its new relays.
func (held *panel) changeRoster(previous, next *roster.Roster, random *rand.Rand) {
	continuedCount := 0
	for rank := range next.RelayCount() {
		if _, wasRelay := previous.RelayRank(next.Relay(rank)); wasRelay {
			continuedCount++
		}
	}
	held.entries = slices.DeleteFunc(held.entries, func(entry *panelEntry) bool {
		_, isRelay := next.RelayRank(entry.relay)
		return !isRelay || random.IntN(next.RelayCount()) >= continuedCount || next.IsOutboundRelay(entry.relay) != (len(entry.gateways) > 0) ||
			slices.ContainsFunc(entry.gateways, func(gateway roster.Index) bool { return !next.IsPublicRelay(gateway) })
	})
}

// preferGateway makes gateway the first, if it is one of the entry.
func (entry *panelEntry) preferGateway(gateway roster.Index) {
	if index := slices.Index(entry.gateways, gateway); index > 0 {
		entry.gateways[0], entry.gateways[index] = gateway, entry.gateways[0]
	}
}
