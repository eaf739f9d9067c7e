package relay

import (
	"maps"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// The limit of an edge in one round must allow for chance, and is about six times its mean. Colluders that used it in every
// layer would fill every batch, and hardly any stem would pass them all. So each edge also has a token bucket, which
// holds it near an honest parent's rate (journal/edge-rates.md).

// edgeAllowance has the rate of a bucket as a multiple of the honest one, and its size in cells.
type edgeAllowance struct{ rateFactor, size float64 }

var (
	// A sender's rate is known exactly. That of a relay depends on its own parents, and varies by about a sixth.
	senderAllowance = edgeAllowance{1.3, 6}
	relayAllowance  = edgeAllowance{1.5, 16}
)

const (
	// A bucket starts with initialTokenCount, because every epoch has new edges. It is deleted after idleRoundCount rounds without a cell.
	initialTokenCount = 6
	idleRoundCount    = 64
)

type edge struct {
	layer  int
	parent roster.Index
}

// edgeBucket was last refilled for round.
type edgeBucket struct {
	tokenCount float64
	round      uint64
}

// takeEdgeToken reports whether parent may add a cell to target. Twins are exempt, or one could have
// the other drop a cell. So are the directories, whose audits use no edge.
func (relay *Relay) takeEdgeToken(target *batch, parent roster.Index) bool {
	generation := target.generation
	if !generation.IsLarge() || !generation.Parameters.HasDecoys() || generation.Parameters.IsPairLayer(target.layer) || relay.Availability.IsDirectory(parent) {
		return true
	}
	key := edge{target.layer, parent}
	bucket, isKnown := relay.edgeBuckets[key]
	if !isKnown {
		bucket = edgeBucket{initialTokenCount, target.round}
	}
	if target.round > bucket.round {
		allowance := relayAllowance
		if target.layer == 1 {
			allowance = senderAllowance
		}
		refill := allowance.rateFactor * relay.estimateEdgeRate(target, parent) * float64(target.round-bucket.round)
		bucket = edgeBucket{min(bucket.tokenCount+refill, allowance.size*float64(generation.GetTreeRate(parent))), target.round}
	}
	hasToken := bucket.tokenCount >= 1
	if hasToken {
		bucket.tokenCount--
	}
	relay.edgeBuckets[key] = bucket
	return hasToken
}

// recordRefusedCell lets the auditors of target see that parent has forwarded cell. Colluders can empty the buckets of an honest
// relay that is left out with fewer cells than an auditor takes for a flood, and the audit would count that relay as a colluder.
func (relay *Relay) recordRefusedCell(target *batch, parent roster.Index, cell *wire.Cell) {
	if len(target.auditors) == 0 {
		return
	}
	target.countByParent[parent]++
	if peeled, err := target.generation.codec.Peel(cell); err == nil {
		target.refusedDigests = append(target.refusedDigests, peeled.ComputeKeyDigest(relay.Self))
	}
}

// estimateEdgeRate returns the cells per round, with or without trees, that an honest parent sends for target's layer.
func (relay *Relay) estimateEdgeRate(target *batch, parent roster.Index) float64 {
	duties, tracker := target.generation.schedule, relay.Availability
	start := duties.GetRoundStart(target.round)
	stride := float64(tracker.GetStride(start))
	tipShare := tracker.GetBroadcastRate() * stride * duties.RoundDuration().Seconds() / float64(target.generation.CountTreesPerRound())
	return duties.EstimateEdgeRate(target.round, target.layer, parent, tracker.GetUsableAbsence(tracker.GetActive(start)), tipShare) / stride
}

func (relay *Relay) deleteIdleBuckets(round uint64) {
	maps.DeleteFunc(relay.edgeBuckets, func(_ edge, bucket edgeBucket) bool { return bucket.round+idleRoundCount < round })
}
