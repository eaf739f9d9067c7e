package outbox_test

import (
	"slices"
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

var inUnlimitedChannel = outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true}

// submitMany returns the messages of count new, stored broadcasts.
func (f *fixture) submitMany(submission outbox.Submission, count int) (sent []*message.Message) {
	f.t.Helper()
	for range count {
		f.stage(submission)
		f.store()
		sent = append(sent, f.stored.Records[len(f.stored.Records)-1].Message)
	}
	return sent
}

// removeBeforeSpread returns count broadcasts that only this log had until retention removed them.
func (f *fixture) removeBeforeSpread(submission outbox.Submission, count int) []*message.Message {
	f.t.Helper()
	sent := f.submitMany(submission, count)
	for _, returned := range sent {
		f.receive(returned)
	}
	f.log.RetainLast(0)
	return sent
}

func (f *fixture) assertSent(sent ...*message.Message) {
	f.t.Helper()
	for _, expected := range sent {
		if len(f.attemptRounds[expected.ID()]) == 0 {
			f.t.Fatalf("round %d: sequence %d has had no attempt", f.round, expected.Sequence())
		}
	}
}

func TestFailedBroadcastsDoNotDelayTheLastBurstsOfTheirSuccessors(t *testing.T) {
	const count = 20
	for _, submission := range []outbox.Submission{inUnlimitedChannel, inFeed} {
		f := newFixture(t)
		f.removeBeforeSpread(submission, count)
		if f.runUntil(count*4*burstSize + 3*acceptRound); f.CountPending() != 0 {
			t.Errorf("public %t: %d broadcasts are pending after the time for four bursts each", submission.IsPublic, f.CountPending())
		}
	}
}

func TestResendsTakeTurnsAndYieldToPendingBroadcasts(t *testing.T) {
	f := newFixture(t)
	failed := f.removeBeforeSpread(inUnlimitedChannel, 20)
	f.runUntil(600)
	f.assertState(failed[len(failed)-1], outbox.StateFailed)
	f.receive(f.submit("a"))
	clear(f.attemptRounds)
	f.runUntil(600 + 2*acceptRound)
	unrelated := f.submit("")
	f.runUntil(f.round + burstSize)
	f.assertSent(unrelated)
	f.receive(unrelated)
	f.runUntil(f.round + len(failed)*burstSize)
	f.assertSent(failed...)
}

func TestFailedBroadcastOfAFeedIsResentAfterARestart(t *testing.T) {
	f := newFixture(t)
	failed := f.removeBeforeSpread(inFeed, 1)[0]
	f.runUntil(100)
	f.assertState(failed, outbox.StateFailed)
	f.restart()
	f.catchUp()
	clear(f.attemptRounds)
	f.receive(f.submitMany(inFeed, 1)[0])
	f.runUntil(f.round + 2*acceptRound)
	f.assertSent(failed)
}

func TestDeclinedBroadcastGetsItsLastBurstsAndIsKeptForASuccessor(t *testing.T) {
	f := newFixture(t)
	declined := f.submitMany(inFeed, 1)[0]
	f.receive(declined)
	f.acknowledgeDuringFlood()
	f.runUntil(1)
	f.log.RetainLast(0)
	f.runUntil(100)
	if f.assertState(declined, outbox.StateFailed); len(f.attemptRounds[declined.ID()]) < 4*burstSize {
		t.Errorf("it failed after attempts in rounds %v; expected four last bursts", f.attemptRounds[declined.ID()])
	}
	clear(f.attemptRounds)
	f.receive(f.submitMany(inFeed, 1)[0])
	f.runUntil(f.round + 2*acceptRound)
	f.assertSent(declined)
}

func TestFailedMessageIsErasedOnceItsChannelHasEnded(t *testing.T) {
	f := newFixture(t)
	f.ChargeSplit(f.failInTimeGap("a").Tag(), 1)
	f.runUntil(f.round + 2)
	if f.stored.Records[0].Message != nil {
		t.Error("a failed message that can have no successor is still stored")
	}
}

// damagedLog reads the entries at damagedPositions like gaps, but keeps their fingerprints.
type damagedLog struct {
	inbox.Log
	damagedPositions []inbox.Position
}

func (log *damagedLog) ReadMessage(position inbox.Position) (*message.Message, error) {
	if slices.Contains(log.damagedPositions, position) {
		return nil, nil
	}
	return log.Log.ReadMessage(position)
}

