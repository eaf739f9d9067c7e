package estimator

import (
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary/observation"
)

const (
	// minOutage is the shortest silence that counts as an outage. With short rounds, a
	// running peer without a colluding neighbor is not observed in many of them.
	minOutage = 5 * time.Second
	// downScore is the score of a peer that was down in the round of an attempt.
	downScore = -5
)

// downtime holds, by round, the honest peers that were in an outage.
type downtime struct {
	downSets map[uint64]observation.PeerSet
}

func (view *network) measureDowntime() downtime {
	sets := make([]observation.PeerSet, len(view.Rounds))
	measured := downtime{map[uint64]observation.PeerSet{}}
	for index, round := range view.Rounds {
		sets[index] = observation.NewPeerSet(view.peerCount)
		measured.downSets[round.Number] = sets[index]
	}
	minRoundCount := int(minOutage / view.RoundDuration())
	for _, peer := range view.suspects {
		start := 0
		for end := 0; end <= len(view.Rounds); end++ {
			if end < len(view.Rounds) && !view.Rounds[end].Present.Contains(peer) {
				continue
			}
			// The peer may have run in the first round of its silence.
			for index := start + 1; end-start >= minRoundCount && index < end; index++ {
				sets[index].Add(peer)
			}
			start = end + 1
		}
	}
	return measured
}

func (measured downtime) isDown(peer roster.Index, round uint64) bool {
	down := measured.downSets[round]
	return down != nil && down.Contains(peer)
}

// addDowntime rules out the peers that were down in the round of an attempt. They need not run at its release.
func (a *analysis) addDowntime(total scores, sent *broadcast) {
	for _, round := range sent.rounds {
		down := a.downSets[round]
		for _, peer := range a.suspects {
			if down != nil && down.Contains(peer) {
				total[peer] += downScore
			}
		}
	}
}
