package sender_test

import (
	"errors"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/testutil/messagetest"
)

var inFeed = outbox.Submission{Payload: tip, Channel: "feed", IsPublic: true}

// fillQueue submits until the answer is busy, and returns the number of admitted submissions.
func (f *fixture) fillQueue(submission outbox.Submission) (count int) {
	f.t.Helper()
	for ; count < 10_000; count++ {
		if _, err := f.Submit(f.getTime().Network, submission); err != nil {
			if _, isBusy := errors.AsType[*outbox.BusyError](err); !isBusy {
				f.t.Fatal(err)
			}
			break
		}
	}
	return count
}

func TestFeedAndAnonymousBroadcastsShareNoTreeAndNoQueue(t *testing.T) {
	for _, anonymousCount := range []int{0, 64} {
		f := newFixture(t)
		for range anonymousCount {
			f.stage(outbox.Submission{Payload: tip})
		}
		if count := f.fillQueue(inFeed); count != 256 {
			t.Fatalf("the feed took %d submissions beside %d others; expected 256", count, anonymousCount)
		}
		if released := f.TakeReleases(f.getTime()); len(released) != 0 {
			t.Fatalf("%d messages were released before they were stored", len(released))
		}
		f.store()
		f.runUntil(1)
		if released := f.TakeReleases(f.getTime()); len(released) != 256 || len(f.attemptRounds) != min(anonymousCount, 1) {
			t.Errorf("%d messages were released, and %d took a tree", len(released), len(f.attemptRounds))
		}
	}
	f := newFixture(t)
	f.fillQueue(inFeed)
	sent := f.submit("")
	f.runUntil(burstSize)
	f.assertAttempts(sent, 1, 2)
}

func TestFeedIsReleasedAgainAfterARestartAndAccepted(t *testing.T) {
	f := newFixture(t)
	f.stage(inFeed)
	f.store()
	f.restart()
	f.catchUp()
	f.runUntil(f.round + treeRounds + retryRounds)
	released := f.TakeReleases(f.getTime())
	if len(released) != 1 || len(f.attemptRounds) != 0 {
		t.Fatalf("%d messages were released, and %d took a tree; expected 1 and 0", len(released), len(f.attemptRounds))
	}
	f.receive(released[0])
	f.confirmSpread()
	f.runUntil(f.round + acceptRound)
	f.assertState(released[0], outbox.StateAccepted)
}

func TestPublicFlagMustMatchTheChannel(t *testing.T) {
	f := newFixture(t)
	f.stage(inFeed)
	f.stage(outbox.Submission{Payload: tip, Channel: "long", IsUnlimited: true})
	f.store()
	f.assertRefused(outbox.Submission{Payload: tip, Channel: inFeed.Channel}, outbox.ErrInvalidSubmission)
	f.assertRefused(outbox.Submission{Payload: tip, Channel: "long", IsPublic: true}, outbox.ErrInvalidSubmission)
	f.assertRefused(outbox.Submission{Payload: tip, IsPublic: true}, outbox.ErrInvalidSubmission)
}

// runFeedRounds runs roundCount rounds with these conditions, and returns how many messages the last one releases from a full queue.
func (f *fixture) runFeedRounds(roundCount int, areTokensRequired bool, thresholdLoad float64) int {
	conditions := ready
	if conditions.ThresholdLoad = thresholdLoad; areTokensRequired {
		conditions.TokenMode = chain.TokensEnforced
	}
	f.SetConditions(conditions)
	for range roundCount - 1 {
		f.round++
		f.TakeReleases(f.getTime())
	}
	f.fillQueue(inFeed)
	f.store()
	f.round++
	return len(f.TakeReleases(f.getTime()))
}

func TestFeedResumesBelowTheThresholdAfterTokensWereRequired(t *testing.T) {
	f := newFixture(t)
	for index, step := range []struct {
		areTokensRequired bool
		thresholdLoad     float64
		expectedCount     int
	}{{true, 0, 0}, {false, 0.92, 40}, {false, 0.92, 20}, {true, 0, 0}, {true, 0, 0}, {false, 0.92, 20}, {false, 3, 10}, {false, 0.92, 8}} {
		if count := f.runFeedRounds(1, step.areTokensRequired, step.thresholdLoad); count != step.expectedCount {
			t.Fatalf("the feed released %d messages in round %d; expected %d", count, index+1, step.expectedCount)
		}
	}
}

func TestLimitedFeedRefusesBeyondAQueueOf10Seconds(t *testing.T) {
	f := newFixture(t)
	f.runFeedRounds(1, true, 0)
	f.SetConditions(ready)
	if count := f.fillQueue(inFeed); count != 200 {
		t.Errorf("the feed took %d submissions; expected 200", count)
	}
}

