package sender_test

import (
	"fmt"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/testutil/knownbug"
)

// Colluders can link the single tips of one queue by their times, and add up their evidence as that of a channel.
func TestQueueOfSingleTipsHasTheBudgetOfAChannel(t *testing.T) {
	const tipCount = 50
	f := newMergingFixture(t)
	f.runUntil(f.round + 10)
	queued := f.submitMany(outbox.Submission{Payload: make([]byte, 2400)}, tipCount)
	sentCount := 0
	for _, sent := range queued {
		if f.runUntil(f.round + 1); len(f.attemptRounds[sent.ID()]) > 0 {
			f.receive(sent)
			sentCount++
		}
	}
	var violation error
	if limit := int(f.Roster.GetChannelLimit()); sentCount > limit {
		violation = fmt.Errorf("%d tips of one queue have left without consent; expected at most the channel limit of %d", sentCount, limit)
	}
	knownbug.ExpectFailure(t, "single-tips-have-no-budget", violation)
}
