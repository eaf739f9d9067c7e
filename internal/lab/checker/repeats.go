package checker

import (
	"time"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// These repeat the protocol's bounds on what one process sends of a broadcast after its return.
const (
	promptRepeatCount = 2
	maxRetryDelay     = 5 * time.Minute
)

// repeats follows a broadcast within one process of its sender.
type repeats struct {
	// hasSpread is that of the latest receipt. awaitsRepeat: no attempt has followed the latest return.
	hasSpread, awaitsRepeat bool
	// round is that of the latest return or counted attempt.
	round uint64
	count int
	// repeatRound is that of the latest counted attempt, and spreadCount those that hasSpread should have prevented.
	repeatRound uint64
	spreadCount int
	isViolated  bool
}

// RecordSpread records what the receipt of a pending broadcast says as its sender emits the trees of round.
func (checker *Checker) RecordSpread(number int, at time.Duration, round uint64, hasSpread bool) {
	record := &checker.broadcasts[number]
	state := &record.repeats
	if !hasSpread {
		record.spreadAt = 0
	} else if !state.hasSpread {
		state.round, state.awaitsRepeat, record.spreadAt = round, true, at
	}
	state.hasSpread = hasSpread
}

// ResetRepeats follows the sender's restart, and an outcome, which a rollback can undo.
func (checker *Checker) ResetRepeats(number int) {
	checker.broadcasts[number].repeats = repeats{}
}

// RecordAttempt checks invariant 9 for a cell of round that has carried the message with id to a leaf. A repeat lasts
// until the next return, but each attempt counts by itself while its sender reports that the message has spread. After
// promptRepeatCount repeats, each further one doubles the least time until the next.
func (checker *Checker) RecordAttempt(id message.ID, round uint64) {
	number, isHonest := checker.numbers[id]
	if !isHonest {
		return
	}
	state := &checker.broadcasts[number].repeats
	if round <= state.round || !state.hasSpread && !state.awaitsRepeat {
		return
	}
	if state.hasSpread {
		state.spreadCount++
	}
	parameters, doublingCount := &checker.plan.Parameters, state.count-promptRepeatCount-1
	isEarly := doublingCount >= 0 &&
		time.Duration(round-state.repeatRound)*roster.ToDuration(parameters.RoundMs) < min(roster.ToDuration(parameters.RetryDelayMs)<<min(doublingCount, 16), maxRetryDelay)
	state.round, state.repeatRound, state.awaitsRepeat, state.count = round, round, false, state.count+1
	if (isEarly || state.spreadCount > promptRepeatCount) && !state.isViolated {
		state.isViolated = true
		checker.chain.repeated.add(1, "broadcast %d", number)
	}
}
