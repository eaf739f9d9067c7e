package estimator

import (
	"math"

	"treecast/internal/format/roster"
)

// fullWeight is the pass weight of a tree that a colluding first hop has forwarded.
const fullWeight = 16

// root is a first-layer cell of an honest sender, followed through a chain of colluders.
type root struct {
	sender, firstHop roster.Index
	// lastLayer is that of the chain's last colluder.
	lastLayer             uint8
	isDropped, isCoverEnd bool
}

// firstHops is what colluders saw of the senders' cells of one round.
type firstHops struct {
	roots []root
	// Honest first hops got about sentCount cells, and passed on about passedCount.
	sentCount, passedCount float64
}

func (g *graph) summarizeFirstHops() (summary firstHops) {
	if g.mergeLayer == 0 {
		return summary
	}
	for _, first := range g.roots {
		last := first
		for last.layer < g.mergeLayer && !last.isCoverEnd {
			next := g.ciphertexts[last.receptions[0].Output]
			if len(next.receptions) == 0 {
				break
			}
			last = next
		}
		cell := first.receptions[0]
		summary.roots = append(summary.roots, root{cell.Parent, cell.Relay, uint8(last.layer), first.isDropped, last.isCoverEnd})
	}
	honestShare := float64(len(g.suspects)) / float64(g.peerCount)
	summary.sentCount = g.hiddenCounts[1] * g.poolSizes[1] * honestShare * g.Roster.Parameters.GetCoverShare(2, g.peerCount)
	summary.passedCount = g.hiddenCounts[2] * g.poolSizes[2]
	return summary
}

// measureHonestPassShare returns the share of the cells that honest first hops pass on. Floods lower it.
// The noise of a single round's share would hide how rarely a sender without drops fails.
func measureHonestPassShare(summaries []roundSummary) float64 {
	var sentCount, passedCount float64
	for _, summary := range summaries {
		sentCount += summary.firstHops.sentCount
		passedCount += summary.firstHops.passedCount
	}
	return min(passedCount/max(sentCount, 1), 1)
}

// estimateTreeShare returns the probability that a sender's only seen cell is its tree, and not
// a path probe. With q probes per tree, two cells are q/(1+q)^2 as frequent as the square of the mean.
func (view *network) estimateTreeShare(summaries []roundSummary) float64 {
	var pairCount, squareSum float64
	for index, summary := range summaries {
		senders := map[roster.Index]bool{}
		for _, seen := range summary.firstHops.roots {
			senders[seen.sender] = true
		}
		cellCount := float64(len(summary.firstHops.roots))
		pairCount += cellCount - float64(len(senders))
		runningCount := countMatches(view.suspects, view.Rounds[index].Present.Contains)
		squareSum += cellCount * cellCount / float64(max(runningCount, 1))
	}
	return (1 + math.Sqrt(max(1-4*pairCount/max(squareSum, 1), 0))) / 2
}

// weighPasses returns, by peer, the probability that its tree of a round passed the first layer,
// in units of 1/fullWeight.
func (a *analysis) weighPasses(round uint64, seen firstHops, honestPassShare float64) []uint8 {
	weights := make([]uint8, a.peerCount)
	cellCounts, passedCounts := make([]uint8, a.peerCount), make([]uint8, a.peerCount)
	for _, cell := range seen.roots {
		if cellCounts[cell.sender]++; !cell.isDropped {
			passedCounts[cell.sender]++
		}
	}
	for _, peer := range a.suspects {
		if cellCount := float64(cellCounts[peer]); !a.isDown(peer, round) {
			seenShare := min(cellCount*a.treeShare, 1)
			share := seenShare*float64(passedCounts[peer])/max(cellCount, 1) + (1-seenShare)*honestPassShare
			weights[peer] = uint8(math.Round(share * fullWeight))
		}
	}
	return weights
}

// addCoverEnds uses the thinning: cover ends early, and a message never does. A chain of colluders
// that reaches the thinning layer therefore learns whether a known sender's tree may be a copy.
func (a *analysis) addCoverEnds(total scores, sent *broadcast) {
	parameters := a.Roster.Parameters
	for _, release := range sent.rounds {
		rounds, copyShare := []uint64{release}, a.treeShare
		if sent.isMerged {
			rounds, copyShare = a.listWindowRounds(release), a.treeShare*parameters.GetMergedShare()
		}
		isScored := map[roster.Index]bool{} // the copies of a cover window share their depth
		for _, round := range rounds {
			for _, cell := range a.thinnedRoots[round] {
				if isScored[cell.sender] {
					continue
				}
				isScored[cell.sender] = true
				ratio := 1 - copyShare + outlierShare
				if !cell.isCoverEnd {
					ratio += copyShare / parameters.GetCoverShare(int(cell.lastLayer)+1, a.peerCount)
				}
				total[cell.sender] += float32(math.Log(ratio))
			}
		}
	}
}
