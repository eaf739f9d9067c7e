package estimator

import (
	"math"

	"treecast/internal/adversary/observation"
	"treecast/internal/roster"
)

const (
	// absenceScore is the score of a peer that was silent around an attempt.
	absenceScore = -5
	// crashPrior is the assumed share of broadcasts that their sender's crash follows
	// or its restart precedes.
	crashPrior = 0.25
	// readyDelayMs is about the time that a starting node needs before it sends.
	readyDelayMs = 5000
)

// uptime says when peers ran. A running peer is heard in almost every round.
type uptime struct {
	// running holds, by round, the peers heard in that round or an adjacent one.
	running map[uint64]observation.PeerSet
	// stops and starts list, by round, the peers that left or entered running.
	stops, starts map[uint64][]roster.Index
}

func (view *network) measureUptime() uptime {
	measured := uptime{map[uint64]observation.PeerSet{}, map[uint64][]roster.Index{}, map[uint64][]roster.Index{}}
	for _, round := range view.Rounds {
		for number := round.Number - 1; number != round.Number+2; number++ {
			if measured.running[number] == nil {
				measured.running[number] = observation.NewPeerSet(view.peerCount)
			}
			measured.running[number].AddAll(round.Present)
		}
	}
	for _, round := range view.Rounds {
		before, after := measured.running[round.Number-1], measured.running[round.Number]
		for _, peer := range view.suspects {
			if before.Contains(peer) && !after.Contains(peer) {
				measured.stops[round.Number] = append(measured.stops[round.Number], peer)
			} else if !before.Contains(peer) && after.Contains(peer) {
				measured.starts[round.Number] = append(measured.starts[round.Number], peer)
			}
		}
	}
	return measured
}

func (a *analysis) addUptime(total scores, sent *broadcast) {
	for _, round := range sent.rounds {
		for _, peer := range a.suspects {
			if !a.running[round].Contains(peer) {
				total[peer] += absenceScore
			}
		}
	}
}

// addCrashes assumes that some senders leave as soon as their broadcast is accepted,
// and that others resume a pending broadcast after a restart.
func (a *analysis) addCrashes(total scores, sent *broadcast) {
	if len(sent.rounds) == 0 {
		return
	}
	parameters := a.Roster.Parameters
	countRounds := func(delayMs uint32) uint64 {
		return uint64((a.TreeDuration() + roster.ToDuration(delayMs)) / a.RoundDuration())
	}
	// running extends a peer's life by a round at either end.
	stopRound := sent.rounds[len(sent.rounds)-1] + countRounds(parameters.AcceptDelayMs) + 2
	a.addCoincidences(total, a.stops, stopRound, stopRound+a.burstSpan)
	a.addCoincidences(total, a.starts, sent.rounds[0]-countRounds(parameters.RetryDelayMs+readyDelayMs)-2,
		sent.rounds[0]-countRounds(parameters.RetryDelayMs)-1)
}

// addCoincidences favors the peers with an event from firstRound to lastRound. The
// fewer they are, the less likely it is chance.
func (a *analysis) addCoincidences(total scores, events map[uint64][]roster.Index, firstRound, lastRound uint64) {
	var peers []roster.Index
	for round := firstRound; round <= lastRound; round++ {
		peers = append(peers, events[round]...)
	}
	for _, peer := range peers {
		total[peer] += float32(math.Log1p(crashPrior * float64(len(a.suspects)) / float64(len(peers))))
	}
}
