package estimator

import (
	"math"
	"slices"

	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary/observation"
)

// A flowGraph is one round of trees with a merge, as a linear system. Its nodes are the cells that colluders received,
// the honest positions (a relay or a pair), and the public groups of positions. An edge's weight is the likelihood ratio
// for a tip's cell taking it. So one backward pass gives every root cell's likelihood of ending at given nodes,
// through any number of colluders, honest batches and groups. A tip never ends early, which makes cover that ends evidence too.

const (
	// hopLoss is about the probability that a cell for a running honest relay is lost or late.
	hopLoss = 0.004
	// priorCellCount is the weight of the parameters against one round's observations of a layer.
	priorCellCount = 20
)

type nodeID int32

type edge struct {
	from, to nodeID
	weight   float32
}

// lostNode is where the edges of dropped and lost cells lead.
const lostNode nodeID = 0

// positionKind says who holds a position. A pair colludes if either twin does, and is down if both are.
type positionKind uint8

const (
	positionRunning positionKind = iota
	positionDown
	positionColluding
)

// flowLayer holds the positions and the received cells of one layer.
type flowLayer struct {
	pool      []roster.Index
	twinCount int
	// offsets is indexed by peer, and is -1 for one that is not on duty.
	offsets []int32
	// kinds and drawWeights are indexed by position, whose node is firstNode plus its index.
	kinds       []positionKind
	drawWeights []float64
	firstNode   nodeID
	// colluderShare of the drawn relays collude. It differs between the layers of public and of outbound relays.
	colluderShare float64
	// cells lists the distinct ciphertexts that colluders received.
	cells       []flowCell
	cellIndexes map[observation.Digest]int
	// handedCells lists the distinct ciphertexts that colluders sent to honest positions.
	handedCells []handedCell
	// continuingShare of the cells name a child.
	continuingShare float64
	// firstEdge is the index of the first edge from this layer, and the nodes from firstNode to endNode belong to it.
	firstEdge int
	endNode   nodeID
}

type flowCell struct {
	node       nodeID
	receptions []observation.Cell
}

// handedCell counts the colluding parents' cells that became one ciphertext.
type handedCell struct {
	node        nodeID
	parentCount int
}

// flowRoot is a root cell at a colluding first hop.
type flowRoot struct {
	node nodeID
	// isCopy: a colluding second hop found that it is no decoy.
	isCopy, isLate bool
}

type flowGraph struct {
	*network
	round  *observation.Round
	duties *schedule.Schedule
	// layers is indexed by layer. Element 0 has a node for each sender, which stands for its root cells at honest first hops.
	layers []flowLayer
	edges  []edge
	// loads holds, by node, the expected number of cells that arrive there from honest parents.
	loads []float64
	roots [][]flowRoot
}

func (view *network) newFlowGraph(round *observation.Round) *flowGraph {
	g := &flowGraph{network: view, round: round, duties: view.newSchedule(round.Number), loads: make([]float64, 1+view.peerCount), roots: make([][]flowRoot, view.peerCount)}
	g.layers = []flowLayer{{twinCount: 1, firstNode: lostNode + 1}}
	for index, pool := range view.ListPools(round.Number) {
		g.addLayer(index+1, pool)
	}
	g.measureDrawWeights()
	g.connectSenders()
	for layer := 1; layer < len(g.layers)-1; layer++ {
		g.layers[layer].firstEdge = len(g.edges)
		g.connectCells(layer)
		g.connectPositions(layer)
	}
	g.getLeafLayer().firstEdge = len(g.edges)
	return g
}

func (g *flowGraph) getLeafLayer() *flowLayer { return &g.layers[len(g.layers)-1] }

// addNodes returns the first of count new nodes.
func (g *flowGraph) addNodes(count int) nodeID {
	g.loads = append(g.loads, make([]float64, count)...)
	return nodeID(len(g.loads) - count)
}

func (g *flowGraph) addEdge(from, to nodeID, weight float64) {
	g.edges = append(g.edges, edge{from, to, float32(weight)})
}

// propagate adds to values what each node gets through edges, which is a part of g.edges.
func propagate(values []float32, edges []edge) {
	for _, next := range slices.Backward(edges) {
		values[next.from] += next.weight * values[next.to]
	}
}

func (g *flowGraph) getKind(relay roster.Index) positionKind {
	switch {
	case g.Colluders.Contains(relay):
		return positionColluding
	case g.isDown(relay, g.round.Number):
		return positionDown
	}
	return positionRunning
}

// findPosition returns false if relay is not on duty.
func (layer *flowLayer) findPosition(relay roster.Index) (int, bool) {
	if int(relay) >= len(layer.offsets) || layer.offsets[relay] < 0 {
		return 0, false
	}
	return int(layer.offsets[relay]) / layer.twinCount, true
}

func (layer *flowLayer) listTwins(position int) []roster.Index {
	return layer.pool[position*layer.twinCount:][:layer.twinCount]
}

