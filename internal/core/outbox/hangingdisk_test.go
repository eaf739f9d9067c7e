package outbox_test

import (
	"fmt"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
)

func TestWaitForHangingDisksDoesNotShowTheTimeOfReturn(t *testing.T) {
	const retryRound = burstSize + treeRounds + retryRounds
	const expectedRound = retryRound + 11 // the first check that is 10 s later
	for returnRound := 1; returnRound < retryRound; returnRound++ {
		f := newFixture(t)
		sent := f.submit("")
		f.runUntil(returnRound)
		f.receive(sent)
		f.confirmSpread()
		conditions := ready
		conditions.UnacknowledgedCount = 1
		f.SetConditions(conditions)
		f.runUntil(40)
		if f.assertState(sent, outbox.StateAccepted); f.finalRounds[sent.ID()] != expectedRound {
			t.Errorf("returned in round %d and accepted in round %d; expected %d", returnRound, f.finalRounds[sent.ID()], expectedRound)
		}
	}
}

func TestSecondCheckAwaitsHangingDisksAfterALateReturn(t *testing.T) {
	const returnRound = burstSize + treeRounds + 2
	f, defaults := newAnonymousFixture(t), roster.NewDefaultParameters(roster.MinAnonymousMemberCount)
	f.Roster.Parameters.RetryDelayMs, f.Roster.Parameters.AcceptDelayMs = defaults.RetryDelayMs, defaults.AcceptDelayMs
	sent := f.submit("")
	f.runUntil(returnRound)
	f.receive(sent)
	f.confirmSpread()
	conditions := ready
	conditions.UnacknowledgedCount = 1
	f.SetConditions(conditions)
	f.runUntil(40)
	f.assertState(sent, outbox.StateAccepted)
	var violation error
	if delay := f.finalRounds[sent.ID()] - returnRound; delay < 10 {
		violation = fmt.Errorf("the broadcast was accepted %d s after its return; expected at least 10 s", delay)
	}
	knownbug.ExpectFailure(t, "hanging-syncs-lose-accepted-tip", violation)
}

func TestWaitForHangingDisksDoesNotFillTheQueueOfFeeds(t *testing.T) {
	f := newFixture(t)
	conditions := ready
	conditions.UnacknowledgedCount = 256
	f.SetConditions(conditions)
	f.fillQueue(inFeed)
	f.store()
	for _, released := range f.TakeReleases(f.getTime()) {
		f.receive(released)
	}
	f.runUntil(1)
	f.assertBusy(inFeed)
	f.confirmSpread()
	f.runUntil(acceptRounds + 1)
	if pendingCount, count := f.CountPending(), f.fillQueue(inFeed); pendingCount != 256 || count != 256 {
		t.Errorf("the feed took %d submissions beside %d pending ones; expected 256 and 256", count, pendingCount)
	}
}
