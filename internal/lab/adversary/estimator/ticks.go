package estimator

import (
	"math"
	"slices"
	"time"
)

// A channel on a timer shows what did not arrive. A broadcast that is late by whole retry periods
// had failed attempts. A tick without a broadcast shows that its sender was down, which few peers are.
const (
	// maxWaitRoundCount is how long a broadcast may wait for its round and for the sender's other trees.
	maxWaitRoundCount = 2
	// minConfirmationCount broadcasts that are all equally late show a missed tick rather than retries.
	minConfirmationCount = 5
	// runningScore is the score, for each missed tick, of a peer that ran then. minGapScore bounds their sum.
	runningScore = -4
	minGapScore  = -6
)

// tick is a broadcast's position on its channel's timer.
type tick struct {
	// missedRounds are the ticks without a broadcast since the predecessor's.
	missedRounds []uint64
	// lateRoundCount is the rounds from the broadcast's own tick to its first release.
	lateRoundCount int
}

// measureTickSpacing returns the usual rounds between a channel's broadcasts, or 0.
func (view *network) measureTickSpacing(channels [][]broadcast) float64 {
	var intervals []float64
	for _, channel := range channels {
		for _, sent := range channel[1:] {
			if view.hasMerge() && sent.firstRound != 0 && sent.predecessor.firstRound != 0 {
				intervals = append(intervals, float64(sent.firstRound)-float64(sent.predecessor.firstRound))
			}
		}
	}
	if len(intervals) == 0 {
		return 0
	}
	slices.Sort(intervals)
	median := intervals[len(intervals)/2]
	intervals = slices.DeleteFunc(intervals, func(interval float64) bool {
		return math.Abs(interval-median) > maxWaitRoundCount
	})
	mean := computeWeightedMean(intervals, make([]float64, len(intervals)))
	spacing := time.Duration(mean * float64(view.RoundDuration())).Round(spacingResolution)
	return float64(spacing) / float64(view.RoundDuration())
}

// countRetries returns the failed attempts that explain a delay, or 0 if none do.
func (view *network) countRetries(release uint64, lateRoundCount int) int {
	period := view.countRetryRounds(release)
	count := (lateRoundCount + 1) / period
	if count <= maxRetryCount && lateRoundCount-count*period < maxWaitRoundCount+count {
		return count
	}
	return 0
}

// assignTicks sets the tick of each broadcast with a merge. Delays only make a broadcast later, so the
// earliest of the remaining broadcasts gives the phase. It stands for colluders that know the timer.
func (view *network) assignTicks(channels [][]broadcast) {
	spacing := view.measureTickSpacing(channels)
	for _, channel := range channels {
		var timed []*broadcast
		var phases []float64
		for index, sent := range channel {
			if spacing > 0 && sent.firstRound != 0 {
				timed = append(timed, &channel[index])
				phases = append(phases, float64(sent.firstRound)-spacing*float64(sent.Sequence))
			}
		}
		var phase float64
		for index, sent := range timed {
			earliest := slices.Min(phases[index:])
			if index == 0 {
				phase = earliest
			}
			mayBeRetried := len(timed)-index < minConfirmationCount &&
				view.countRetries(sent.firstRound, int(earliest-phase)) > 0
			minGap := max(spacing-maxWaitRoundCount/2, maxWaitRoundCount)
			for ; !mayBeRetried && earliest-phase > minGap; phase += spacing {
				sent.tick.missedRounds = append(sent.tick.missedRounds, uint64(phase+spacing*float64(sent.Sequence)))
			}
			sent.tick.lateRoundCount = int(phases[index] - phase)
		}
	}
}

// addMissedTicks favors the peers that were down at the ticks without a broadcast, or had just started.
func (a *analysis) addMissedTicks(total scores, sent *broadcast) {
	if len(sent.tick.missedRounds) == 0 {
		return
	}
	gap, readyRoundCount := make(scores, a.peerCount), uint64(readyDelayMs/a.RoundDuration().Milliseconds())
	for _, start := range sent.tick.missedRounds {
		for _, peer := range a.suspects {
			if !a.isDown(peer, start+2) && !a.isDown(peer, start-2) && !a.isDown(peer, start-readyRoundCount) {
				gap[peer] = max(gap[peer]+runningScore, minGapScore)
			}
		}
	}
	total.addAll(gap)
}
