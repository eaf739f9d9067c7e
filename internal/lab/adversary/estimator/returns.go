package estimator

import (
	"math"
	"slices"
	"time"

	"treecast/internal/format/roster"
)

// A tip that is pending during an outage leaves after its desk has returned, and colluders see every return.
// They cannot tell such a tip from others, so these scores assume that every tip has waited.
const (
	// minSeenOutage is the shortest silence that counts as an outage here.
	minSeenOutage = 3 * time.Second
	// startVariation is about how much the time from a start to the first attempt varies.
	startVariation = 2 * time.Second
	// minHourShare keeps an outage that does not fit a tip's signed hour from being excluded for certain.
	minHourShare = 0.01
)

// absence is a silence of an honest peer, from the round after stopRound to the one before returnRound.
type absence struct {
	peer roster.Index
	// returnRound is 0 if the peer has not returned by the end of the log.
	stopRound, returnRound uint64
}

// listAbsences takes a peer that is silent at the start of the log to have stopped long before it.
func (view *network) listAbsences() (absences []absence) {
	minRoundCount := uint64(minSeenOutage/view.RoundDuration()) + 1
	for _, peer := range view.suspects {
		lastRound := uint64(0)
		for _, round := range view.Rounds {
			if !round.Present.Contains(peer) {
				continue
			}
			if round.Number-max(lastRound, view.Rounds[0].Number) > minRoundCount {
				absences = append(absences, absence{peer, lastRound, round.Number})
			}
			lastRound = round.Number
		}
		if lastRound != 0 && view.Rounds[len(view.Rounds)-1].Number-lastRound > minRoundCount {
			absences = append(absences, absence{peer, lastRound, 0})
		}
	}
	return absences
}

// computeHourShare returns the probability that a tip which was signed just before an outage has the hour of sent.
func (a *analysis) computeHourShare(sent *broadcast, down absence) float64 {
	if sent.IsRenewed {
		return 1
	}
	stoppedAt := a.GetRoundStart(down.stopRound)
	overlap := min(stoppedAt.Add(maxPostdating), (sent.SignedHour + 1).Start()).Sub(max(stoppedAt, sent.SignedHour.Start()))
	return max(float64(overlap)/float64(maxPostdating), minHourShare)
}

// computeReturnDensity returns the probability that a tip which waited through an outage is released in a round.
// Its wait is uniform within an unknown limit, which is uniform on a logarithmic scale.
func (a *analysis) computeReturnDensity(down absence, release uint64) float64 {
	// A starting node awaits the longest tree of its earlier process, and then the retry delay.
	minDelay := a.GetMaxTreeDuration() + roster.ToDuration(a.Roster.Parameters.RetryDelayMs)
	wait := a.GetRoundStart(release).Sub(a.GetRoundStart(down.returnRound)) - minDelay
	maxWait := a.Roster.ComputeDeferralSpread() + renewalDelay
	if down.returnRound == 0 || wait < 0 || wait > maxWait {
		return 0
	}
	return float64(a.RoundDuration()) / float64(max(wait, startVariation)) / (1 + math.Log(float64(maxWait)/float64(startVariation)))
}

// addReturns favors the peers that have returned shortly before the release of sent.
func (a *analysis) addReturns(total scores, sent *broadcast) {
	if sent.announcedRound == 0 {
		return
	}
	a.addOutageLikelihoods(total, func(down absence) float64 {
		return a.computeReturnDensity(down, sent.announcedRound) * a.computeHourShare(sent, down)
	})
}

// addStoppedRetries applies if colluding leaves saw an attempt, and the retry that was then due reached nobody.
// It favors the peers that stopped in between, and that returned before the next attempt.
func (a *analysis) addStoppedRetries(total scores, sent *broadcast) {
	for index, round := range sent.rounds {
		nextRound, retryRoundCount := sent.announcedRound, uint64(a.countRetryRounds(round))
		if index+1 < len(sent.rounds) && (nextRound == 0 || sent.rounds[index+1] < nextRound) {
			nextRound = sent.rounds[index+1]
		}
		if nextRound != 0 && nextRound <= round+retryRoundCount+uint64(a.Roster.Parameters.MaxBurstSize) {
			continue
		}
		a.addOutageLikelihoods(total, func(down absence) float64 {
			isSilent := nextRound == 0 || down.returnRound != 0 && down.returnRound < nextRound
			if !isSilent || down.stopRound < round || down.stopRound > round+retryRoundCount {
				return 0
			}
			return 1 / float64(retryRoundCount)
		})
	}
}

// addOutageLikelihoods scores the peers by the sum of getLikelihood over their outages, against the chance that sent met no outage.
func (a *analysis) addOutageLikelihoods(total scores, getLikelihood func(absence) float64) {
	for rest := a.absences; len(rest) > 0; {
		peer, sum := rest[0].peer, 0.0
		count := slices.IndexFunc(rest, func(down absence) bool { return down.peer != peer })
		if count < 0 {
			count = len(rest)
		}
		for _, down := range rest[:count] {
			sum += getLikelihood(down)
		}
		total[peer] += float32(math.Log1p(crashPrior * float64(len(a.suspects)) * float64(len(a.Rounds)) * sum))
		rest = rest[count:]
	}
}