func (g *flowGraph) addLayer(number int, pool []roster.Index) {
	parameters := g.Roster.Parameters
	layer := flowLayer{pool: pool, twinCount: parameters.CountTwins(number), offsets: slices.Repeat([]int32{-1}, g.peerCount)}
	layer.kinds, layer.cellIndexes = slices.Repeat([]positionKind{positionDown}, len(pool)/layer.twinCount), map[observation.Digest]int{}
	for offset, relay := range pool {
		kind := &layer.kinds[offset/layer.twinCount]
		if layer.offsets[relay] = int32(offset); *kind != positionColluding && g.getKind(relay) != positionDown {
			*kind = g.getKind(relay)
		}
	}
	layer.firstNode = g.addNodes(len(layer.kinds))
	continuingCount := priorCellCount * parameters.GetCoverShare(number+1, g.peerCount) / parameters.GetCoverShare(number, g.peerCount)
	if number == roster.DecoyLayer {
		continuingCount *= parameters.GetMeanCopyCount() / float64(g.fanout[0])
	}
	for rest := g.round.ListCells(number); len(rest) > 0; {
		count := 1
		for count < len(rest) && rest[count].Input == rest[0].Input {
			count++
		}
		layer.cellIndexes[rest[0].Input], layer.cells = len(layer.cells), append(layer.cells, flowCell{g.addNodes(1), rest[:count]})
		if rest[0].Output != 0 {
			continuingCount++
		}
		rest = rest[count:]
	}
	layer.continuingShare, layer.endNode = continuingCount/float64(priorCellCount+len(layer.cells)), nodeID(len(g.loads))
	g.layers = append(g.layers, layer)
}

// measureDrawWeights learns from the children in the colluders' cells how far senders avoid colluders and stopped relays.
func (g *flowGraph) measureDrawWeights() {
	var relayCounts, hopCounts [positionColluding + 1]float64
	for number := 2; number < g.mergeLayer; number++ {
		for _, relay := range g.layers[number].pool {
			relayCounts[g.getKind(relay)]++
		}
	}
	for _, hop := range g.round.Hops {
		if int(hop.Layer) < g.mergeLayer && g.Roster.Contains(hop.Child) {
			hopCounts[g.getKind(hop.Child)]++
		}
	}
	weights, rate := [len(hopCounts)]float64{positionRunning: 1}, (hopCounts[positionRunning]+1)/max(relayCounts[positionRunning], 1)
	for _, kind := range [...]positionKind{positionDown, positionColluding} {
		weights[kind] = min(hopCounts[kind]/max(relayCounts[kind], 1)/rate, 2)
	}
	for number := range g.layers {
		layer := &g.layers[number]
		layer.drawWeights = make([]float64, len(layer.kinds))
		totalWeight, colluderWeight := 0.0, 0.0
		for offset, relay := range layer.pool {
			kind := g.getKind(relay)
			layer.drawWeights[offset/layer.twinCount] += weights[kind]
			if totalWeight += weights[kind]; kind == positionColluding {
				colluderWeight += weights[kind]
			}
		}
		layer.colluderShare = colluderWeight / max(totalWeight, 1)
	}
}

// connectGroup spreads the cells of from over the positions of layer that are open to parent. It leaves out
// the share of the colluders, or with isHidden is conditional on an honest position.
func (g *flowGraph) connectGroup(from nodeID, number int, parent roster.Index, isHidden bool) {
	layer, totalWeight, downWeight := &g.layers[number], 0.0, 0.0
	group, _ := g.duties.GetChildGroup(g.round.Number, number, parent)
	for index := 0; index < group.Size; index += layer.twinCount {
		if position := group.GetOffset(index) / layer.twinCount; !isHidden || layer.kinds[position] != positionColluding {
			totalWeight += layer.drawWeights[position]
		}
	}
	for index := 0; index < group.Size && totalWeight > 0; index += layer.twinCount {
		position := group.GetOffset(index) / layer.twinCount
		switch share, to := layer.drawWeights[position]/totalWeight, layer.firstNode+nodeID(position); layer.kinds[position] {
		case positionRunning:
			g.addEdge(from, to, share*(1-hopLoss))
			g.loads[to], downWeight = g.loads[to]+share*g.loads[from], downWeight+share*hopLoss
		case positionDown:
			downWeight += share
		case positionColluding:
		}
	}
	g.addEdge(from, lostNode, downWeight)
}

func (g *flowGraph) connectSenders() {
	firstSlotMs, haveColludersCover := int32(g.Roster.Parameters.GetFirstSlot().Milliseconds()), false
	for _, cell := range g.layers[1].cells {
		first := cell.receptions[0]
		index, isSeen := g.layers[roster.DecoyLayer].cellIndexes[first.Output]
		isCopy := isSeen && g.layers[roster.DecoyLayer].cells[index].receptions[0].Output != 0
		g.roots[first.Parent] = append(g.roots[first.Parent], flowRoot{cell.node, isCopy, first.ReceivedMs >= firstSlotMs})
		haveColludersCover = haveColludersCover || g.Colluders.Contains(first.Parent)
	}
	for sender := range roster.Index(g.peerCount) {
		if kind := g.getKind(sender); kind == positionRunning || kind == positionColluding && haveColludersCover {
			node := g.layers[0].firstNode + nodeID(sender)
			g.loads[node] = float64(max(g.countRootCells(sender)-len(g.roots[sender]), 0))
			g.connectGroup(node, 1, sender, true)
		}
	}
}

