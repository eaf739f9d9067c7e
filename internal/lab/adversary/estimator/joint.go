package estimator

import (
	"math"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/format/shape"
	"treecast/internal/lab/adversary/observation"
)

// The joint likelihood of an attempt sums over which of a suspect's root cells were copies, and which of those were
// lost. Each other copy must reach the cell of the merge layer that led to the release. So dropped and late root cells,
// decoys, cover that ends, traces and the count of copies at the merge are all terms of one likelihood.

const (
	// maxCopyCount is the most copies that the parameters permit.
	maxCopyCount = 16
	// probeShare is about the share of a sender's root cells that are path probes.
	probeShare = 0.01
	// silentShare is the assumed share of the running senders that lose all their root cells in a round.
	silentShare = 0.003
	// A sender's other root cells are late too with probability lateAgreement, if all those at colluders are.
	lateAgreement = 0.9
)

// countTable is indexed by the number of copies that reach the merge.
type countTable [maxCopyCount + 1]float32

// rootLikelihoods holds the likelihoods that a root cell is a decoy, a lost copy, and a copy that arrives.
type rootLikelihoods struct{ decoy, lost, arrived float32 }

func (root rootLikelihoods) mix(other rootLikelihoods, share float32) rootLikelihoods {
	return rootLikelihoods{
		root.decoy + share*(other.decoy-root.decoy), root.lost + share*(other.lost-root.lost), root.arrived + share*(other.arrived-root.arrived),
	}
}

// jointModel evaluates the attempts of one round.
type jointModel struct {
	*flowGraph
	// senders lists the honest peers that were running.
	senders []roster.Index
	// losses holds, by node, the likelihood that a copy there is lost before the merge.
	losses []float32
	// subsetShares holds, by the number of copies, the probability of one subset of the root cells.
	subsetShares countTable
	// scales and silences are indexed by peer. A scale is the inverse of the likelihood of its cells as cover,
	// and a silence the probability that it lost all of them.
	scales, silences []float32
	// arrivals holds each sender's likelihoods if colluders do not know the cell of the merge layer, and meanArrivals their mean.
	arrivals     []countTable
	meanArrivals countTable
	// survivalSum is the sum of all root cells' likelihoods of reaching the merge.
	survivalSum float32
}

func newJointModel(g *flowGraph) *jointModel {
	parameters := g.Roster.Parameters
	model := &jointModel{flowGraph: g, scales: make([]float32, g.peerCount), silences: make([]float32, g.peerCount), arrivals: make([]countTable, g.peerCount)}
	for count := parameters.GetMinCopyCount(); count <= parameters.GetMaxCopyCount(); count++ {
		model.subsetShares[count] = float32(1 / shape.CountSubsets(g.fanout[0], count))
	}
	// As cover, a copy may do anything after the decoys' layer.
	model.losses = g.propagateFrom(roster.DecoyLayer+1, 1, 1)
	zeros := make([]float32, len(g.loads))
	for _, sender := range g.suspects {
		if !g.isDown(sender, g.round.Number) {
			model.senders, model.scales[sender] = append(model.senders, sender), 1
			model.scales[sender] = 1 / max(model.computeLikelihoods(sender, zeros)[0], math.SmallestNonzeroFloat32*1e20)
			model.silences[sender] = model.computeSilence(sender)
		}
	}
	model.losses = g.propagateFrom(g.mergeLayer, 0, 1)
	survivals := g.propagateFrom(g.mergeLayer, 1, 0)
	model.survivalSum = model.sumRoots(survivals)
	for _, sender := range model.senders {
		model.arrivals[sender] = model.computeLikelihoods(sender, survivals)
		for count, likelihood := range model.arrivals[sender] {
			model.meanArrivals[count] += likelihood / float32(len(model.senders))
		}
	}
	return model
}

// propagateFrom returns the value of each node before layer, if that layer's nodes have layerValue.
func (g *flowGraph) propagateFrom(layer int, layerValue, lostValue float32) []float32 {
	values := make([]float32, len(g.loads))
	values[lostNode] = lostValue
	for node := g.layers[layer].firstNode; node < g.layers[layer].endNode; node++ {
		values[node] = layerValue
	}
	propagate(values, g.edges[:g.layers[layer].firstEdge])
	return values
}

// sumRoots returns the sum of values over the root cells of all senders.
func (model *jointModel) sumRoots(values []float32) (sum float32) {
	for _, sender := range model.senders {
		node := model.layers[0].firstNode + nodeID(sender)
		sum += float32(model.loads[node]) * values[node]
		for _, root := range model.roots[sender] {
			sum += values[root.node]
		}
	}
	return sum
}