func TestFeedRegainsItsLimitAtAnyLoadBelowTheThreshold(t *testing.T) {
	for thresholdLoad, roundCount := range map[float64]int{0: 16 * 60, 0.99: 20 * 60} {
		f := newFixture(t)
		f.runFeedRounds(1, true, thresholdLoad)
		if count := f.runFeedRounds(roundCount, false, thresholdLoad); count != 256 {
			t.Errorf("the feed releases %d messages at a load of %v; expected 256", count, thresholdLoad)
		}
	}
}

func TestFeedRateGrowsOnlyWhileItIsUsed(t *testing.T) {
	f := newFixture(t)
	f.runFeedRounds(1, true, 0)
	if idleCount, laterCount := f.runFeedRounds(30, false, 0), f.runFeedRounds(4, false, 0); idleCount != 60 || laterCount <= 21 {
		t.Errorf("the feed released %d and then %d messages; expected 60, which is 3 s of 20, and over 21", idleCount, laterCount)
	}
}

// submitAfterAccepted returns the pending second broadcast of a feed.
func (f *fixture) submitAfterAccepted() *message.Message {
	sent := f.submitMany(inFeed, 2)
	f.TakeReleases(f.getTime())
	f.assertAcceptedOnReturn(sent[0])
	return sent[1]
}

func TestFeedEndsIfEachRepeatIsAnOrphan(t *testing.T) {
	f := newFixture(t)
	orphan := f.submitAfterAccepted()
	for range chain.OrphanLifetime {
		f.rejectMessage(orphan, chain.ReasonOrphan)
		f.runUntil(f.round + 4)
		f.TakeReleases(f.getTime())
	}
	f.assertState(orphan, outbox.StatePending)
	for range 2 * chain.OrphanLifetime {
		if f.runUntil(f.round + 4); len(f.TakeReleases(f.getTime())) > 0 {
			f.rejectMessage(orphan, chain.ReasonOrphan)
		}
		f.publishCheckpoint()
	}
	f.assertState(orphan, outbox.StateFailed)
	f.assertEnded("feed", "has failed")
}

func TestFeedEndsAtOnceIfARebuiltIndexLacksItsPredecessor(t *testing.T) {
	for indexStart, expected := range []outbox.State{outbox.StatePending, outbox.StateFailed} {
		f := newFixture(t)
		orphan := f.submitAfterAccepted()
		f.directory.header.IndexStart = chain.Position(indexStart)
		f.rejectMessage(orphan, chain.ReasonOrphan)
		f.runUntil(f.round + 2*retryRounds)
		if f.assertState(orphan, expected); expected == outbox.StateFailed {
			f.assertEnded("feed", "no record")
		}
	}
}

// The first broadcast has position 0 on an abandoned branch. On the head's branch, that position has a successor.
func TestUnverifiedPositionsFailNoBroadcast(t *testing.T) {
	for _, isVoid := range []bool{false, true} {
		f := newFixture(t)
		sent, forkHeader := f.submitMany(inFeed, 2), f.directory.header
		f.TakeReleases(f.getTime())
		f.publishCheckpoint(sent[0])
		f.directory.header, f.directory.checkpoints = forkHeader, nil
		if clear(f.directory.positions); isVoid {
			// Two epochs share the number 2, and only the other one voids position 0.
			firstEpoch := f.directory.epoch
			f.signEpoch(*f.Inbox.Chain.Head())
			f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
			f.directory.epoch = firstEpoch
			f.signEpoch(forkHeader)
		} else {
			f.runUntil(f.round + 1)
		}
		foreign := messagetest.NewChannel(f.Roster.NetworkID(), "foreign").SignMany(sent[0].Hour(), 2)
		first, second := f.signCheckpoint(foreign[0]), f.signCheckpoint(foreign[1])
		f.signEpoch(f.directory.header)
		f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
		for _, fetched := range []*chain.Checkpoint{second, first} {
			f.Tick(f.getTime())
			f.fetchCheckpoints(fetched)
			f.Tick(f.getTime())
			f.Inbox.Tick(f.getTime(), true)
		}
		f.runUntil(f.round + 2*retryRounds)
		f.assertState(sent[0], outbox.StatePending)
		f.assertState(sent[1], outbox.StatePending)
	}
}

func TestFeedHasSpreadOnlyOnceANeighborHasIt(t *testing.T) {
	f := newFixture(t)
	sent := f.submitMany(inFeed, 1)[0]
	f.receive(f.TakeReleases(f.getTime())[0])
	f.runUntil(decisionRound)
	for holderBits := range uint64(2) {
		f.Inbox.ListEntries(0)[0].HolderBits = holderBits
		if receipt, _ := f.GetReceipt(sent.ID()); receipt.HasSpread != (holderBits != 0) {
			t.Errorf("with HolderBits %d, HasSpread is %t", holderBits, receipt.HasSpread)
		}
	}
}
