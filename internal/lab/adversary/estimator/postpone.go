package estimator

import (
	"math"
	"slices"

	"treecast/internal/core/follower"
)

// If a channel continues on acceptance, the interval between two of its broadcasts shows
// whether the sender's acceptance checks failed, and colluders know whose they marked. The
// effect of each kind of mark depends on the nodes' rules, so it is learned from the log by
// expectation maximization, with the sender of each channel as the hidden variable.
const (
	maxIntervalRounds = 64
	maxCheckCount     = 4
	iterationCount    = 12
	// priorSampleCount is the weight of the initial distribution of each pattern.
	priorSampleCount = 30
	// promptSequence is the last broadcast of a channel that no sender holds.
	promptSequence = 4
)

// markLevel is how strongly one check of one peer was marked.
type markLevel uint8

const (
	levelNone markLevel = iota
	levelProbes
	levelFewNeighbors
	levelThreeNeighbors
	// levelNoQuorum: at least 4 of the 8 outbound neighbors took part.
	levelNoQuorum
	levelCount
)

// priorFailures holds, by level, the initial probability that a check fails.
var priorFailures = [levelCount]float64{0, 0.1, 0.1, 0.2, 0.9}

// markPattern is maxCheckCount times the level of a broadcast's first check, plus the
// number of directly following checks with at least that level.
type markPattern uint8

const patternCount = int(levelCount) * maxCheckCount

// intervalTable has a value for each interval, in rounds, and pattern.
type intervalTable [maxIntervalRounds][patternCount]float64

// postponement is what addPostponements needs of the whole log.
type postponement struct {
	// patterns holds each peer's pattern by the round of a broadcast's last attempt.
	patterns map[uint64][]markPattern
	// logLikelihoods is indexed by interval.class.
	logLikelihoods [2]intervalTable
}

// interval is the time from a broadcast's last attempt to its successor's first.
type interval struct {
	// class is 1 if the successor may have been held, and otherwise 0.
	class, roundCount int
	patterns          []markPattern
}

func (view *network) countCheckRounds() int {
	return int(follower.EffectDelay.Round(view.RoundDuration()) / view.RoundDuration())
}

func (view *network) listMarkLevels() map[uint64][]markLevel {
	levelsByRound := map[uint64][]markLevel{}
	levelByNeighborCount := [...]markLevel{levelProbes, levelFewNeighbors, levelFewNeighbors, levelThreeNeighbors, levelNoQuorum}
	for _, round := range view.Rounds {
		if len(round.Marks) == 0 {
			continue
		}
		levels, neighborCounts := make([]markLevel, view.peerCount), make([]int, view.peerCount)
		for _, mark := range round.Marks {
			if mark.IsNeighbor {
				neighborCounts[mark.Peer]++
			}
			levels[mark.Peer] = levelByNeighborCount[min(neighborCounts[mark.Peer], len(levelByNeighborCount)-1)]
		}
		levelsByRound[round.Number] = levels
	}
	return levelsByRound
}

func (view *network) listMarkPatterns() map[uint64][]markPattern {
	levelsByRound, patternsByRound := view.listMarkLevels(), map[uint64][]markPattern{}
	for round, levels := range levelsByRound {
		patterns := make([]markPattern, view.peerCount)
		for peer, level := range levels {
			patterns[peer] = markPattern(level * maxCheckCount)
		}
		for check := 1; check < maxCheckCount; check++ {
			for peer, later := range levelsByRound[round+uint64(check*view.countCheckRounds())] {
				if levels[peer] != levelNone && later >= levels[peer] && int(patterns[peer]%maxCheckCount) == check-1 {
					patterns[peer]++
				}
			}
		}
		patternsByRound[round] = patterns
	}
	return patternsByRound
}

// findInterval returns false if sent has no predecessor, or no check of that was marked.
func (a *analysis) findInterval(sent *broadcast) (interval, bool) {
	previous := sent.predecessor
	if previous == nil || previous.firstRound == 0 {
		return interval{}, false
	}
	lastRound := previous.firstRound
	if previous.Sequence <= promptSequence {
		lastRound += a.burstSpan
	}
	if len(previous.rounds) > 0 {
		lastRound = max(lastRound, previous.rounds[len(previous.rounds)-1])
	}
	found := interval{roundCount: int(min(sent.firstRound-lastRound, maxIntervalRounds-1)), patterns: a.patterns[lastRound]}
	if sent.Sequence > promptSequence {
		found.class = 1
	}
	return found, sent.firstRound > lastRound && found.patterns != nil
}

