package experiment

import (
	"cmp"
	"slices"
	"strconv"

	"treecast/internal/lab/adversary/estimator"
	"treecast/internal/lab/checker"
)

// trial is one forced guess.
type trial struct {
	truth Truth
	// messageIndex and channelIndex refer to Log.Messages, or are -1 if no colluder saw
	// the message. The guess of an estimator that uses channels is the one after
	// channelIndex, and any other's is the one for messageIndex.
	messageIndex, channelIndex int
}

// score compares every estimator's guesses with the truth.
func (outcome *Outcome) score(results []estimator.Result) checker.NamedShares {
	indexes := map[string]int{}
	for index, seen := range outcome.Log.Messages {
		indexes[seen.ID] = index
	}
	// A broadcast within max_channel_length is exposed by all of its channel up to that
	// length. One beyond it is in an unlimited channel, for which nothing is promised.
	var promised, retried, interrupted []trial
	byLength, lastIndexes := map[int][]trial{}, map[string]int{}
	for _, truth := range slices.SortedStableFunc(slices.Values(outcome.Truths), func(a, b Truth) int { return cmp.Compare(a.Sequence, b.Sequence) }) {
		index, isSeen := indexes[truth.ID]
		if !isSeen {
			index = -1
		}
		prefix := trial{truth, index, index}
		byLength[int(truth.Sequence)] = append(byLength[int(truth.Sequence)], prefix)
		if truth.Sequence == 1 && (truth.BurstCount > 1 || truth.IsInterrupted) {
			retried = append(retried, prefix)
		}
		if truth.Sequence == 1 && truth.IsInterrupted {
			interrupted = append(interrupted, prefix)
		}
		if truth.Sequence <= outcome.Log.Roster.Parameters.MaxChannelLength {
			if promised = append(promised, prefix); isSeen || truth.Sequence == 1 {
				lastIndexes[truth.Tag] = index
			}
		}
	}
	for index := range promised {
		promised[index].channelIndex = lastIndexes[promised[index].truth.Tag]
	}

	shares := checker.NamedShares{
		All: scoreBest(results, promised, 1), Top10: scoreBest(results, promised, estimator.RankedCount),
		ByEstimator: map[string]checker.NamedShare{}, ByChannelLength: map[int]checker.NamedShare{},
		UntimedByChannelLength: map[int]checker.NamedShare{}, UnseenCount: outcome.unseenCount,
	}
	if len(retried) > 0 {
		shares.Retried = new(scoreBest(results, retried, 1))
	}
	if len(interrupted) > 0 {
		shares.Interrupted = new(scoreBest(results, interrupted, 1))
	}
	outcome.Counts = Counts{All: countEach(results, promised), Retried: countEach(results, retried), ByChannelLength: map[int]EstimatorCounts{}}
	for _, result := range results {
		shares.ByEstimator[result.Name] = scoreEstimator(result, promised, 1)
		if result.Name == shares.All.Estimator {
			shares.Confidence = scoreConfidence(result, promised)
		}
	}
	untimed := slices.DeleteFunc(slices.Clone(results), func(result estimator.Result) bool { return result.UsesTimer })
	for length, trials := range byLength {
		shares.UntimedByChannelLength[length] = scoreBest(untimed, trials, 1)
		counts := countEach(results, trials)
		if shares.ByChannelLength[length] = counts.FindBest(); length <= int(outcome.Log.Roster.Parameters.MaxChannelLength) {
			outcome.Counts.ByChannelLength[length] = counts
		}
	}
	return shares
}

// getGuess returns false if no colluder saw the message.
func (next trial) getGuess(result estimator.Result) (estimator.Guess, bool) {
	index := next.messageIndex
	if result.UsesChannel {
		index = next.channelIndex
	}
	if index < 0 {
		return estimator.Guess{}, false
	}
	return result.Guesses[index], true
}

// scoreConfidence omits a level that none of the estimator's guesses reaches.
func scoreConfidence(result estimator.Result, trials []trial) (levels []checker.Confidence) {
	for _, minProbability := range []float64{0.5, 0.9} {
		confident := slices.DeleteFunc(slices.Clone(trials), func(next trial) bool {
			guess, _ := next.getGuess(result)
			return float64(guess.Probability) < minProbability
		})
		if len(confident) > 0 {
			levels = append(levels, checker.Confidence{
				MinProbability: minProbability, ConfidentShare: float64(len(confident)) / float64(len(trials)),
				Correct: scoreEstimator(result, confident, 1),
			})
		}
	}
	return levels
}

func scoreBest(results []estimator.Result, trials []trial, suspectCount int) checker.NamedShare {
	best := scoreEstimator(results[0], trials, suspectCount)
	for _, result := range results[1:] {
		if share := scoreEstimator(result, trials, suspectCount); share.NamedCount > best.NamedCount {
			best = share
		}
	}
	return best
}

func scoreEstimator(result estimator.Result, trials []trial, suspectCount int) checker.NamedShare {
	return countNamed(result, trials, suspectCount).toShare()
}

func countEach(results []estimator.Result, trials []trial) (counts EstimatorCounts) {
	for _, result := range results {
		counts = append(counts, countNamed(result, trials, 1))
	}
	return counts
}

// countNamed counts the trials whose sender is among the first suspectCount suspects.
func countNamed(result estimator.Result, trials []trial, suspectCount int) guessCount {
	namedCount, countsByGroup := 0, map[string]int{}
	for _, next := range trials {
		if guess, isSeen := next.getGuess(result); isSeen && slices.Contains(guess.Suspects[:suspectCount], next.truth.Sender) {
			namedCount++
		}
		if result.UsesSeries {
			countsByGroup[strconv.Itoa(int(next.truth.Sender))]++
		} else {
			countsByGroup[next.truth.Tag]++
		}
	}
	squareSum := 0
	for _, count := range countsByGroup {
		squareSum += count * count
	}
	return guessCount{result.Name, namedCount, len(trials), squareSum}
}
