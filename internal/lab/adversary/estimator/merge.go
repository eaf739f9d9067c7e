package estimator

import (
	"slices"

	"treecast/internal/lab/adversary/observation"
)

// In a network with a merge, a trace has two parts. traceMerge follows a release back to the
// parents of the merge relay, and traceCopies follows each copy in the round of its emission.
const (
	// minMergeMass is the least probability of a mergeTrace.
	minMergeMass = 0.01
	// singleCopyShare is about the share of the arriving windows that look like a tree without
	// a window, because colluders see one copy and no delay.
	singleCopyShare = 0.25
)

// mergeTrace is a cell of the merge layer, and the probability that it carried the message.
type mergeTrace struct {
	mass float64
	// copyCount is 0 if the merge relay is honest.
	copyCount int
	// delays are those of the copies that passed through colluding parents.
	delays []uint8
}

// copyTrace is a cell that a parent of the merge relay received, and the probability that it is a copy.
type copyTrace struct {
	mass       float64
	digest     observation.Digest
	delay      uint8
	receptions []observation.Cell
}

// hasTrees reports whether seen is known to have had a tree outside a window.
func hasTrees(log *observation.Log, seen *observation.Message) bool {
	return log.Disclosure != nil && len(log.Disclosure.TreeRounds[seen.ID]) > 0
}

// findMergedMessages takes every channel of a permitted length for an anonymous one. So is a single tip in a large network.
func findMergedMessages(log *observation.Log) []bool {
	lengths, isMerged := map[string]uint32{}, make([]bool, len(log.Messages))
	for _, seen := range log.Messages {
		lengths[seen.Tag] = max(lengths[seen.Tag], seen.Sequence)
	}
	for index, seen := range log.Messages {
		parameters, length := log.Roster.Parameters, lengths[seen.Tag]
		isMerged[index] = parameters.MergeLayer != 0 && (length > 1 || log.Roster.IsLarge() && !hasTrees(log, seen)) && length <= parameters.MaxChannelLength
	}
	return isMerged
}

// countCopies returns the copies that a colluding merge relay received.
func (body *ciphertext) countCopies() (count int) {
	for _, cell := range body.receptions {
		count += 1 + int(cell.RepeatCount)
	}
	return count
}

// weighMerge returns how much likelier what colluders saw of a cell is if it carried the message.
func (g *graph) weighMerge(traced mergeTrace, isMerged bool) float64 {
	isWindow := traced.copyCount > 1 || len(traced.delays) > 1 ||
		slices.ContainsFunc(traced.delays, func(delay uint8) bool { return delay > 0 })
	parameters := g.Roster.Parameters
	windowShare := 1 / (1 + float64(parameters.MergeWindow)*(1-parameters.GetMergedShare()))
	switch {
	case isWindow && isMerged:
		return 1 / windowShare
	case isWindow:
		return 0
	case isMerged:
		return singleCopyShare
	}
	return 1
}

// traceMerge takes a frontier of the leaf layer.
func (g *graph) traceMerge(seeds frontier, isMerged bool) (merges []mergeTrace, copies []copyTrace) {
	cells, _ := g.propagateFrontier(seeds, g.fanout.LayerCount()-g.mergeLayer, true)
	for _, body := range cells.order {
		traced := mergeTrace{mass: cells.masses[body], copyCount: body.countCopies()}
		for _, parentCell := range body.copies {
			traced.delays = append(traced.delays, parentCell.delay)
		}
		if traced.mass < 1 {
			weight := traced.mass * g.weighMerge(traced, isMerged)
			traced.mass = weight / (weight + 1 - traced.mass)
		}
		if traced.mass >= minMergeMass {
			merges = append(merges, traced)
		}
		copies = append(copies, g.listCopies(body, traced.mass)...)
	}
	return merges, copies
}

// listCopies returns the cells from which the parents of the merge relay may have obtained body.
func (g *graph) listCopies(body *ciphertext, mass float64) (copies []copyTrace) {
	add := func(parentCell *ciphertext, mass float64) {
		if mass*g.treeCount >= minGroupRelativeMass {
			copies = append(copies, copyTrace{mass, parentCell.digest, parentCell.delay, parentCell.receptions})
		}
	}
	for _, parentCell := range body.copies {
		add(parentCell, mass)
	}
	for _, parent := range body.listParents() {
		inputs := g.inputs[duty{body.layer - 1, parent}]
		for _, input := range inputs {
			add(input, mass/(g.hiddenCounts[body.layer-1]+float64(len(inputs))))
		}
	}
	return copies
}

// traceCopies completes the traces of every attempt. It builds the graphs again, because all
// of them together would need several times the memory of the log.
func (view *network) traceCopies(broadcasts []broadcast) {
	type task struct {
		traced   *attempt
		copies   []copyTrace
		suspects []suspect
	}
	var tasks []*task
	tasksByRound := map[uint64][]*task{}
	for _, sent := range broadcasts {
		for index := range sent.attempts {
			traced := &sent.attempts[index]
			for _, copied := range traced.copies {
				round := traced.round - uint64(copied.delay)
				if last := len(tasksByRound[round]) - 1; last < 0 || tasksByRound[round][last].traced != traced {
					tasks = append(tasks, &task{traced: traced})
					tasksByRound[round] = append(tasksByRound[round], tasks[len(tasks)-1])
				}
				next := tasksByRound[round][len(tasksByRound[round])-1]
				next.copies = append(next.copies, copied)
			}
			traced.copies = nil
		}
	}
	runParallel(len(view.Rounds), func(index int) {
		if round := view.Rounds[index]; len(tasksByRound[round.Number]) > 0 {
			g := newGraph(view, round, view.listPools(round.Number))
			for _, next := range tasksByRound[round.Number] {
				next.suspects = g.traceStems(next.copies)
			}
		}
	})
	for _, done := range tasks {
		done.traced.byCrossing = append(done.traced.byCrossing, done.suspects...)
		for _, found := range done.suspects {
			if found.probability == 1 { // the stem has no branch, so these two traces are the same
				done.traced.byPath = append(done.traced.byPath, found)
				done.traced.bySharedLayer = done.traced.byPath
			}
		}
	}
}

// traceStems takes copies that were emitted in the round of g.
func (g *graph) traceStems(copies []copyTrace) []suspect {
	var seeds frontier
	for _, copied := range copies {
		body := g.ciphertexts[copied.digest]
		if body == nil { // an honest relay delayed it
			body = &ciphertext{layer: g.mergeLayer - 1, receptions: copied.receptions}
		}
		seeds.add(body, copied.mass)
	}
	return g.traceBack(seeds, g.mergeLayer-1, true)
}

// mergeCounts holds the cells of colluding merge relays by their number of copies, and those that they dropped.
type mergeCounts struct{ received, dropped [maxCopyCount + 1]float64 }

func (g *graph) countMerges() (counts mergeCounts) {
	for _, cell := range g.round.Cells {
		body := g.ciphertexts[cell.Input]
		if int(cell.Layer) == g.mergeLayer && cell == body.receptions[0] && !body.isCoverEnd {
			count := min(body.countCopies(), maxCopyCount)
			if counts.received[count]++; body.isDropped {
				counts.dropped[count]++
			}
		}
	}
	return counts
}
