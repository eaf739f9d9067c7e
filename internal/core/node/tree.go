package node

import (
	"slices"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// emittedTree is a tree of whose round this node may yet learn that it was split.
type emittedTree struct {
	schedule *schedule.Schedule
	round    uint64
	content  *message.Message // nil for cover
	reviewAt clock.Local
}

// takeContent fills a tree. A tree over pools that nobody else uses would name its
// sender, so with a stale roster even a burst that has begun waits.
func (node *Node) takeContent(offer relay.Offer) relay.Content {
	if node.hasStaleRoster() {
		return relay.Content{}
	}
	if !node.roster.IsLarge() {
		offer.Exposure = 0 // no anonymity is promised, so retries must not end a channel
	}
	return node.outbox.TakeAttempt(offer)
}

func (node *Node) recordTree(duties *schedule.Schedule, round uint64, content *message.Message) {
	if node.roster.IsLarge() {
		node.unreviewedTrees = append(node.unreviewedTrees, emittedTree{duties, round, content, node.now.Local.Add(availability.ReviewDelay)})
	}
}

// reviewTrees charges channels for attempts in rounds in which nodes may have sampled from
// different bitmaps. It measures cover too, so that its duration does not show a sender.
func (node *Node) reviewTrees() {
	for len(node.unreviewedTrees) > 0 && node.now.Local >= node.unreviewedTrees[0].reviewAt {
		tree := node.unreviewedTrees[0]
		node.unreviewedTrees = slices.Delete(node.unreviewedTrees, 0, 1)
		share := node.measureSplits(tree)
		if node.outbox.RecordSplit(share); share > 0 {
			node.counters.Increment(counter.TreeSplit)
			if tree.content != nil {
				node.outbox.ChargeSplit(tree.content.Tag(), share)
			}
		}
	}
}

// measureSplits returns the expected number of splits of which tree shows the side.
func (node *Node) measureSplits(tree emittedTree) (expectedCount float64) {
	start := tree.schedule.GetRoundStart(tree.round)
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
			difference = tree.schedule.MeasureDifference(tree.round, node.self, split.Common.Absence(), split.Bitmap.Absence())
		}
		expectedCount += split.Probability * difference
	}
	return expectedCount
}