// learnPostponements sets a.postponement. Colluders that mark assume that channels continue on acceptance.
func (a *analysis) learnPostponements(broadcasts []broadcast) {
	a.patterns = a.listMarkPatterns()
	var channels [][]interval
	var counts [2]intervalTable
	lastTag := ""
	for index := range broadcasts {
		if found, exists := a.findInterval(&broadcasts[index]); exists {
			if tag := broadcasts[index].Tag; tag != lastTag {
				channels, lastTag = append(channels, nil), tag
			}
			channels[len(channels)-1] = append(channels[len(channels)-1], found)
			counts[found.class][found.roundCount][0]++
		}
	}
	if len(channels) == 0 {
		return
	}
	a.measureChainedDelays(broadcasts, &counts[0])
	weights := make([][][patternCount]float64, len(channels))
	for range iterationCount {
		for class := range counts {
			a.logLikelihoods[class] = counts[class].computeLogLikelihoods(a.countCheckRounds())
		}
		runParallel(len(channels), func(index int) { weights[index] = a.weighPatterns(channels[index]) })
		counts = [2]intervalTable{}
		for index, channel := range channels {
			for offset, found := range channel {
				for pattern, weight := range weights[index][offset] {
					counts[found.class][found.roundCount][pattern] += weight
				}
			}
		}
	}
}

// measureChainedDelays replaces the delays behind a timer by those behind the commonest
// interval of promptCounts, which is that of a broadcast without a hold or a failure.
func (a *analysis) measureChainedDelays(broadcasts []broadcast, promptCounts *intervalTable) {
	promptRoundCount := 0
	for roundCount, row := range promptCounts {
		if row[0] > promptCounts[promptRoundCount][0] {
			promptRoundCount = roundCount
		}
	}
	clear(a.delayShares[:])
	for index := range broadcasts {
		sent := &broadcasts[index]
		found, _ := a.findInterval(sent)
		if sent.delay = max(found.roundCount-promptRoundCount, 0); sent.delay < maxDelayRounds {
			a.delayShares[sent.delay] += 1 / float64(len(broadcasts))
		}
	}
}

// weighPatterns returns, for each interval of channel, the posterior of its sender's pattern.
func (a *analysis) weighPatterns(channel []interval) [][patternCount]float64 {
	total := make(scores, a.peerCount)
	for _, found := range channel {
		a.addInterval(total, found)
	}
	likelihoods, topScore, sum := make([]float64, a.peerCount), slices.Max(total), math.SmallestNonzeroFloat64
	for _, peer := range a.suspects {
		likelihoods[peer] = math.Exp(float64(total[peer] - topScore))
		sum += likelihoods[peer]
	}
	weights := make([][patternCount]float64, len(channel))
	for offset, found := range channel {
		for peer, pattern := range found.patterns {
			weights[offset][pattern] += likelihoods[peer] / sum
		}
	}
	return weights
}

// computeLogLikelihoods normalizes each pattern's counts. Its prior is the distribution
// of unmarked intervals, shifted by checkRoundCount for each check that may have failed.
func (counts *intervalTable) computeLogLikelihoods(checkRoundCount int) (logLikelihoods intervalTable) {
	var sums [patternCount]float64
	for _, row := range counts {
		for pattern, count := range row {
			sums[pattern] += count
		}
	}
	getUnmarkedShare := func(roundCount int) float64 {
		return (counts[max(roundCount, 0)][0] + 0.5) / (sums[0] + 0.5*maxIntervalRounds)
	}
	for roundCount, row := range counts {
		for pattern, count := range row {
			failure, checkCount := priorFailures[pattern/maxCheckCount], pattern%maxCheckCount+1
			// A sender may hide one failed check.
			prior := (1-failure)*getUnmarkedShare(roundCount) +
				failure/2*(getUnmarkedShare(roundCount-checkCount*checkRoundCount)+getUnmarkedShare(roundCount-(checkCount-1)*checkRoundCount))
			logLikelihoods[roundCount][pattern] = math.Log((count + priorSampleCount*prior) / (sums[pattern] + priorSampleCount))
		}
	}
	return logLikelihoods
}

func (a *analysis) addInterval(total scores, found interval) {
	row := &a.logLikelihoods[found.class][found.roundCount]
	for peer, pattern := range found.patterns {
		total[peer] += float32(row[pattern])
	}
}

// addPostponements favors the peers whose marks explain the time since sent's predecessor.
func (a *analysis) addPostponements(total scores, sent *broadcast) {
	if found, exists := a.findInterval(sent); exists {
		a.addInterval(total, found)
	}
}
