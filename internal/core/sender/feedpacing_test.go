package sender_test

import "testing"

// A backlog that left at once would cause the next pause.
func TestStoredFeedTipsLeaveAtTheLimitedRate(t *testing.T) {
	f := newFixture(t)
	storedCount := f.fillQueue(inFeed)
	f.store()
	f.runFeedRounds(1, true, 0)
	conditions := ready
	conditions.ThresholdLoad = 0.92
	f.SetConditions(conditions)
	for releasedCount := 0; releasedCount < storedCount; {
		f.round++
		count := len(f.TakeReleases(f.getTime()))
		if count == 0 || count > 40 {
			t.Fatalf("round %d has released %d of %d stored tips; expected 1 to 40", f.round, count, storedCount)
		}
		releasedCount += count
	}
}
