package outbox_test

import (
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
