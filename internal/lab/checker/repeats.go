package checker

import (
	"time"

	"treecast/internal/format/message"
)

// maxRepeatCount repeats the protocol's bound on what one process sends of a broadcast after its return.
const maxRepeatCount = 2

// repeats follows a broadcast within one process of its sender.
type repeats struct {
	// hasSpread is that of the latest receipt. awaitsRepeat: no attempt has followed the latest return.
	hasSpread, awaitsRepeat bool
	// round is that of the latest return or counted attempt.
	round uint64
	count int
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
// until the next return, but each attempt counts by itself while its sender reports that the message has spread.
func (checker *Checker) RecordAttempt(id message.ID, round uint64) {
	number, isHonest := checker.numbers[id]
	if !isHonest {
		return
	}
	state := &checker.broadcasts[number].repeats
	if round <= state.round || !state.hasSpread && !state.awaitsRepeat {
		return
	}
	if state.round, state.awaitsRepeat, state.count = round, false, state.count+1; state.count == maxRepeatCount+1 {
		checker.chain.repeated.add(1, "broadcast %d", number)
	}
}
