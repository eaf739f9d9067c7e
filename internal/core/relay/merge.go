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

// buildMergedTree returns the root cells of the next route. The number of copies is the main noise against first
// hops, so the work does not depend on it: each cell that might be a copy gets a whole stem, which a decoy leaves at DecoyLayer.
func (relay *Relay) buildMergedTree(present *emission, builder onion.Builder, content Content) []wire.AddressedPacket {
	parameters, tree := present.Parameters, present.routes[0]
	present.routes = present.routes[1:]
	copyCount := parameters.GetMinCopyCount() + relay.random.IntN(parameters.GetMaxCopyCount()-parameters.GetMinCopyCount()+1)

	root := onion.Duty{Round: present.round, Layer: int(parameters.MergeLayer)}
	mergeCells := builder.BuildMergeCells(root, tree.mergePair, content.Message, present.sampler.SampleChildren, content.Successors...)
	cells := make([]wire.AddressedPacket, parameters.Fanout[0])
	for index, path := range tree.paths {
		if index == copyCount {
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