func (model *jointModel) computeSilence(sender roster.Index) float32 {
	roots, lateCount := model.roots[sender], 0.0
	if len(roots) == 0 {
		return float32(silentShare / (silentShare + math.Pow(1-model.layers[1].colluderShare, float64(model.countRootCells(sender)))))
	}
	for _, root := range roots {
		if root.isLate {
			lateCount++
		}
	}
	lateShare := lateCount / float64(len(roots))
	return float32(lateAgreement * lateShare * lateShare)
}

// listRoots returns the root cells of one tree of sender. If it has several trees, each is the mean of all root cells.
func (model *jointModel) listRoots(roots []rootLikelihoods, sender roster.Index, arrivals []float32) []rootLikelihoods {
	node := model.layers[0].firstNode + nodeID(sender)
	hidden := rootLikelihoods{1, model.losses[node], arrivals[node]}
	for _, root := range model.roots[sender] {
		seen := rootLikelihoods{1, model.losses[root.node], arrivals[root.node]}
		if root.isCopy {
			seen.decoy = 0
		}
		roots = append(roots, seen.mix(hidden, probeShare))
	}
	for len(roots) < model.countRootCells(sender) {
		roots = append(roots, hidden)
	}
	if len(roots) == model.fanout[0] {
		return roots
	}
	mean := rootLikelihoods{}
	for index, root := range roots {
		mean = mean.mix(root, 1/float32(index+1))
	}
	return slices.Repeat([]rootLikelihoods{mean}, model.fanout[0])
}

// computeLikelihoods returns the likelihood ratio of sender for each number of copies that arrive. arrivals holds,
// by node, the likelihood that a copy there does.
func (model *jointModel) computeLikelihoods(sender roster.Index, arrivals []float32) (likelihoods countTable) {
	var roots [maxCopyCount]rootLikelihoods
	var sums [maxCopyCount + 1]countTable // by the number of copies among the first root cells
	sums[0][0] = 1
	maxCount := model.Roster.Parameters.GetMaxCopyCount()
	for index, root := range model.listRoots(roots[:0], sender, arrivals) {
		for copyCount := min(index+1, maxCount); copyCount > 0; copyCount-- {
			sum, fewer := &sums[copyCount], &sums[copyCount-1]
			sum[0] = root.decoy*sum[0] + root.lost*fewer[0]
			for count := 1; count <= copyCount; count++ {
				sum[count] = root.decoy*sum[count] + root.lost*fewer[count] + root.arrived*fewer[count-1]
			}
		}
		sums[0][0] *= root.decoy
	}
	scale := model.scales[sender] * (1 - model.silences[sender])
	for copyCount := 1; copyCount <= maxCount; copyCount++ {
		for count := range copyCount + 1 {
			likelihoods[count] += scale * model.subsetShares[copyCount] * sums[copyCount][count]
		}
	}
	likelihoods[0] += model.silences[sender]
	return likelihoods
}

func (table *countTable) computeProduct(other *countTable) (sum float32) {
	for count, value := range table {
		sum += value * other[count]
	}
	return sum
}

// countCopies returns the copies that a colluding twin of the merge received.
func (cell flowCell) countCopies() (count int) {
	for _, received := range cell.receptions {
		if received.Relay == cell.receptions[0].Relay { // Twins receive the same copies.
			count += 1 + int(received.RepeatCount)
		}
	}
	return min(count, maxCopyCount)
}

// seedLeaves returns values in which each node of the leaf layer has the likelihood of the release of one message.
// Without a colluding leaf, those are the honest positions, by their announcements.
func (model *jointModel) seedLeaves(leafCells []flowCell, evidence *leafEvidence) []float32 {
	values, leaves := make([]float32, len(model.loads)), model.getLeafLayer()
	for _, cell := range leafCells {
		values[cell.node] = 1
	}
	for position := 0; position < len(leaves.kinds) && len(leafCells) == 0; position++ {
		pairRatio := 1.0
		for _, twin := range leaves.listTwins(position) {
			pairRatio *= evidence.getDensityRatio(twin, float64(len(leaves.pool)))
		}
		if leaves.kinds[position] == positionRunning {
			values[leaves.firstNode+nodeID(position)] = float32(pairRatio)
		}
	}
	return values
}

