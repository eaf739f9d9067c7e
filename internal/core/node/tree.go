package node

import (
	"cmp"
	"slices"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/format/clock"
)

// emittedTree is a tree of whose round this node may yet learn that it was split.
type emittedTree struct {
	relay.Tree
	reviewAt clock.Local
}

// takeContent fills a tree. A tree over pools that nobody else uses would name its
// sender, so with a stale roster even a burst that has begun waits.
func (node *Node) takeContent(offer relay.Offer) relay.Content {
	if node.hasStaleRoster() {
		return relay.Content{}
	}
	return node.outbox.TakeAttempt(offer)
}

func (node *Node) recordTree(tree relay.Tree) {
	if tree.Content != nil {
		node.outbox.RecordEmission(node.now.Local, tree.Content)
	}
	if node.roster.IsLarge() {
		hopSuccess := max(decodeHopSuccess(node.hopSuccess), decodeHopSuccess(node.gossip.GetHopSuccess(node.getOwnHopSuccess())))
		node.arrivalProbability = node.estimateArrivalProbability(hopSuccess)
		node.windowBurstSize = outbox.ComputeWindowBurstSize(node.roster.Parameters, hopSuccess)
		node.unreviewedTrees = append(node.unreviewedTrees, emittedTree{tree, node.now.Local.Add(availability.ReviewDelay)})
	}
}

// Colluders can lower both estimates of the hop success, so the probability of an arrival has a floor.
// It is higher while a bitmap leaves out the offline relays (journal/bugs/retried-single-tip-is-named.md).
const (
	minArrivalProbability           = 0.1
	minArrivalProbabilityWithBitmap = 0.25
)

func (node *Node) estimateArrivalProbability(hopSuccess float64) float64 {
	floor := minArrivalProbability
	if node.availability.GetActive(node.now.Network) != nil {
		floor = minArrivalProbabilityWithBitmap
	}
	return max(node.roster.Parameters.Fanout.PathProbability(hopSuccess), floor)
}

// reviewTrees charges channels for attempts in rounds in which nodes may have sampled from
// different bitmaps. It measures cover too, so that its duration does not show a sender.
func (node *Node) reviewTrees() {
	for len(node.unreviewedTrees) > 0 && node.now.Local >= node.unreviewedTrees[0].reviewAt {
		tree := node.unreviewedTrees[0]
		node.unreviewedTrees = slices.Delete(node.unreviewedTrees, 0, 1)
		share := node.measureSplits(tree.Tree)
		if node.outbox.RecordSplit(share); share > 0 {
			node.counters.Increment(counter.TreeSplit)
			if charged := cmp.Or(tree.Opened, tree.Content); charged != nil {
				node.outbox.ChargeSplit(charged.Tag(), share)
			}
		}
	}
}

// measureSplits returns the expected number of splits of which tree shows the side.
func (node *Node) measureSplits(tree relay.Tree) (expectedCount float64) {
	start := tree.Schedule.GetRoundStart(tree.Round)
	splits, isComplete := node.availability.ListSplits(start)
	if !isComplete {
		return 1
	}
	getBurstSize := func(bitmap *availability.Bitmap) int {
		return outbox.ComputeBurstSize(node.roster.Parameters, decodeHopSuccess(node.measureHopSuccess(start, bitmap)))
	}
	for _, split := range splits {
		difference := 1.0 // leaves see the length of a burst, and the round
		if getBurstSize(split.Common) == getBurstSize(split.Bitmap) && split.Common.IsQuiet(start) == split.Bitmap.IsQuiet(start) {
			// A directory could let the bitmaps differ only in the pools of a window's last round.
			overlap := 1.0
			for _, round := range slices.Compact([]uint64{tree.Round, tree.ReleaseRound}) {
				overlap *= 1 - tree.Schedule.MeasureDifference(round, node.self, node.availability.GetUsableAbsence(split.Common), node.availability.GetUsableAbsence(split.Bitmap))
			}
			difference = 1 - overlap
		}
		expectedCount += split.Probability * difference
	}
	return expectedCount
}
