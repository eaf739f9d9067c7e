package outbox_test

import (
	"errors"
	"testing"

	"treecast/internal/core/outbox"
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
	f.runUntil(f.round + acceptRounds)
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

func TestFeedResumesBelowTheThresholdAfterTokensWereRequired(t *testing.T) {
	f, pendingCount := newFixture(t), 0
	for _, step := range []struct {
		areTokensRequired         bool
		thresholdLoad             float64
		roundCount, expectedCount int
	}{{true, 0, 1, 0}, {false, 0, 1, 1}, {false, 0, 19, 20}, {false, 0.75, 10, 20}, {false, 0, 20, 256}} {
		conditions := ready
		conditions.AreTokensRequired, conditions.ThresholdLoad = step.areTokensRequired, step.thresholdLoad
		f.SetConditions(conditions)
		for range step.roundCount {
			f.round++
			f.TakeReleases(f.getTime())
		}
		if pendingCount += f.fillQueue(inFeed); pendingCount != step.expectedCount {
			t.Fatalf("%d broadcasts are pending after step %+v", pendingCount, step)
		}
	}
}

func TestFeedRegainsItsLimitAtAnyLoadBelowTheThreshold(t *testing.T) {
	f, conditions := newFixture(t), ready
	conditions.ThresholdLoad = 0.99
	for f.round = 1; f.round < 20*60; f.round++ {
		conditions.AreTokensRequired = f.round == 1
		f.SetConditions(conditions)
		f.TakeReleases(f.getTime())
	}
	if count := f.fillQueue(inFeed); count != 256 {
		t.Errorf("the feed takes %d broadcasts; expected 256", count)
	}
}
