package estimator

import (
	"math"
	"slices"

	"treecast/internal/lab/adversary/observation"
)

// This is the attacker of the model's tree limit. It knows the round of every tree of a single tip, even of one that
// nobody saw, and can tell each dropped tree from a path probe. Only a log with a Disclosure has that knowledge.

// disclosureModel is what addDisclosedTrees needs of the whole log.
type disclosureModel struct {
	// droppedTrees holds, by round, the peers whose tree a colluding first hop dropped.
	droppedTrees map[uint64]observation.PeerSet
	// droppedTreeShare is the share of the honest peers' trees that those are.
	droppedTreeShare float64
	// seenShares holds the share of the trees that were seen: of those that gossip would have shown, and of the later ones.
	seenShares map[bool]float64
}

func (a *analysis) fitDisclosureModel(summaries []roundSummary, broadcasts []broadcast) {
	if a.Disclosure == nil {
		return
	}
	a.droppedTrees = map[uint64]observation.PeerSet{}
	droppedCount, runningCount := 0, 0
	for index, round := range a.Rounds {
		dropped, firstHops := observation.NewPeerSet(a.peerCount), a.Disclosure.FirstHops[round.Number]
		for _, cell := range summaries[index].firstHops.roots {
			if hop, isKnown := firstHops[cell.sender]; isKnown && cell.isDropped && cell.firstHop == hop {
				dropped.Add(cell.sender)
				droppedCount++
			}
		}
		a.droppedTrees[round.Number], runningCount = dropped, runningCount+len(firstHops)
	}
	a.droppedTreeShare = float64(droppedCount) / float64(max(runningCount, 1))
	seenCounts, treeCounts := map[bool]float64{}, map[bool]float64{}
	for index := range broadcasts {
		sent := &broadcasts[index]
		for _, round := range a.Disclosure.TreeRounds[sent.ID] {
			isEarly := round <= sent.announcedRound
			if treeCounts[isEarly]++; slices.Contains(sent.listSightings(), round) {
				seenCounts[isEarly]++
			}
		}
	}
	a.seenShares = map[bool]float64{}
	for isEarly, count := range treeCounts {
		a.seenShares[isEarly] = min(seenCounts[isEarly]/count, maxCopySurvival*(1-a.droppedTreeShare))
	}
}

// addDisclosedTrees adds the evidence of the trees and windows of sent.
func (a *analysis) addDisclosedTrees(total scores, sent *broadcast) {
	treeRounds, sightings := a.Disclosure.TreeRounds[sent.ID], sent.listSightings()
	for _, round := range treeRounds {
		dropped, seenShare := a.droppedTrees[round], a.seenShares[round <= sent.announcedRound]
		if dropped == nil {
			continue
		}
		// The score is relative to a peer whose tree passed the first layer.
		score := math.Log(outlierShare)
		if !slices.Contains(sightings, round) {
			score = -math.Log(1 - seenShare/(1-a.droppedTreeShare))
		}
		for _, peer := range a.suspects {
			if a.isDown(peer, round) {
				total[peer] += downScore
			} else if dropped.Contains(peer) {
				total[peer] += float32(score)
			}
		}
	}
	windows := *sent
	windows.isMerged = true
	windows.attempts = slices.DeleteFunc(slices.Clone(sent.attempts), func(traced attempt) bool {
		return !traced.isCertain || slices.Contains(treeRounds, traced.round)
	})
	windows.rounds = slices.DeleteFunc(slices.Clone(sent.rounds), func(round uint64) bool { return slices.Contains(treeRounds, round) })
	a.addWindows(total, &windows)
	a.addDowntime(total, &windows)
	a.addCoverEnds(total, &windows)
	a.addAllAttempts(total, sent)
}

// addDisclosedSeries adds the evidence of all tips in the series of sent.
func (a *analysis) addDisclosedSeries(total scores, sent *broadcast) {
	if shared, isLinked := a.disclosedScores[sent.Digest]; isLinked {
		total.addAll(shared)
	} else if a.Disclosure != nil {
		a.addDisclosedTrees(total, sent)
	}
}

// scoreDisclosedSeries returns analysis.disclosedScores.
func (a *analysis) scoreDisclosedSeries(broadcasts []broadcast) map[observation.Digest]scores {
	if a.Disclosure == nil {
		return nil
	}
	return a.scoreSeries(broadcasts, func(total scores, tips []*broadcast) {
		// Tips that share a cell have one window.
		for _, sent := range slices.CompactFunc(slices.Clone(tips), func(one, other *broadcast) bool { return one.announcedRound == other.announcedRound }) {
			a.addDisclosedTrees(total, sent)
		}
	})
}
