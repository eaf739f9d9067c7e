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
		if !sent.isMerged && sent.firstRound != 0 {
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
		for peer, dropCount := range a.dropsByRound[round] {
			if dropCount > 0 || a.isDown(roster.Index(peer), round) {
				silent[peer] = tally{silent[peer].roundCount + 1, silent[peer].releaseCount + count}
			}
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

func (a *analysis) addBusiest(total scores, _ *broadcast) { total.addAll(a.busiestScores) }
