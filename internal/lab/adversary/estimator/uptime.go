package estimator

import (
	"math"

	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary/observation"
)

const (
	// silenceScore is the score for an attempt's round, and each of the two before it,
	// in which no colluder heard a peer. A peer that has just started is not ready to send.
	silenceScore = -2
	// crashPrior is the assumed share of broadcasts that their sender's crash follows
	// or its restart precedes.
	crashPrior = 0.25
	// readyDelayMs is about the time that a starting node needs before it sends.
	readyDelayMs = 5000
)

// uptime says when peers ran. A running peer is heard in almost every round.
type uptime struct {
	present map[uint64]observation.PeerSet
	// stops and starts list, by round, the peers that left or entered the set of those
	// heard in that round or an adjacent one.
	stops, starts map[uint64][]roster.Index
}

func (view *network) measureUptime() uptime {
	measured := uptime{map[uint64]observation.PeerSet{}, map[uint64][]roster.Index{}, map[uint64][]roster.Index{}}
	running := map[uint64]observation.PeerSet{}
	for _, round := range view.Rounds {
		measured.present[round.Number] = round.Present
		for number := round.Number - 1; number != round.Number+2; number++ {
			if running[number] == nil {
				running[number] = observation.NewPeerSet(view.peerCount)
			}
			running[number].AddAll(round.Present)
		}
	}
	for _, round := range view.Rounds {
		before, after := running[round.Number-1], running[round.Number]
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
	if a.hasMerge() {
		a.addDowntime(total, sent)
		return
	}
	for _, round := range sent.rounds {
		for _, present := range [...]observation.PeerSet{a.present[round-2], a.present[round-1], a.present[round]} {
			for _, peer := range a.suspects {
				if present != nil && !present.Contains(peer) {
					total[peer] += silenceScore
				}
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
	acceptanceDelay := observation.AcceptanceDelay
	if sent.predecessor == nil && !sent.hasSuccessor {
		acceptanceDelay = observation.SingleAcceptanceDelay
	}
	// stops and starts extend a peer's uptime by a round at either end.
	stopRound := sent.rounds[len(sent.rounds)-1] + countRounds(uint32(acceptanceDelay.Milliseconds())) + 2
	a.addCoincidences(total, a.stops, stopRound, stopRound+a.burstSpan)
	// A starting node also waits for the longest tree of its earlier process.
	round := sent.rounds[0]
	a.addCoincidences(total, a.starts, round-countRounds(parameters.RetryDelayMs+readyDelayMs)-2,
		round-countRounds(parameters.RetryDelayMs)-1)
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
