package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// A slot covers the upload of a batch and the delay to its children. The two overlap if the farthest child comes first, so a
// relay probes each possible child of an epoch. A child that lies or is silent only moves its own cells (journal/shorter-slots.md).

const (
	// The probes of an epoch take childProbeRoundCount rounds before it, in which outbound children open their NATs, and as
	// many at its start. The shorter of a child's two delays has spent less time in queues.
	childProbeRoundCount = 12
	childProbeCount      = 2
	// unknownDelay puts a child that has not answered first.
	unknownDelay = time.Duration(math.MaxInt64)
)

// childDelays holds the one-way delays to the children of one epoch. Each is half a round trip, which needs no synchronized clock.
type childDelays struct {
	generation *generation
	epoch      uint64
	// children is ordered by relay.
	children []childDelay
	// probeCount probes have been sent, to the children in turn.
	probeCount int
}

type childDelay struct {
	relay roster.Index
	delay time.Duration
	// probedAt is the nonce of the latest probe.
	probedAt clock.Local
}

func (table *childDelays) findChild(relay roster.Index) *childDelay {
	index, isKnown := slices.BinarySearchFunc(table.children, relay, func(child childDelay, relay roster.Index) int { return cmp.Compare(child.relay, relay) })
	if !isKnown {
		return nil
	}
	return &table.children[index]
}

// findChildDelays returns the table of round, or nil.
func (relay *Relay) findChildDelays(round uint64) *childDelays {
	generation := relay.findGeneration(round)
	for _, table := range relay.childDelays {
		if table.generation == generation && table.epoch == generation.schedule.GetEpoch(round) {
			return table
		}
	}
	return nil
}

// probeChildren runs once in each round. It keeps the tables of the trees that are under way, and of those that start soon.
func (relay *Relay) probeChildren(now clock.Instant) {
	var tables []*childDelays
	round := relay.Schedule.GetRound(now.Network)
	for _, next := range []uint64{relay.Schedule.GetRound(now.Network.Add(-relay.Schedule.GetMaxTreeDuration())), round, round + childProbeRoundCount} {
		table, generation := relay.findChildDelays(next), relay.findGeneration(next)
		if table == nil && generation != nil && generation.Parameters.HasDecoys() {
			table = &childDelays{generation: generation, epoch: generation.schedule.GetEpoch(next)}
			for _, child := range generation.schedule.ListChildren(next, relay.Self) {
				table.children = append(table.children, childDelay{relay: child, delay: unknownDelay})
			}
			relay.childDelays = append(relay.childDelays, table)
		}
		if table != nil && !slices.Contains(tables, table) {
			tables = append(tables, table)
			relay.sendChildProbes(now, table)
		}
	}
	if relay.childDelays = tables; len(tables) > 0 {
		relay.delayRange = tables[0].estimateRange()
	}
}

func (relay *Relay) sendChildProbes(now clock.Instant, table *childDelays) {
	childCount, departure := len(table.children), now.Local.Add(relay.Uplink.GetQueueDelay(now.Local))
	for end := min(table.probeCount+childCount/childProbeRoundCount+1, childProbeCount*childCount); table.probeCount < end; table.probeCount++ {
		child := &table.children[table.probeCount%childCount]
		child.probedAt = departure
		relay.Output.SendPacket(child.relay, wire.Packet{Probe: &wire.Probe{Nonce: uint64(departure)}})
	}
}

// HandleProbeReply records a reply to the latest probe of a child, and ignores any other.
func (relay *Relay) HandleProbeReply(now clock.Local, from roster.Index, reply *wire.ProbeReply) {
	for _, table := range relay.childDelays {
		if child := table.findChild(from); child != nil && child.probedAt != 0 && reply.Nonce == uint64(child.probedAt) {
			child.delay = min(child.delay, now.Sub(child.probedAt)/2)
		}
	}
}

// delayRange has the delays to the nearest quarter of the children and to the farthest one. It is zero while they are unknown.
type delayRange struct{ near, far time.Duration }

// estimateRange extrapolates the farthest child, because colluders can report the longest delays.
func (table *childDelays) estimateRange() delayRange {
	const nearQuantile, upperQuantile, minAnswerCount = 0.25, 0.65, 12
	var delays []time.Duration
	for _, child := range table.children {
		if child.delay != unknownDelay {
			delays = append(delays, child.delay)
		}
	}
	if slices.Sort(delays); len(delays) < minAnswerCount {
		return delayRange{}
	}
	near, upper := delays[int(nearQuantile*float64(len(delays)))], delays[int(upperQuantile*float64(len(delays)))]
	return delayRange{near, max(2*upper-near, 1)}
}

// sortByDelay puts the cells of round for the farthest child first, and those for one child together, so that they can
// share a datagram. Apart from the shuffle, the result depends only on the children, which every observer sees.
func (relay *Relay) sortByDelay(round uint64, cells []wire.AddressedPacket) {
	table := relay.findChildDelays(round)
	if table == nil {
		return
	}
	getDelay := func(cell wire.AddressedPacket) time.Duration {
		if child := table.findChild(cell.To); child != nil {
			return child.delay
		}
		return unknownDelay
	}
	slices.SortStableFunc(cells, func(a, b wire.AddressedPacket) int {
		return cmp.Or(cmp.Compare(getDelay(b), getDelay(a)), cmp.Compare(a.To, b.To))
	})
}
