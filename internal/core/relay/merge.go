package relay

import (
	"time"

	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// A colluding first hop knows whose cell it drops, so whatever a drop changes at the leaves is evidence against
// the sender. A tree therefore has a random number of copies among its root cells, and those merge into one
// cell. Unless all are lost, the leaves show neither which root cells were copies nor how many arrived.

// buildDuration after the start of a round, its root cells leave. It covers the time to build them.
const buildDuration = 15 * time.Millisecond

// buildMergedTree returns the root cells of the next route. The number of copies is the main noise against first hops, so the work depends
// neither on it nor on a split: each cell that might be a copy gets a whole stem, which a decoy leaves at DecoyLayer, and each merge gets its cells.
func (relay *Relay) buildMergedTree(present *emission, builder onion.Builder, content Content) []wire.AddressedPacket {
	parameters, tree := present.Parameters, present.routes[0]
	present.routes = present.routes[1:]
	buildMerge := func(pair []roster.Index, body Content) []wire.AddressedPacket {
		root := onion.Duty{Round: present.round, Layer: int(parameters.MergeLayer)}
		return builder.BuildMergeCells(root, pair, body.Message, present.sampler.SampleChildren, body.Successors...)
	}
	drawCopyCount := func(maxCount int) int {
		return parameters.GetMinCopyCount() + relay.random.IntN(maxCount-parameters.GetMinCopyCount()+1)
	}
	second, firstCount, secondCount := Content{}, drawCopyCount(parameters.GetMaxCopyCount()), 0
	if content.Second != nil {
		second, firstCount, secondCount = *content.Second, drawCopyCount(parameters.GetMaxSplitCopyCount()), drawCopyCount(parameters.GetMaxSplitCopyCount())
	}
	mergeCells := buildMerge(tree.mergePairs[:roster.PairSize], content)
	secondCells := mergeCells
	if parameters.CanSplitTrees() {
		secondCells = buildMerge(tree.mergePairs[roster.PairSize:], second)
	}
	cells := make([]wire.AddressedPacket, parameters.Fanout[0])
	for index, path := range tree.paths {
		if index == firstCount {
			mergeCells = secondCells
		}
		if index == firstCount+secondCount {
			builder.Depth = roster.DecoyLayer
		}
		if index < parameters.GetMaxCopyCount() {
			cells[index] = builder.BuildStem(present.round, path, mergeCells)
		} else {
			cells[index] = builder.BuildDecoy(present.round, path)
		}
	}
	return cells
}
