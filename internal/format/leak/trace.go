package leak

const (
	// minRatioGain ends a trace that would raise a suspect's likelihood by less, even if it reached the release.
	minRatioGain = 0.05
	// minFailureShare is the share of failed attempts among which colluders must recognize a failure that they have caused.
	minFailureShare = 0.01
	// markWeight is the weight of a mark by the merge's parents, which cannot know that they hold all copies and so mark others too.
	markWeight = 0.5
)

// trace is one pattern of colluding and honest layers along a cell's path.
type trace struct {
	// probability is that of the pattern, and weight the posterior that colluders still follow the right cell.
	probability, weight float64
	// layerCount layers are behind the trace.
	layerCount int
	// isHidden: the last of them is honest. isHeld: its colluders decide which relays of the next layer get the cell.
	isHidden, isHeld bool
	// canDrop: colluders could have destroyed the merged cell while weight was 1.
	canDrop bool
	// coverShare of the cover trees were still running when colluders last lost sight of the cell.
	coverShare float64
}

// tracer enumerates traces.
type tracer struct {
	Tree
	network Network
	// shares has an element for each layer.
	shares    []layerShares
	minWeight float64
	// visit gets each trace that reaches the release, and each in which a colluder hands the cell to an honest layer.
	visit func(path trace, isReleased bool)
}

func newTracer(tree Tree, network Network) tracer {
	created := tracer{Tree: tree, network: network, minWeight: minRatioGain / network.countHonestDesks()}
	for _, layer := range tree.Layers {
		created.shares = append(created.shares, network.getLayerShares(layer))
	}
	return created
}

// extend visits every continuation of path.
func (walk *tracer) extend(path trace) {
	if path.probability == 0 || path.weight < walk.minWeight {
		return
	}
	if path.layerCount == len(walk.Layers) {
		if path.isHidden {
			path.probability *= 1 - walk.network.HiddenLeafShare
		}
		walk.visit(path, true)
		return
	}
	layer, shares := walk.Layers[path.layerCount], walk.shares[path.layerCount]
	if path.layerCount+1 == walk.MergeLayer && path.isHeld {
		// Other copies reach both twins, unless colluders hold those too.
		heldShare, shared := walk.computeSoleShare(), path
		shared.probability, shared.isHeld = path.probability*(1-heldShare), false
		path.probability *= heldShare
		walk.extend(shared)
	}
	hidden := path
	hidden.probability *= shares.honest
	if !path.isHidden {
		walk.visit(hidden, false)
		hidden.coverShare = layer.CoverShare
	}
	// Colluders that can omit one relay of an honest layer mark the cell across it.
	isMarked := layer.Width > 1 && !path.isHidden && path.isHeld
	switch {
	case path.layerCount == 0: // The public schedule shows which senders may use a first hop.
		hidden.weight /= max(layer.GroupSize*shares.honest, 1) * walk.network.getMixSize(layer)
	case path.isHidden: // The cell has gone to any relay of a public group.
		hidden.weight /= max(layer.GroupSize, 1)
	case !isMarked:
		hidden.weight /= walk.network.getMixSize(layer)
	}
	hidden.layerCount, hidden.isHidden, hidden.isHeld = path.layerCount+1, true, false
	walk.extend(hidden)
	if path.isHeld {
		shares.mixed, shares.held = 0, shares.mixed+shares.held
	}
	walk.extend(walk.addColluder(path, shares.mixed, false))
	walk.extend(walk.addColluder(path, shares.held, true))
}

// addColluder returns path after a layer that has a colluder with probability share.
func (walk *tracer) addColluder(path trace, share float64, isHeld bool) trace {
	path.probability, path.layerCount, path.isHidden = path.probability*share, path.layerCount+1, false
	path.isHeld = isHeld
	path.canDrop = path.canDrop || path.isHeld && path.weight == 1 && walk.MergeLayer != 0 && path.layerCount >= walk.MergeLayer
	return path
}

// computeSoleShare returns the probability that the merge's parents collude for all other copies than a given one.
func (walk *tracer) computeSoleShare() (share float64) {
	otherShare, totalCount := 1.0, 0
	for count := 1; count <= walk.MaxCopyCount; count++ {
		if count >= walk.MinCopyCount {
			share, totalCount = share+float64(count)*otherShare, totalCount+count
		}
		otherShare *= walk.getDrawnShare(walk.network, walk.getStemLength())
	}
	return share / float64(totalCount)
}

// computeTraceEvidence follows each suspect's copies from their first hops. A chain shows whether a cell outlives
// thinned cover, and a trace to the release whether it is the tip.
func computeTraceEvidence(tree Tree, network Network) (chains, releases events) {
	walk := newTracer(tree, network)
	walk.visit = func(path trace, isReleased bool) {
		rate := tree.getMeanCopyCount() * path.probability
		if isReleased {
			releases.add(rate, path.weight, 1/network.countHonestDesks())
			return
		}
		continuingShare := tree.Layers[path.layerCount].CoverShare / path.coverShare
		if path.canDrop && path.weight == 1 {
			continuingShare *= minFailureShare
		}
		chains.add(rate, path.weight, continuingShare)
	}
	walk.extend(trace{probability: 1, weight: 1, isHidden: true, coverShare: 1})
	return chains, releases
}

// tail is what colluders can do with a merged cell whose copies they have counted. Each field is a share of all attempts.
type tail struct {
	// linkedShare: they follow it to its release. dropShare: they can only destroy it.
	linkedShare, dropShare float64
	// crossedWeight is the mean weight of the links that cross an honest layer.
	crossedWeight float64
}

// computeTail takes whether colluding parents have all copies that reach the merge.
func computeTail(tree Tree, network Network, isHeld bool) (result tail) {
	if tree.MergeLayer == 0 {
		return tail{linkedShare: 1}
	}
	walk := newTracer(tree, network)
	walk.visit = func(path trace, isReleased bool) {
		switch {
		case isReleased && path.weight == 1:
			result.linkedShare += path.probability
			if path.canDrop {
				result.dropShare -= path.probability
			}
		case isReleased:
			result.crossedWeight += path.probability * path.weight
		}
	}
	start, shares := trace{probability: 1, weight: 1, layerCount: tree.MergeLayer - 1}, walk.shares[tree.MergeLayer-1]
	walk.extend(walk.addColluder(start, shares.mixed, isHeld))
	walk.extend(walk.addColluder(start, shares.held, true))
	// An honest merge hides the count. Its colluding parents have a part of it or, if they hold all copies, mark the cell.
	start.layerCount, start.isHidden = tree.MergeLayer, true
	start.probability, start.weight = shares.honest*tree.getDrawnShare(network, tree.getStemLength()), min(1/network.getMixSize(tree.Layers[tree.MergeLayer-1]), markWeight)
	if isHeld {
		start.probability, start.weight = shares.honest, markWeight
	}
	walk.extend(start)
	result.dropShare += walk.computeDropShare(isHeld)
	return result
}

// computeDropShare returns the probability that colluders follow a cell from its merge to a layer in which they can destroy it.
func (walk *tracer) computeDropShare(isHeld bool) (dropShare float64) {
	followedShare := 1.0
	for layer := walk.MergeLayer; layer <= len(walk.Layers); layer++ {
		shares := walk.shares[layer-1]
		if isHeld {
			return dropShare + followedShare*(1-shares.honest)
		}
		dropShare, followedShare = dropShare+followedShare*shares.held, followedShare*shares.mixed
	}
	return dropShare
}
