package estimator

import (
	"math"
	"slices"

	"treecast/internal/lab/adversary/observation"
)

// Colluders do not see a tree with a merge that fails before the leaves. They infer its round from a later
// release, because retries follow each other at a fixed distance, and each estimator assumes one way to date the first attempt.

const (
	// maxRetryCount bounds the failed attempts that are explained.
	maxRetryCount = 5
	// minFailureShare is the least share of the attempts that fail for reasons which colluders do not see.
	minFailureShare = 0.001
)

// listTreeRounds ignores the few cells that cross a change of the pace.
func listTreeRounds(log *observation.Log) (rounds []uint64) {
	counts := make([]int, len(log.Rounds))
	for index, round := range log.Rounds {
		counts[index] = len(round.ListCells(1))
	}
	reach := int(log.Roster.Parameters.QuietSkipCount)
	for index, round := range log.Rounds {
		if reach == 0 || 4*counts[index] > slices.Max(counts[max(index-reach, 0):min(index+reach+1, len(counts))]) {
			rounds = append(rounds, round.Number)
		}
	}
	return rounds
}

// countRetryRounds returns the rounds from a failed attempt to its retry, if that is in round.
func (view *network) countRetryRounds(round uint64) int {
	stride := 1
	if index, exists := slices.BinarySearch(view.treeRounds, round); exists && index > 0 {
		stride = int(round - view.treeRounds[index-1])
	}
	return stride * int(math.Ceil(float64(view.getRetryDeadline(round).Sub(view.GetRoundStart(round)))/float64(view.RoundDuration())/float64(stride)))
}

// listEarlierAttempts returns the rounds of the count attempts before round.
func (view *network) listEarlierAttempts(round uint64, count int) (rounds []uint64) {
	for range min(count, maxRetryCount) {
		round -= uint64(view.countRetryRounds(round))
		rounds = append(rounds, round)
	}
	return rounds
}

// outcomeModel is what the evidence from outcomes needs of the whole log.
type outcomeModel struct {
	outcomesByRound map[uint64]outcomes
	// otherFailureShare of the attempts fail although colluders expect them to arrive.
	otherFailureShare float32
}

// fitOutcomeModel compares the expected failures with the broadcasts that are late on their timers, and with the retries that nobody saw.
// What a failure reveals depends on how rare the other ones are.
func (a *analysis) fitOutcomeModel(summaries []roundSummary, broadcasts []broadcast) {
	a.outcomesByRound = map[uint64]outcomes{}
	for index, summary := range summaries {
		if summary.outcomes.failures != nil {
			a.outcomesByRound[a.Rounds[index].Number] = summary.outcomes
		}
	}
	var excessCount, attemptCount float32
	addAttempt := func(round uint64, hasFailed bool) {
		if attemptCount++; hasFailed {
			excessCount++
		}
		excessCount -= a.computeMean(a.outcomesByRound[round].failures, round)
	}
	for index := 0; index < len(broadcasts) && a.hasMerge(); index++ {
		sent := &broadcasts[index]
		if failedRounds := a.listLateAttempts(sent); sent.predecessor != nil && sent.firstRound != 0 {
			addAttempt(slices.Min(append(failedRounds, sent.firstRound)), len(failedRounds) > 0)
		}
		for later := 1; later < len(sent.rounds); later++ {
			retry := sent.rounds[later-1] + uint64(a.countRetryRounds(sent.rounds[later]))
			addAttempt(retry, sent.rounds[later] >= 2*retry-sent.rounds[later-1])
		}
	}
	a.otherFailureShare = max(excessCount/(attemptCount+1), minFailureShare)
}

// computeMean returns the mean of values over the honest peers that were running in round, or 0 for nil.
func (view *network) computeMean(values []float32, round uint64) float32 {
	var sum, count float32
	for index := 0; values != nil && index < len(view.suspects); index++ {
		if peer := view.suspects[index]; !view.isDown(peer, round) {
			sum, count = sum+values[peer], count+1
		}
	}
	return sum / max(count, 1)
}

// addLikelihoods scores the running peers by likelihoods plus offset. It leaves the others to addDowntime.
func (a *analysis) addLikelihoods(total scores, round uint64, likelihoods []float32, offset float32) {
	mean := a.computeMean(likelihoods, round) + offset
	for index := 0; likelihoods != nil && mean > 0 && index < len(a.suspects); index++ {
		if peer := a.suspects[index]; !a.isDown(peer, round) {
			total[peer] += float32(math.Log((1-outlierShare)*float64((likelihoods[peer]+offset)/mean) + outlierShare))
		}
	}
}

// addFailures favors the peers whose trees were likeliest to fail in rounds.
func (a *analysis) addFailures(total scores, rounds []uint64) {
	for _, round := range rounds {
		a.addLikelihoods(total, round, a.outcomesByRound[round].failures, a.otherFailureShare)
	}
}

// listLateAttempts returns the rounds in which sent must have failed if its channel is on a timer.
func (view *network) listLateAttempts(sent *broadcast) []uint64 {
	return view.listEarlierAttempts(sent.firstRound, view.countRetries(sent.firstRound, sent.tick.lateRoundCount))
}

// addUnseenRetries explains a gap between two attempts that colluders saw.
func (a *analysis) addUnseenRetries(total scores, sent *broadcast) {
	for index := 1; index < len(sent.rounds) && a.hasMerge(); index++ {
		round := sent.rounds[index]
		if gap, period := int(round-sent.rounds[index-1]), a.countRetryRounds(round); gap == 2*period {
			a.addFailures(total, a.listEarlierAttempts(round, 1))
		}
	}
}

// addAssumedRetry takes every broadcast to have failed once. That is wrong for most, but the promise holds for retried ones alone.
func (a *analysis) addAssumedRetry(total scores, sent *broadcast) {
	if a.hasMerge() && sent.firstRound != 0 && (len(sent.rounds) < 2 || sent.rounds[0] != sent.firstRound) {
		a.addFailures(total, a.listEarlierAttempts(sent.firstRound, 1))
	}
}

// addChainedFailures assumes that sent was submitted when its predecessor was accepted.
func (a *analysis) addChainedFailures(total scores, sent *broadcast) {
	if !a.hasMerge() || sent.firstRound == 0 || sent.predecessor == nil || sent.predecessor.announcedRound == 0 {
		return
	}
	earliest := sent.predecessor.announcedRound + uint64((a.TreeDuration()+observation.AcceptanceDelay)/a.RoundDuration())
	if sent.firstRound > earliest {
		a.addFailures(total, a.listEarlierAttempts(sent.firstRound, int(sent.firstRound-earliest)/a.countRetryRounds(sent.firstRound)))
	}
}