func TestAcknowledgementOfAnUnreadableEntryNeitherFailsNorAcceptsIt(t *testing.T) {
	f := newFixture(t)
	f.Log = &damagedLog{f.log, []inbox.Position{0}}
	sent := f.submitMany(inFeed, 1)[0]
	f.receive(sent)
	f.confirmSpread()
	f.runUntil(burstSize)
	f.Log = f.log
	clear(f.attemptRounds)
	f.runUntil(100)
	f.assertState(sent, outbox.StatePending)
	f.assertSent(sent)
	f.spread = inbox.SpreadQuorum
	f.runUntil(f.round + acceptRound)
	f.assertState(sent, outbox.StateAccepted)
}

func TestBroadcastThatTheInboxHasSkippedFails(t *testing.T) {
	f := newFixture(t)
	skipped, successor := f.submit("a"), f.submit("a")
	f.receive(successor)
	_, _ = f.Inbox.SkipMessage(f.getTime().Network, f.Inbox.GetKey(skipped.Fingerprint()))
	f.runUntil(100)
	f.assertState(skipped, outbox.StateFailed)
}

func TestFeedTakesNoTokenAndResumesAfterAFlood(t *testing.T) {
	f := newFixture(t)
	sent := f.submitMany(inFeed, 5)
	f.startFlood(1, true)
	f.runUntil(30)
	anonymous := f.submit("")
	f.runUntil(30 + burstSize)
	f.assertAttempts(anonymous, 31, 32)
	f.SetConditions(ready)
	if released := f.TakeReleases(f.getTime()); len(released) != len(sent) {
		t.Errorf("%d messages were released after the flood; expected %d", len(released), len(sent))
	}
}

func TestBroadcastExpiresWhileTheNodeIsNotReady(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(1)
	f.SetConditions(outbox.Conditions{NotReadyReason: "revoked"})
	skewed := f.getTime()
	skewed.Network = (startHour + 48).Start()
	f.Tick(skewed)
	f.store()
	f.assertState(sent, outbox.StatePending)
	f.runUntil(3 * roundsPerHour)
	if f.assertState(sent, outbox.StateFailed); f.stored.Records[0].Message != nil {
		t.Error("the expired message is still stored")
	}
}

// Each burst moves the acceptance check past the next retry, so none falls between the bursts.
func TestEachLastBurstOfASuccessorCausesOneResendDespiteTheBackoff(t *testing.T) {
	for _, blockedRoundCount := range []int{0, 1000} {
		f := newFixture(t)
		failed := f.removeBeforeSpread(nextInChannel, 1)[0]
		f.runUntil(100)
		successor := f.submit("a")
		f.runUntil(f.round + burstSize)
		f.receive(successor)
		f.runUntil(f.round + blockedRoundCount)
		f.log.RetainLast(0)
		clear(f.attemptRounds)
		f.exposure = 1
		f.runUntil(f.round + 600)
		if exposure := f.stored.Channels[0].Exposure; exposure != 8*burstSize {
			t.Errorf("the channel's Exposure is %v; expected that of 8 bursts", exposure)
		}
		f.assertState(successor, outbox.StateFailed)
		if rounds := f.attemptRounds[failed.ID()]; len(rounds) != 4*burstSize {
			t.Errorf("after %d blocked rounds, the predecessor was resent in rounds %v; expected 4 bursts", blockedRoundCount, rounds)
		}
	}
}

func TestRepeatsOfADeclinedSuccessorDoNotDelayTheResend(t *testing.T) {
	f := newFixture(t)
	failed := f.removeBeforeSpread(nextInChannel, 1)[0]
	f.runUntil(100)
	successor := f.submit("a")
	f.runUntil(f.round + burstSize)
	f.receive(successor)
	f.acknowledgeDuringFlood()
	clear(f.attemptRounds)
	f.runUntil(f.round + acceptRound)
	f.assertSent(successor, failed)
}

// A sender that has missed the announcement of its orphan never sees it come back.
func TestFailedPredecessorIsResentOnceASeriesOfItsSuccessorHasNotComeBack(t *testing.T) {
	f := newFixture(t)
	failed := f.removeBeforeSpread(nextInChannel, 1)[0]
	f.runUntil(100)
	clear(f.attemptRounds)
	f.submit("a")
	f.runUntil(f.round + 3*(burstSize+treeRounds+retryRounds))
	f.assertAttempts(failed)
	f.runUntil(f.round + 120)
	f.assertSent(failed)
}
