package estimator

import (
	"math"
	"slices"
	"sort"
	"time"

	"treecast/internal/format/roster"
)

// If the colluders know when a broadcast was submitted, as in a channel that sends on a
// timer, a late message shows that an attempt has failed. While nearly every hop succeeds,
// the likely cause is that colluding first hops dropped all its copies, and they know
// whose those were. The depth of the tree does not matter.
const (
	// copyLoss is about the probability that a copy dies after an honest first hop.
	copyLoss = 0.1
	// unseenProbability is about the probability that no leaf of an attempt colludes.
	unseenProbability = 0.5
	// overrunProbability is about the probability of a sighting after the usual end of a burst.
	overrunProbability = 0.05
	// spacingResolution divides the period of a timer.
	spacingResolution = 500 * time.Millisecond
	// phaseWindow is the broadcasts on either side from which the timer's phase is taken.
	phaseWindow = 6
	// maxDelayRounds bounds the delays that are explained.
	maxDelayRounds = 32
)

// dropCounts holds, by sender, the copies of one round that colluding first hops dropped.
type dropCounts []uint8

// timer is what addMissedAttempts needs of the whole log.
type timer struct {
	dropsByRound map[uint64]dropCounts
	// delayShares is the distribution of broadcast.delay, which stands for that of the
	// time from a submission to the start of its burst.
	delayShares [maxDelayRounds]float64
}

func (g *graph) countDrops() dropCounts {
	counts := make(dropCounts, g.peerCount)
	for _, root := range g.roots {
		if root.isDropped {
			counts[root.receptions[0].Parent]++
		}
	}
	return counts
}

// findFirstRound takes the earlier of the first announcement and the first colluding leaf.
func (view *network) findFirstRound(sent *broadcast) uint64 {
	if len(sent.rounds) > 0 && (sent.announcedRound == 0 || sent.rounds[0] < sent.announcedRound) {
		return sent.rounds[0]
	}
	return sent.announcedRound
}

// findAnnouncedRound returns the round whose release precedes the first announcement, or 0 without one.
func (view *network) findAnnouncedRound(sent *broadcast, announced spread) uint64 {
	if announced.firstMs == math.MaxUint32 || len(view.Rounds) == 0 {
		return 0
	}
	index := sort.Search(len(view.Rounds), func(index int) bool {
		return view.getReleaseMs(sent.Message, view.Rounds[index].Number) > announced.firstMs+announceDelayMs
	})
	return view.Rounds[max(index-1, 0)].Number
}

// measureSpacing returns the rounds between the broadcasts of a channel: the median of
// the channels' means, as a multiple of spacingResolution.
func (view *network) measureSpacing(broadcasts []broadcast) float64 {
	var first *broadcast
	intervals := []time.Duration{0}
	for index := range broadcasts {
		last := &broadcasts[index]
		if last.predecessor == nil {
			first = last
		} else if isEnd := index+1 == len(broadcasts) || broadcasts[index+1].predecessor == nil; isEnd && first.firstRound != 0 && last.Sequence > first.Sequence {
			intervals = append(intervals, time.Duration(last.firstRound-first.firstRound)*view.RoundDuration()/time.Duration(last.Sequence-first.Sequence))
		}
	}
	slices.Sort(intervals)
	return float64(intervals[len(intervals)/2].Round(spacingResolution)) / float64(view.RoundDuration())
}

// measureTimer sets each broadcast's delay. The phase also rests on later broadcasts,
// which stands for an adversary that knows the times of submission.
func (view *network) measureTimer(broadcasts []broadcast, dropsByRound map[uint64]dropCounts) timer {
	measured, spacing := timer{dropsByRound: dropsByRound}, view.measureSpacing(broadcasts)
	for index := range broadcasts {
		sent := &broadcasts[index]
		for _, other := range broadcasts[max(index-phaseWindow, 0):min(index+phaseWindow+1, len(broadcasts))] {
			if other.Tag == sent.Tag && other.firstRound != 0 && sent.firstRound != 0 {
				lag := float64(int64(sent.firstRound-other.firstRound)) - spacing*(float64(sent.Sequence)-float64(other.Sequence))
				sent.delay = max(sent.delay, int(lag+1e-6)) // a lag under one round comes from the wait for the next round
			}
		}
		if sent.delay < maxDelayRounds {
			measured.delayShares[sent.delay] += 1 / float64(len(broadcasts))
		}
	}
	return measured
}

// explanation is one way in which a broadcast can have come by its delay.
type explanation struct {
	weight float64
	// failures has the round of each attempt that must have failed.
	failures []dropCounts
}

// listExplanations covers failures at the start of the burst that came through, and one
// failed burst before it.
func (a *analysis) listExplanations(sent *broadcast) (explanations []explanation) {
	listFailures := func(end uint64, count int) (failures []dropCounts) {
		for round := end - uint64(count); round < end; round++ {
			if drops := a.dropsByRound[round]; drops != nil {
				failures = append(failures, drops)
			}
		}
		return failures
	}
	burstSize := int(a.burstSpan) + 1
	retryRoundCount := int((a.TreeDuration() + roster.ToDuration(a.Roster.Parameters.RetryDelayMs) - 1) / a.RoundDuration())
	for failedCount := range min(burstSize, sent.delay+1) {
		likelihood := 1.0 // of the sightings after the first
		for offset := 1; offset < burstSize; offset++ {
			if isSeen := slices.Contains(sent.rounds, sent.firstRound+uint64(offset)); failedCount+offset < burstSize {
				likelihood *= unseenProbability // the two outcomes are equally likely
			} else if isSeen {
				likelihood *= overrunProbability
			}
		}
		start, startDelay := sent.firstRound-uint64(failedCount), sent.delay-failedCount
		failures := listFailures(sent.firstRound, failedCount)
		explanations = append(explanations, explanation{likelihood * a.delayShares[startDelay], failures})
		for slack, firstDelay := startDelay-retryRoundCount-burstSize, 0; firstDelay <= slack; firstDelay++ {
			explanations = append(explanations, explanation{
				likelihood * a.delayShares[firstDelay] * a.delayShares[slack-firstDelay],
				slices.Concat(failures, listFailures(start-uint64(retryRoundCount+slack-firstDelay), burstSize)),
			})
		}
	}
	return explanations
}

// addMissedAttempts favors the peers whose copies were dropped while the message was overdue.
func (a *analysis) addMissedAttempts(total scores, sent *broadcast) {
	if a.hasMerge() {
		a.addFailures(total, a.listLateAttempts(sent))
		return
	}
	if sent.delay == 0 || sent.delay >= maxDelayRounds {
		return
	}
	failureByDropCount := make([]float64, a.fanout[0]+1)
	for dropCount := range failureByDropCount {
		failureByDropCount[dropCount] = math.Pow(copyLoss, float64(a.fanout[0]-dropCount))
	}
	explanations := a.listExplanations(sent)
	for _, peer := range a.suspects {
		likelihood := 0.0
		for _, candidate := range explanations {
			for _, drops := range candidate.failures {
				candidate.weight *= failureByDropCount[min(int(drops[peer]), a.fanout[0])]
			}
			likelihood += candidate.weight
		}
		total[peer] += float32(math.Log(likelihood))
	}
}