// linkMerge takes the likelihoods of a release at the nodes of the merge layer. It divides them among the copies of each
// cell, and returns the weight of each number of copies. It returns false if no cell of the layer explains the release.
func (model *jointModel) linkMerge(values []float32, isMarked bool) (weights countTable, isLinked bool) {
	layer, meanCount := &model.layers[model.mergeLayer], model.Roster.Parameters.GetMeanCopyCount()
	// These are the likelihoods of the cells by their copies at a colluding twin, and by their colluding parents at an honest pair.
	var countedMasses, handedMasses countTable
	unmarkedShare := float32(1)
	if isMarked {
		unmarkedShare = falseMarkShare
	}
	for _, cell := range layer.cells {
		count := cell.countCopies()
		countedMasses[count] += values[cell.node]
		values[cell.node] /= float32(count)
	}
	for _, handed := range layer.handedCells {
		count := min(handed.parentCount, maxCopyCount)
		if handedMasses[count] += unmarkedShare * values[handed.node]; isMarked { // Its colluding parents have counted all copies.
			countedMasses[count] += values[handed.node]
		}
	}
	for position := range layer.kinds {
		node := layer.firstNode + nodeID(position)
		handedMasses[0] += unmarkedShare * values[node] * float32(model.countHiddenCells(model.mergeLayer, position))
		values[node] /= float32(meanCount)
	}
	totalMass := float32(0)
	addView := func(mass float32, likelihoods countTable) {
		if mean := likelihoods.computeProduct(&model.meanArrivals); mean > 0 {
			totalMass += mass
			for count, likelihood := range likelihoods {
				weights[count] += mass * likelihood / mean
			}
		}
	}
	for seenCount := range model.Roster.Parameters.GetMaxCopyCount() + 1 {
		var counted, handed countTable
		for count := max(seenCount, 1); count <= model.Roster.Parameters.GetMaxCopyCount(); count++ {
			handed[count] = float32(shape.ComputeBinomial(count, seenCount, model.layers[model.mergeLayer-1].colluderShare))
		}
		counted[seenCount] = 1
		addView(countedMasses[seenCount], counted)
		addView(handedMasses[seenCount], handed)
	}
	if totalMass == 0 {
		return weights, false
	}
	for count := range weights {
		weights[count] /= totalMass
	}
	return weights, true
}

// scoreRelease takes the results of seedLeaves and isReleaseMarked. It returns nil if the release has no link to the merge.
func (model *jointModel) scoreRelease(values []float32, isMarked bool) packedScores {
	firstEdge := model.layers[model.mergeLayer].firstEdge
	propagate(values, model.edges[firstEdge:])
	weights, isLinked := model.linkMerge(values, isMarked)
	if !isLinked {
		return nil
	}
	propagate(values, model.edges[:firstEdge])
	// A wrong scale would favor the senders with more copies, or those with fewer.
	arrivalSum := model.sumRoots(values)
	if arrivalSum == 0 {
		return nil
	}
	for node := range values {
		values[node] *= model.survivalSum / arrivalSum
	}
	packed := make(packedScores, model.peerCount)
	for _, sender := range model.senders {
		likelihoods := model.computeLikelihoods(sender, values)
		packed.setRatio(sender, float64(likelihoods.computeProduct(&weights)))
	}
	return packed
}

// outcomes holds each peer's likelihoods of a release, a failure and a marked release (twinmark.go) in one round, without a link
// from the merge. All are 0 for a peer that was down.
type outcomes struct{ releases, failures, marks []float32 }

func (model *jointModel) listOutcomes() outcomes {
	listed := outcomes{make([]float32, model.peerCount), make([]float32, model.peerCount), make([]float32, model.peerCount)}
	releaseShares, markShares := countTable{}, model.listMarkShares()
	for count := 1; count <= maxCopyCount; count++ {
		releaseShares[count] = 1
	}
	for _, sender := range model.senders {
		listed.releases[sender], listed.failures[sender] = model.arrivals[sender].computeProduct(&releaseShares), model.arrivals[sender][0]
		listed.marks[sender] = model.arrivals[sender].computeProduct(&markShares)
	}
	return listed
}

// indexLeafCells returns, by message, the cells in which colluding leaves found it.
func (g *flowGraph) indexLeafCells() map[observation.Digest][]flowCell {
	cells := map[observation.Digest][]flowCell{}
	for _, cell := range g.getLeafLayer().cells {
		cells[cell.receptions[0].Output] = append(cells[cell.receptions[0].Output], cell)
	}
	return cells
}

// packedScores holds scores in units of 1/scoreResolution, because a log has one for each attempt and peer.
type packedScores []int16

const scoreResolution = 1024

// setRatio allows for an outlierShare of attempts that say nothing.
func (packed packedScores) setRatio(peer roster.Index, ratio float64) {
	packed[peer] = int16(math.Round(scoreResolution * math.Log(min((1-outlierShare)*ratio+outlierShare, proofOdds))))
}

// addTo adds the scores of at least minScore.
func (packed packedScores) addTo(total scores, minScore float32) {
	for peer, value := range packed {
		if score := float32(value) / scoreResolution; score >= minScore {
			total[peer] += score
		}
	}
}
