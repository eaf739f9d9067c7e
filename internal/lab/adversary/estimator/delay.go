package estimator

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"treecast/internal/lab/adversary/observation"
)

// A colluder in the delay layer, or in the next one, sees in which round a delayed cell was emitted
// and in which it merges. If few cover windows end with that round, the cell probably is a copy of a
// broadcast that is attempted then. That needs no link to the release, so it holds for failed windows
// too, and the trace to the sender begins at the delay layer.
const (
	// windowFailureProbability weighs the first guessedFailureCount windows before a channel's first release.
	windowFailureProbability = 0.4
	guessedFailureCount      = 3
	// maxChainedFailureCount bounds the failed windows between two releases that are explained.
	maxChainedFailureCount = 20
	// With more than maxTracedWindowCount windows in a round, a trace says too little for its memory.
	maxTracedWindowCount = 256
	// minOtherWindowCount keeps one cell from excluding a sender for certain.
	minOtherWindowCount = 0.03
)

// inferredWindow is the probability that a broadcast had a window that ended with release.
type inferredWindow struct {
	release     uint64
	probability float64
}

// delayedRound holds the delayed cells that merge in one round.
type delayedRound struct {
	// windowCount is the expected number of windows that end with the round, cover included.
	windowCount float64
	// cellsByDelay holds the suspects of each cell.
	cellsByDelay [math.MaxUint8 + 1][][]suspect
}

// listChainedFailures returns the ends of the windows that must have failed if sent was submitted
// when its predecessor was accepted, without those that colluding leaves saw.
func (view *network) listChainedFailures(sent *broadcast) (releases []uint64) {
	last := sent.announcedRound
	if !sent.isMerged || last == 0 || sent.predecessor == nil || sent.predecessor.announcedRound == 0 {
		return nil
	}
	wait := view.TreeDuration() + observation.AcceptanceDelay
	earliest := sent.predecessor.announcedRound + uint64(wait/view.RoundDuration()) + last - view.getWindowStart(last)
	period := uint64(view.countRetryRounds(last))
	for release := last - period; release >= earliest && len(releases) < maxChainedFailureCount; release -= period {
		if !slices.Contains(sent.rounds, release) {
			releases = append(releases, release)
		}
	}
	return releases
}

func (view *network) inferWindows(sent *broadcast) (windows []inferredWindow) {
	if !sent.isMerged || sent.firstRound == 0 {
		return nil
	}
	releases := slices.Concat(sent.rounds, view.listChainedFailures(sent))
	period := uint64(view.countRetryRounds(sent.firstRound))
	for count := uint64(0); count <= maxChainedFailureCount && sent.firstRound+count*period <= sent.announcedRound; count++ {
		releases = append(releases, sent.announcedRound-count*period)
	}
	slices.Sort(releases)
	for _, release := range slices.Compact(releases) {
		windows = append(windows, inferredWindow{release, 1})
	}
	for count := 1; sent.predecessor == nil && count <= guessedFailureCount; count++ {
		release := sent.firstRound - uint64(count)*period
		windows = append(windows, inferredWindow{release, math.Pow(windowFailureProbability, float64(count))})
	}
	return windows
}

// delayedCell is the first sighting of a cell with a delay.
type delayedCell struct {
	observation.Cell
	delay uint8
}

// listDelayedCells returns the cells by the round of their emission, and their counts by that of their release.
func (view *network) listDelayedCells() (cells map[uint64][]delayedCell, counts map[uint64]float64) {
	cells, counts = map[uint64][]delayedCell{}, map[uint64]float64{}
	for _, round := range view.Rounds {
		for _, cell := range round.Cells {
			if cell.ChildDelay > 0 || cell.Delay > 0 && !view.Colluders.Contains(cell.Parent) {
				emission, delay := round.Number-uint64(cell.Delay), max(cell.ChildDelay, cell.Delay)
				cells[emission] = append(cells[emission], delayedCell{cell, delay})
				counts[emission+uint64(delay)]++
			}
		}
	}
	return cells, counts
}

// estimatePoolShare returns the colluders' mean share of the pools, which the monitor can lower.
func (view *network) estimatePoolShare() float64 {
	rootCount := 1.0
	for _, round := range view.Rounds {
		rootCount += float64(countRootCells(round))
	}
	return min(rootCount/float64(len(view.treeRounds))/view.treeCount, 1-float64(len(view.suspects))/float64(view.peerCount))
}

