package sender_test

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/message"
)

var (
	offline   = sender.Conditions{NotReadyReason: "cut off"}
	queuedTip = outbox.Submission{Payload: tip, IsQueueable: true}
)

// startupRounds exceeds the time for which a submission waits for a starting node.
const startupRounds = 21

func (f *fixture) assertReason(sent *message.Message, expected outbox.Reason) outbox.Progress {
	f.t.Helper()
	for _, progress := range f.ListProgress() {
		if progress.Receipt.ID == sent.ID() && progress.Reason == expected {
			return progress
		}
	}
	f.t.Fatalf("round %d: the list is %+v; expected the reason %s for sequence %d", f.round, f.ListProgress(), expected, sent.Sequence())
	return outbox.Progress{}
}

func (f *fixture) assertBusySubmission(submission outbox.Submission) {
	f.t.Helper()
	_, err := f.Submit(f.getTime().Network, submission)
	if _, isBusy := errors.AsType[*outbox.BusyError](err); !isBusy {
		f.t.Fatalf("round %d: the submission gave %v; expected busy", f.round, err)
	}
}

func (f *fixture) cutLink() {
	f.runUntil(f.round + startupRounds)
	f.SetConditions(offline)
	f.runUntil(f.round + 5)
}

func TestListFollowsATipUntilItsAcceptance(t *testing.T) {
	f := newFixture(t)
	f.stage(outbox.Submission{Payload: tip})
	if list := f.ListProgress(); len(list) > 0 {
		t.Errorf("the list has the unstored tip %+v", list)
	}
	f.store()
	sent := f.stored.Records[0].Message
	if !f.assertReason(sent, outbox.ReasonSending).IsCancellable {
		t.Error("the unsent tip is not cancellable")
	}
	if f.runUntil(burstSize); f.assertReason(sent, outbox.ReasonSending).IsCancellable {
		t.Error("the sent tip is cancellable")
	}
	f.receive(sent)
	f.runUntil(decisionRound)
	f.assertReason(sent, outbox.ReasonDirectories)
	f.confirmSpread()
	f.assertReason(sent, outbox.ReasonConfirmation)
	if f.runUntil(acceptRound); len(f.ListProgress()) > 0 {
		t.Errorf("the list has the accepted tip %+v", f.ListProgress())
	}
}

func TestQueuedTipChangesNoTreeUntilItsDeferralEnds(t *testing.T) {
	f := newRenewingFixture(t)
	f.cutLink()
	f.assertBusySubmission(outbox.Submission{Payload: tip})
	queued := f.submitMany(queuedTip, 1)[0]
	f.runUntil(f.round + 60)
	f.assertReason(queued, outbox.ReasonOffline)
	f.assertAttempts(queued)
	f.SetConditions(ready)
	f.Tick(f.getTime())
	if maxWait := f.assertReason(queued, outbox.ReasonDeferred).MaxWait; f.measureDeferral(queued)[0] > int(maxWait/time.Second)+1 {
		t.Errorf("the tip left in round %v, after its MaxWait of %v", f.attemptRounds[queued.ID()], maxWait)
	}
}

func TestQueuedTipIgnoresAClockThatIsAhead(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newRenewingFixture(t)
		f.submit("")
		if f.cutLink(); isRestarted {
			f.restart()
			f.SetConditions(offline)
			f.runUntil(f.round + startupRounds)
		}
		_, err := f.Submit(f.getTime().Network.Add(48*time.Hour), queuedTip)
		if f.store(); err != nil || f.stored.Records[1].Message.Hour() != startHour {
			t.Errorf("with isRestarted %t, the submission gave %v and the records %+v; expected the hour %d", isRestarted, err, f.stored.Records, startHour)
		}
	}
}

func TestQueueIsBoundedAndAwaitsTheNetworksAdmission(t *testing.T) {
	f := newFixture(t)
	f.cutLink()
	queued := f.submitMany(queuedTip, 64)
	f.assertBusySubmission(queuedTip)
	f.SetConditions(sender.Conditions{BurstSize: burstSize})
	f.runUntil(f.round + 30)
	f.assertReason(queued[0], outbox.ReasonOverload)
	f.assertAttempts(queued[0])
	f.SetConditions(ready)
	f.measureDeferral(queued[0])
}

func TestQueueRefusesARevokedDeskAndALaterTipOfAnAnonymousChannel(t *testing.T) {
	f, inChannel := newAnonymousFixture(t), outbox.Submission{Payload: tip, Channel: "a", IsQueueable: true}
	f.cutLink()
	f.submitMany(inChannel, 1)
	f.assertBusySubmission(inChannel)
	f.submitMany(outbox.Submission{Payload: tip, Channel: "feed", IsPublic: true, IsQueueable: true}, 2)
	f.SetConditions(sender.Conditions{NotReadyReason: "revoked", IsRevoked: true})
	f.assertBusySubmission(queuedTip)
}

func TestReleaseSendsOnlyItsTipAndEndsItsChannel(t *testing.T) {
	f := newRenewingFixture(t)
	sent, other := f.submitMany(nextInChannel, 2), f.submit("")
	if err := f.ReleaseBroadcast(other.ID()); !errors.Is(err, outbox.ErrNotDeferred) {
		t.Errorf("releasing a tip without a deferral gave %v", err)
	}
	f.restart()
	f.runUntil(2 * decisionRound)
	f.assertReason(sent[1], outbox.ReasonPredecessor)
	if err := f.ReleaseBroadcast(sent[1].ID()); !errors.Is(err, outbox.ErrNotDeferred) {
		t.Errorf("releasing the successor first gave %v", err)
	}
	if err := f.ReleaseBroadcast(sent[0].ID()); err != nil {
		t.Fatal(err)
	}
	if delay := f.measureDeferral(sent[0])[0]; delay > 2 {
		t.Errorf("the released tip waited for %d s", delay)
	}
	f.runUntil(f.round + decisionRound)
	for _, waiting := range []*message.Message{sent[1], other} {
		f.assertReason(waiting, outbox.ReasonDeferred)
		f.assertAttempts(waiting)
	}
	if _, err := f.Submit(f.getTime().Network, nextInChannel); !errors.Is(err, outbox.ErrChannelExhausted) {
		t.Errorf("the channel's next tip gave %v; expected %v", err, outbox.ErrChannelExhausted)
	}
}
