package leak

import (
	"cmp"
	"slices"
)

// tally sums the values of one kind and peer in one round.
type tally struct {
	round      int64
	count, sum float64
}

// series holds tallies in ascending order of their rounds.
type series []tally

func (tallies series) find(round int64) (index int, exists bool) {
	if last := len(tallies) - 1; last >= 0 && tallies[last].round == round {
		return last, true
	}
	return slices.BinarySearchFunc(tallies, round, func(next tally, round int64) int {
		return cmp.Compare(next.round, round)
	})
}

func (tallies *series) add(round int64, value float64) {
	index, exists := tallies.find(round)
	if !exists {
		*tallies = slices.Insert(*tallies, index, tally{round: round})
	}
	(*tallies)[index].count++
	(*tallies)[index].sum += value
}

// sumRounds returns the total from firstRound to lastRound.
func (tallies series) sumRounds(firstRound, lastRound int64) (total tally) {
	for index, _ := tallies.find(firstRound); index < len(tallies) && tallies[index].round <= lastRound; index++ {
		total.count += tallies[index].count
		total.sum += tallies[index].sum
	}
	return total
}
