package sender_test

import (
	"errors"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

func TestCancellationEndsOnlyTheDependents(t *testing.T) {
	f := newAnonymousFixture(t)
	earlier, cancelled, successor, other := f.submit("story"), f.submit("story"), f.submit("story"), f.submit("other")
	correction, laterCorrection := f.submitFrame(message.FrameKindCorrection, cancelled), f.submitFrame(message.FrameKindCorrection, successor)
	spread := f.submit("story")
	f.receive(spread)

	f.stage(outbox.Submission{Payload: tip, Channel: "story"})
	_, err := f.CancelWithDependents(cancelled.ID())
	if _, isBusy := errors.AsType[*outbox.BusyError](err); !isBusy {
		t.Fatalf("while a successor is being stored, the error is %v; expected busy", err)
	}
	f.store()
	f.assertState(successor, outbox.StatePending)

	successors, err := f.CancelWithDependents(cancelled.ID())
	if len(successors) != 3 || successors[0] != (outbox.Successor{Message: successor, State: outbox.StateCancelled}) || successors[1].State != outbox.StateFailed {
		t.Fatalf("the successors are %v, with error %v; expected three, of which the second has failed", successors, err)
	}
	f.store()
	f.runUntil(4 * decisionRound)
	for _, ended := range []*message.Message{cancelled, successor, correction, laterCorrection} {
		f.assertState(ended, outbox.StateCancelled)
		f.assertAttempts(ended)
	}
	f.assertState(spread, outbox.StateFailed)
	for _, kept := range []*message.Message{earlier, other} {
		f.assertState(kept, outbox.StatePending)
	}
}

func TestSentBroadcastKeepsItsDependents(t *testing.T) {
	f := newFixture(t)
	sent, successor := f.submit("story"), f.submit("story")
	f.runUntil(1)
	if _, err := f.CancelWithDependents(sent.ID()); !errors.Is(err, outbox.ErrNotCancellable) {
		t.Errorf("the error is %v; expected %v", err, outbox.ErrNotCancellable)
	}
	f.store()
	f.assertState(successor, outbox.StatePending)
}
