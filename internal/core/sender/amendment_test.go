package sender_test

import (
	"errors"
	"slices"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// submitFrame returns a stored broadcast that ends like a frame of kind.
func (f *fixture) submitFrame(kind uint8, amended ...*message.Message) *message.Message {
	submission := outbox.Submission{IsLinked: true}
	submission.Payload = slices.Concat(tip, []byte{kind}, make([]byte, message.FrameTrailerSize-len(message.FrameMagic)), []byte(message.FrameMagic))
	for _, earlier := range amended {
		submission.AmendedIDs = append(submission.AmendedIDs, earlier.ID())
	}
	return f.submitMany(submission, 1)[0]
}

func TestRetractionSupersedesADeferredCorrection(t *testing.T) {
	for isFromCleanStop, expected := range map[bool]outbox.State{true: outbox.StateCancelled, false: outbox.StateFailed} {
		f := newRenewingFixture(t)
		correction := f.submitFrame(message.FrameKindCorrection)
		f.stored.IsFromCleanStop = isFromCleanStop
		f.restart()
		f.runUntil(2 * decisionRound)
		retraction := f.submitFrame(message.FrameKindRetraction, correction)
		if delay := f.measureDeferral(retraction)[0]; delay > decisionRound {
			t.Fatalf("the retraction waited for %d s", delay)
		}
		f.runUntil(f.round + decisionRound)
		f.assertState(correction, expected)
		f.assertAcceptedOnReturn(retraction)
		f.assertAttempts(correction)
	}
}

func TestRetractionAwaitsItsDeferredTipAndThenSupersedesNothing(t *testing.T) {
	t.Parallel()
	f := newLongLivedFixture(t)
	deferred := f.submitFrame(message.FrameKindTip)
	f.restart()
	f.runUntil(2 * decisionRound)
	correction := f.submitFrame(message.FrameKindCorrection, deferred)
	delays := f.measureDeferral(deferred, correction, f.submitFrame(message.FrameKindRetraction, deferred, correction))
	if delays[0] < decisionRound || !slices.IsSorted(delays) {
		t.Errorf("the tip, the correction and the retraction waited for %v s", delays)
	}
}

func TestCorrectionOutlastsARetractionThatIsCancelled(t *testing.T) {
	t.Parallel()
	f := newLongLivedFixture(t)
	correction := f.submitFrame(message.FrameKindCorrection)
	f.restart()
	f.runUntil(2 * decisionRound)
	retraction := f.submitFrame(message.FrameKindRetraction, correction)
	for range decisionRound {
		f.round++
		f.Tick(f.getTime())
	}
	if err := f.CancelBroadcast(retraction.ID()); err != nil {
		t.Fatal(err)
	}
	f.measureDeferral(correction)
}

// The correction would arrive hours after its retraction, and show that its desk went down just after that.
func TestOutageDefersNoCorrectionWhoseRetractionHasOvertakenIt(t *testing.T) {
	f := newRenewingFixture(t)
	correction := f.submitFrame(message.FrameKindCorrection)
	retraction := f.submitFrame(message.FrameKindRetraction, correction)
	f.runUntil(2 * burstSize)
	f.receive(retraction)
	f.confirmSpread()
	f.runWithCheckpoints(3 * decisionRound)
	f.assertState(correction, outbox.StatePending)
	f.assertState(retraction, outbox.StatePending)
	f.stored.AmendedIDs = map[message.ID][]message.ID{retraction.ID(): {correction.ID()}}
	f.restart()
	clear(f.attemptRounds)
	f.runWithCheckpoints(3 * decisionRound)
	f.assertState(correction, outbox.StateFailed)
	f.assertState(retraction, outbox.StateAccepted)
	f.assertAttempts(correction)
}

func TestRetractionIsAcceptedOnceItsCorrectionHasReturned(t *testing.T) {
	f := newRenewingFixture(t)
	correction := f.submitFrame(message.FrameKindCorrection)
	retraction := f.submitFrame(message.FrameKindRetraction, correction)
	f.runUntil(2 * burstSize)
	f.receive(retraction)
	f.confirmSpread()
	f.runWithCheckpoints(3 * decisionRound)
	f.assertAcceptedOnReturn(correction)
	f.assertState(retraction, outbox.StateAccepted)
}

// Every reader knows the desk of a public tip's amendment, and an asker that of its answer.
func TestAmendmentOrAnswerDoesNotLeaveWithAnotherTip(t *testing.T) {
	t.Parallel()
	const sampleCount = 12
	f := newLongLivedFixture(t)
	for _, kind := range []uint8{message.FrameKindCorrection, message.FrameKindRetraction, message.FrameKindReply} {
		for _, isPendingDuringOutage := range []bool{false, true} {
			closeCount := 0
			for range sampleCount {
				f.round = 0
				f.resetNetwork()
				if f.runWithCheckpoints(1); !isPendingDuringOutage {
					f.round = 200 * roundsPerHour // The hold lasts for up to 21 minutes.
					f.Tick(f.getTime())
				}
				anonymous, attributable := f.submit(""), f.submitFrame(kind)
				if isPendingDuringOutage {
					f.restart()
				}
				if delays := f.measureDeferral(anonymous, attributable); max(delays[0], delays[1])-min(delays[0], delays[1]) < 20 {
					closeCount++
				}
			}
			if closeCount > sampleCount/3 {
				t.Errorf("kind %d, pending during the outage: %t: %d of %d pairs left within 20 s; expected about 6%%", kind, isPendingDuringOutage, closeCount, sampleCount)
			}
		}
	}
}

func TestRetractionLeavesWithItsDeferredTip(t *testing.T) {
	t.Parallel()
	f := newLongLivedFixture(t)
	for range 8 {
		f.round = 0
		f.resetNetwork()
		deferred := f.submitFrame(message.FrameKindTip)
		retraction := f.submitFrame(message.FrameKindRetraction, deferred)
		f.stored.AmendedIDs = map[message.ID][]message.ID{retraction.ID(): {deferred.ID()}}
		f.restart()
		if delays := f.measureDeferral(deferred, retraction); delays[1]-delays[0] > decisionRound {
			t.Fatalf("the tip waited for %d s, and its retraction for %d s", delays[0], delays[1])
		}
	}
}

func TestBroadcastsBehindADeferredTipAreCancelledFirstAfterACrash(t *testing.T) {
	for _, isAmendment := range []bool{false, true} {
		f := newRenewingFixture(t)
		deferred := f.submit("a")
		f.stored.IsFromCleanStop = true
		f.restart()
		f.runWithCheckpoints(2 * decisionRound)
		var later *message.Message
		if isAmendment {
			later = f.submitFrame(message.FrameKindCorrection, deferred)
			f.stored.AmendedIDs = map[message.ID][]message.ID{later.ID(): {deferred.ID()}}
		} else {
			later = f.submit("a")
		}
		f.restart()
		f.runWithCheckpoints(2 * decisionRound)
		if err := f.CancelBroadcast(deferred.ID()); !errors.Is(err, outbox.ErrNotCancellable) {
			t.Fatalf("isAmendment is %t: cancelling the tip first gave %v", isAmendment, err)
		}
		if err := errors.Join(f.CancelBroadcast(later.ID()), f.CancelBroadcast(deferred.ID())); err != nil {
			t.Errorf("isAmendment is %t: %v", isAmendment, err)
		}
	}
}

func TestCancellationReleasesNoAmendmentThatMayHaveLeft(t *testing.T) {
	f := newRenewingFixture(t)
	deferred := f.deferUnsentBroadcast()
	f.submitMany(outbox.Submission{Payload: tip, IsLinked: true, MayHaveLeft: true, AmendedIDs: []message.ID{deferred.ID()}}, 1)
	if err := f.CancelBroadcast(deferred.ID()); !errors.Is(err, outbox.ErrNotCancellable) {
		t.Errorf("cancelling the tip gave %v", err)
	}
}

func TestSecondOutageDoesNotSeparateADeferredTipFromWhatAwaitsIt(t *testing.T) {
	t.Parallel()
	f := newLongLivedFixture(t)
	for range 8 {
		f.round = 0
		f.resetNetwork()
		deferred := f.submit("a")
		f.restart()
		f.runWithCheckpoints(2 * decisionRound)
		successor, retraction := f.submit("a"), f.submitFrame(message.FrameKindRetraction, deferred)
		outages["partition"](f, f.round+10)
		if delays := f.measureDeferral(deferred, successor, retraction); delays[0] > decisionRound && slices.Max(delays)-delays[0] > decisionRound {
			t.Fatalf("the tip, its successor and its retraction waited for %v s", delays)
		}
	}
}