// addCoverCounts measures the cover for each phase of a window apart, because it may be uneven. It prefers
// the rounds with few broadcasts, since the cells that those add can only be estimated.
func (a *analysis) addCoverCounts(cellCounts map[uint64]float64) {
	parameters := a.Roster.Parameters
	phaseCount, honestShare := uint64(parameters.MergeWindow), 1-a.estimatePoolShare()
	cellsPerWindow := parameters.GetMergedShare() * float64(phaseCount-1) * honestShare * (1 - honestShare*honestShare)
	coverCounts, weightSums := make([]float64, phaseCount), make([]float64, phaseCount)
	attemptedRounds := slices.Collect(maps.Keys(a.delayedRounds))
	firstRound, lastRound := slices.Min(attemptedRounds), slices.Max(attemptedRounds)
	for _, round := range a.treeRounds {
		if round < firstRound || round > lastRound {
			continue
		}
		windowCount := 0.0
		if attempted := a.delayedRounds[round]; attempted != nil {
			windowCount = attempted.windowCount
		}
		weight := 1 / (minOtherWindowCount + windowCount)
		coverCounts[round%phaseCount] += weight * (cellCounts[round]/cellsPerWindow - windowCount)
		weightSums[round%phaseCount] += weight
	}
	for round, attempted := range a.delayedRounds {
		attempted.windowCount += max(coverCounts[round%phaseCount]/cmp.Or(weightSums[round%phaseCount], 1), minOtherWindowCount)
	}
}

// traceDelayedCopies fills delayedRounds for the rounds with which a broadcast's window may have ended.
func (a *analysis) traceDelayedCopies(broadcasts []broadcast) {
	a.delayedRounds = map[uint64]*delayedRound{}
	for index := range broadcasts {
		for _, window := range a.inferWindows(&broadcasts[index]) {
			if a.delayedRounds[window.release] == nil {
				a.delayedRounds[window.release] = &delayedRound{}
			}
			a.delayedRounds[window.release].windowCount += window.probability
		}
	}
	if len(a.delayedRounds) == 0 {
		return
	}
	cells, counts := a.listDelayedCells()
	a.addCoverCounts(counts)
	// Each round of emission writes to its own elements of cellsByDelay.
	runParallel(len(a.Rounds), func(index int) {
		round := a.Rounds[index]
		var g *graph
		for _, cell := range cells[round.Number] {
			attempted := a.delayedRounds[round.Number+uint64(cell.delay)]
			if attempted == nil {
				continue
			}
			var suspects []suspect
			if attempted.windowCount <= maxTracedWindowCount {
				if g == nil {
					g = newGraph(a.network, round, a.listPools(round.Number))
				}
				suspects = g.traceDelayedCell(cell.Cell)
			}
			attempted.cellsByDelay[cell.delay] = append(attempted.cellsByDelay[cell.delay], suspects)
		}
	})
}

// traceDelayedCell takes a cell that was emitted in the round of g.
func (g *graph) traceDelayedCell(cell observation.Cell) []suspect {
	if cell.ChildDelay > 0 {
		return g.traceStems([]copyTrace{{mass: 1, digest: cell.Output}})
	}
	return g.traceStems([]copyTrace{{mass: 1, digest: cell.Input, receptions: []observation.Cell{cell}}})
}

// addDelayedCopies favors the peers that may have emitted the delayed cells of the broadcast's rounds.
func (a *analysis) addDelayedCopies(total scores, sent *broadcast) {
	for _, window := range a.inferWindows(sent) {
		attempted := a.delayedRounds[window.release]
		for delay := range attempted.cellsByDelay {
			if cells := attempted.cellsByDelay[delay]; len(cells) > 0 {
				a.addEmission(total, a.passWeights[window.release-uint64(delay)], cells, window.probability/attempted.windowCount)
			}
		}
	}
}

// addEmission scores cells of one round, each of which is a copy with probability ownShare. What
// a trace leaves open goes to the peers whose trees passed the first layer.
func (a *analysis) addEmission(total scores, passWeights []uint8, cells [][]suspect, ownShare float64) {
	weightSum := 1.0
	for _, weight := range passWeights {
		weightSum += float64(weight)
	}
	getRatio := func(probability float64) float64 { return 1 - ownShare + ownShare*float64(len(a.suspects))*probability }
	var untracedScores [fullWeight + 1]float32
	for _, suspects := range cells {
		untracedShare := 1.0
		for _, found := range suspects {
			untracedShare = max(untracedShare-float64(found.probability), 0)
		}
		for weight := range untracedScores {
			untracedScores[weight] += float32(math.Log(getRatio(untracedShare * float64(weight) / weightSum)))
		}
		for _, found := range suspects {
			untraced := untracedShare * float64(passWeights[found.peer]) / weightSum
			total[found.peer] += float32(math.Log(getRatio(untraced+float64(found.probability)) / getRatio(untraced)))
		}
	}
	for _, peer := range a.suspects {
		total[peer] += untracedScores[passWeights[peer]]
	}
}

// addChainedFailures is addFailedWindows for a channel that continues on acceptance.
func (a *analysis) addChainedFailures(total scores, sent *broadcast) {
	for _, release := range a.listChainedFailures(sent) {
		a.addWindow(total, release, nil, a.failureLikelihoods)
	}
}
