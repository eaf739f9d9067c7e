package sim

import (
	"slices"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
)

// minDelay is the shortest one-way delay, and so the shortest window.
const minDelay = time.Millisecond

// paths describes the network between the peers' uplinks. It is immutable.
type paths struct {
	plan                     *scenario.Plan
	jitter, leastAccessDelay time.Duration
	partitions               []partition
}

// partition drops traffic between a minority and the other peers.
type partition struct {
	from, until time.Duration
	isMinority  []bool
	direction   scenario.Direction
}

func newPaths(plan *scenario.Plan) paths {
	created := paths{plan: plan, jitter: plan.Network.Jitter.Duration(), leastAccessDelay: never}
	for _, planned := range plan.Peers {
		created.leastAccessDelay = min(created.leastAccessDelay, planned.AccessDelay)
	}
	for _, planned := range plan.Events {
		if planned.Kind == scenario.EventHeal {
			created.partitions[len(created.partitions)-1].until = planned.At
		}
		if planned.Kind == scenario.EventPartition {
			isMinority := make([]bool, len(plan.Peers))
			for _, index := range planned.Peers {
				isMinority[index] = true
			}
			created.partitions = append(created.partitions, partition{planned.At, never, isMinority, planned.Direction})
		}
	}
	return created
}

// getDelay returns the one-way delay without jitter.
func (paths *paths) getDelay(from, to roster.Index) time.Duration {
	return max(paths.plan.GetDelay(from, to), minDelay)
}

// getLeastDelay returns a lower bound of getDelay.
func (paths *paths) getLeastDelay() time.Duration { return max(2*paths.leastAccessDelay, minDelay) }

// getSlack returns a peer's part of a delay beyond getLeastDelay. No path is shorter than that plus the slack of both ends.
func (paths *paths) getSlack(index roster.Index) time.Duration {
	return max(paths.plan.Peers[index].AccessDelay+paths.leastAccessDelay-paths.getLeastDelay(), 0)
}

// getOpenTime returns the first time from at on at which no partition drops the
// traffic from one peer to another, or never.
func (paths *paths) getOpenTime(from, to roster.Index, at time.Duration) time.Duration {
	for _, split := range paths.partitions {
		if at < split.from || at >= split.until || split.isMinority[from] == split.isMinority[to] {
			continue
		}
		if split.direction == scenario.DirectionBoth || (split.direction == scenario.DirectionOutbound) == split.isMinority[from] {
			at = split.until
		}
	}
	return at
}

// isCutOff reports whether a peer is on the minority side of a partition.
func (paths *paths) isCutOff(peer roster.Index, at time.Duration) bool {
	return slices.ContainsFunc(paths.partitions, func(split partition) bool { return split.from <= at && at < split.until && split.isMinority[peer] })
}

func (peer *peer) sampleJitter() time.Duration {
	return time.Duration(peer.sampleUniform() * float64(peer.simulation.paths.jitter))
}

// sampleLoss reports whether the network loses one IP packet at random.
func (peer *peer) sampleLoss() bool { return peer.sampleUniform() < peer.simulation.plan.Network.Loss }

// sampleUniform returns a number in [0, 1).
func (peer *peer) sampleUniform() float64 { return float64(peer.random.Uint64()>>11) / (1 << 53) }

// sendUnreliably queues one IP packet and returns when it arrives, or false if a
// full buffer, a partition or random loss drops it.
func (peer *peer) sendUnreliably(to roster.Index, size int) (time.Duration, bool) {
	if !peer.uplink.hasCapacity(peer.now, size) {
		return 0, false
	}
	departure, paths := peer.uplink.enqueue(peer.now, size), &peer.simulation.paths
	if peer.sampleLoss() || paths.getOpenTime(peer.index, to, departure) != departure {
		return 0, false
	}
	return departure + paths.getDelay(peer.index, to) + peer.sampleJitter(), true
}
