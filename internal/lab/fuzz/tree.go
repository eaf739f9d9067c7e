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
	fanout := choose(g, shape.Fanout{1, 1, 1, 1, 3}, shape.Fanout{1, 1, 1, 1, 3}, shape.Fanout{1, 1, 1, 1, 1, 3})
	window := choose(g, 2, 4, 10)
	g.writeKey("fanout", fanout)
	g.writeKey("merge_layer", 4+g.random.IntN(fanout.LayerCount()-4))
	g.writeKey("merge_window", window)
	g.writeKey("min_copy_count", 1+g.random.IntN(window/2))
	g.writeKey("max_burst_size", 6)
	g.writeKeyWithChance(0.5, "round_ms", 500)
	if isThinned = g.sampleChance(0.4); isThinned {
		g.writeKey("thinning_layer", 1+g.random.IntN(3))
	}
	return isThinned
}
