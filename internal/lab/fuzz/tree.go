package fuzz

import "treecast/internal/format/shape"

// writeTree writes the parameters of the relay tree, and reports whether it thins the cover.
// Cover trees are most of a run's cost, so deep shapes are the minority.
func (g *generator) writeTree() (isThinned bool) {
	g.writeKeyWithChance(0.15, "trees_per_round", 2)
	g.writeKeyWithChance(0.3, "quiet_skip_count", 1+g.random.IntN(3))
	if !g.sampleChance(0.3) {
		g.writeKeyWithChance(0.97, "fanout", choose(g, shape.Fanout{2}, shape.Fanout{2}, shape.Fanout{1, 1},
			shape.Fanout{1, 2}, shape.Fanout{2, 1}, shape.Fanout{2, 1}, shape.Fanout{2, 2}))
		g.writeKeyWithChance(0.15, "max_burst_size", 1)
		return false
	}
	fanout := choose(g, shape.Fanout{3, 1, 1, 1, 1}, shape.Fanout{4, 1, 1, 1, 2}, shape.Fanout{4, 1, 1, 1, 1, 1})
	maxCopyCount, mergeLayer := 1+g.random.IntN(fanout[0]), 4+g.random.IntN(fanout.LayerCount()-4)
	if fanout[fanout.LayerCount()-1] == 1 && g.sampleChance(0.7) {
		mergeLayer = fanout.LayerCount()
	}
	g.writeKey("fanout", fanout)
	g.writeKey("merge_layer", mergeLayer)
	g.writeKey("min_copy_count", 1+g.random.IntN(maxCopyCount))
	g.writeKey("max_copy_count", maxCopyCount)
	g.writeKey("max_burst_size", 6)
	g.writeKeyWithChance(0.5, "round_ms", 500)
	if isThinned = g.sampleChance(0.4); isThinned {
		g.writeKey("thinning_layer", 3+g.random.IntN(2))
	}
	return isThinned
}