// countRootCells returns those of all trees of sender in one round.
func (view *network) countRootCells(sender roster.Index) int {
	return view.fanout[0] * int(view.Roster.Parameters.TreesPerRound) * view.Roster.GetTreeRate(sender)
}

// connectCells adds the edges from the colluders' cells of a layer.
func (g *flowGraph) connectCells(number int) {
	layer, next := &g.layers[number], &g.layers[number+1]
	handedIndexes := map[observation.Digest]int{}
	for _, cell := range layer.cells {
		output := cell.receptions[0].Output
		if output == 0 {
			continue
		}
		to := g.findSuccessor(number, cell)
		if to == lostNode {
			g.addEdge(cell.node, lostNode, 1/layer.continuingShare)
			continue
		}
		if _, isSeen := next.cellIndexes[output]; isSeen {
			g.addEdge(cell.node, to, 1/layer.continuingShare)
			continue
		}
		g.addEdge(cell.node, to, (1-hopLoss)/layer.continuingShare)
		g.addEdge(cell.node, lostNode, hopLoss/layer.continuingShare)
		if _, isKnown := handedIndexes[output]; !isKnown {
			handedIndexes[output], next.handedCells = len(next.handedCells), append(next.handedCells, handedCell{node: to})
		}
		next.handedCells[handedIndexes[output]].parentCount++
	}
}

// findSuccessor returns the node that got the output of cell. Of several honest positions, it takes the first.
func (g *flowGraph) findSuccessor(number int, cell flowCell) nodeID {
	layer, next, output := &g.layers[number], &g.layers[number+1], cell.receptions[0].Output
	position, isOnDuty := layer.findPosition(cell.receptions[0].Relay)
	if !isOnDuty {
		return lostNode
	}
	twins := layer.listTwins(position)
	if index, isSeen := next.cellIndexes[output]; isSeen {
		if slices.ContainsFunc(next.cells[index].receptions, func(received observation.Cell) bool { return slices.Contains(twins, received.Parent) }) {
			return next.cells[index].node
		}
		return lostNode
	}
	hasHonestTwin := slices.ContainsFunc(twins, func(twin roster.Index) bool { return g.getKind(twin) == positionRunning })
	for _, hop := range g.round.ListHops(number+1, output) {
		child, isOnDuty := next.findPosition(hop.Child)
		if isOnDuty && next.kinds[child] == positionRunning && slices.Contains(twins, hop.Relay) && (hop.IsSent || hasHonestTwin) {
			return next.firstNode + nodeID(child)
		}
	}
	return lostNode
}

// countMixedCells returns, by position, the expected number of distinct cells at the honest positions of a layer.
func (g *flowGraph) countMixedCells(number int) []float64 {
	layer := &g.layers[number]
	counts := make([]float64, len(layer.kinds))
	for position := range counts {
		counts[position] = g.countHiddenCells(number, position)
	}
	for _, handed := range layer.handedCells {
		counts[handed.node-layer.firstNode]++
	}
	return counts
}

// countHiddenCells returns the expected number of distinct cells without a colluding parent at an honest position.
func (g *flowGraph) countHiddenCells(number, position int) float64 {
	load := g.loads[g.layers[number].firstNode+nodeID(position)]
	if number != g.mergeLayer {
		return load
	}
	copyCount := g.Roster.Parameters.GetMeanCopyCount()
	return load * math.Pow(1-g.layers[number-1].colluderShare, copyCount-1) / copyCount
}

// connectPositions adds the edges from the honest positions of a layer.
func (g *flowGraph) connectPositions(number int) {
	layer, next, mixedCounts := &g.layers[number], &g.layers[number+1], g.countMixedCells(number)
	childCount := float64(g.fanout.ChildCount(number))
	for _, cell := range next.cells {
		for _, received := range cell.receptions {
			position, isOnDuty := layer.findPosition(received.Parent)
			if isOnDuty && layer.kinds[position] == positionRunning && received.Relay == cell.receptions[0].Relay {
				weight := float64(1+received.RepeatCount) / float64(layer.twinCount) / max(mixedCounts[position]*layer.continuingShare, 1)
				g.addEdge(layer.firstNode+nodeID(position), cell.node, weight)
			}
		}
	}
	groupNodes, members := map[int]nodeID{}, []roster.Index(nil)
	for position, kind := range layer.kinds {
		if kind != positionRunning {
			continue
		}
		relay := layer.listTwins(position)[0]
		group, _ := g.duties.GetChildGroup(g.round.Number, number+1, relay)
		if _, exists := groupNodes[group.Start]; !exists {
			groupNodes[group.Start], members = g.addNodes(1), append(members, relay)
		}
		g.addEdge(layer.firstNode+nodeID(position), groupNodes[group.Start], 1)
		g.loads[groupNodes[group.Start]] += mixedCounts[position] * layer.continuingShare * childCount
	}
	for index, relay := range members {
		g.connectGroup(nodeID(len(g.loads)-len(members)+index), number+1, relay, false)
	}
}
