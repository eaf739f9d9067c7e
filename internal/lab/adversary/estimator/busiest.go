package estimator

import (
	"math"

	"treecast/internal/format/roster"
)

// scoreBusiest favors the peers without whose trees fewer single tips arrive: those of the rounds
// in which the peer was down, or a colluding first hop dropped its cell. That needs no trace.
func (a *analysis) scoreBusiest(broadcasts []broadcast) scores {
	releaseCounts := map[uint64]float64{}
	firstRound, lastRound := uint64(math.MaxUint64), uint64(0)
	for _, sent := range broadcasts {
		if sent.firstRound != 0 {
			releaseCounts[sent.firstRound]++
			firstRound, lastRound = min(firstRound, sent.firstRound), max(lastRound, sent.firstRound)
		}
	}
	type tally struct{ roundCount, releaseCount float64 }
	var overall tally
	silent := make([]tally, a.peerCount)
	for _, round := range a.treeRounds {
		if round < firstRound || round > lastRound {
			continue
		}
		count := releaseCounts[round]
		overall = tally{overall.roundCount + 1, overall.releaseCount + count}
		for _, peer := range a.suspects {
			weight := a.computeSilentShare(peer, round)
			silent[peer] = tally{silent[peer].roundCount + weight, silent[peer].releaseCount + weight*count}
		}
	}
	deficits := make(scores, a.peerCount) // in standard deviations
	for peer, counted := range silent {
		if expectedCount := counted.roundCount * overall.releaseCount / max(overall.roundCount, 1); expectedCount > 0 {
			deficits[peer] = float32((expectedCount - counted.releaseCount) / math.Sqrt(expectedCount))
		}
	}
	return deficits
}

// computeSilentShare returns about the probability that no tree of peer arrived in round.
func (a *analysis) computeSilentShare(peer roster.Index, round uint64) float64 {
	switch failures := a.outcomesByRound[round].failures; {
	case a.isDown(peer, round) || !a.hasMerge() && a.dropsByRound[round][peer] > 0:
		return 1
	case failures != nil:
		return float64(failures[peer])
	}
	return 0
}

func (a *analysis) addBusiest(total scores, _ *broadcast) { total.addAll(a.busiestScores) }
