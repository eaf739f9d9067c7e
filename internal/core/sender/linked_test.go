package sender_test

import (
	"errors"
	"testing"

	"treecast/internal/core/outbox"
)

func TestCancelledBroadcastNeverLeaves(t *testing.T) {
	f := newFixture(t)
	first, second, other := f.submit("a"), f.submit("a"), f.submit("")
	if err := f.CancelBroadcast(first.ID()); !errors.Is(err, outbox.ErrNotCancellable) {
		t.Fatalf("cancelling a predecessor gave %v", err)
	}
	if err := errors.Join(f.CancelBroadcast(second.ID()), f.CancelBroadcast(first.ID()), f.CancelBroadcast(first.ID())); err != nil {
		t.Fatal(err)
	}
	f.assertState(first, outbox.StatePending)
	f.store()
	if record := f.stored.Records[0]; record.Message != nil || record.Renewal != (outbox.Renewal{}) {
		t.Errorf("the cancelled record is %+v; expected no message or key", record)
	}
	if _, err := f.Submit(f.getTime().Network, outbox.Submission{Channel: "a", Payload: []byte("x")}); !errors.Is(err, outbox.ErrChannelExhausted) {
		t.Errorf("continuing the channel gave %v", err)
	}
	f.runUntil(3)
	if err := f.CancelBroadcast(other.ID()); !errors.Is(err, outbox.ErrNotCancellable) {
		t.Errorf("cancelling a sent broadcast gave %v", err)
	}
	f.restart()
	f.runUntil(100)
	f.assertState(first, outbox.StateCancelled)
	f.assertAttempts(first)
	f.assertAttempts(second)
}

func TestOnlyACleanStopKeepsABroadcastCancellable(t *testing.T) {
	for _, isClean := range []bool{false, true} {
		f := newFixture(t)
		pending := f.submit("")
		f.stored.IsFromCleanStop = isClean
		f.restart()
		f.round += decisionRound
		f.Tick(f.getTime())
		if err := f.CancelBroadcast(pending.ID()); (err == nil) != isClean {
			t.Errorf("with IsFromCleanStop %t, cancelling gave %v", isClean, err)
		}
	}
}

func TestBroadcastThatALostStateHasSentIsNotCancellable(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.signCheckpoint(sent)
	f.stored.IsFromCleanStop = true
	f.restart()
	for range 2 {
		if err := f.CancelBroadcast(sent.ID()); !errors.Is(err, outbox.ErrNotCancellable) {
			t.Fatalf("round %d: cancelling gave %v", f.round, err)
		}
		f.catchUp()
	}
}

func TestBroadcastThatHasLeftIsNotCancellableAfterFailedWritesAndACrash(t *testing.T) {
	f := newFixture(t)
	pending, hasLeft := f.submit(""), false
	f.stored.IsFromCleanStop = true
	f.restart()
	for range 2 * decisionRound {
		f.round++
		f.Tick(f.getTime())
		hasLeft = hasLeft || f.TakeAttempt(f.buildOffer()).Message != nil
		f.failWrite()
	}
	f.restart()
	f.round += decisionRound
	if f.Tick(f.getTime()); hasLeft && f.CancelBroadcast(pending.ID()) == nil {
		t.Fatal("the broadcast is cancelled although it has left")
	}
	if f.runUntilSent(pending)[0] == nil {
		t.Error("the broadcast is not sent once a write succeeds")
	}
}

func TestUnsentBroadcastIsCancellableOnceItsRestartedNodeHasSearchedTheChain(t *testing.T) {
	for _, hasGap := range []bool{false, true} {
		f := newFixture(t)
		pending := f.submit("")
		f.stored.IsFromCleanStop = true
		if f.restart(); hasGap {
			f.skipHistory()
		}
		if err := f.CancelBroadcast(pending.ID()); !errors.As(err, new(*outbox.BusyError)) {
			t.Errorf("with a gap %t, cancelling before the search gave %v; expected busy", hasGap, err)
		}
		f.runUntil(1)
		if err := f.CancelBroadcast(pending.ID()); err != nil {
			t.Errorf("with a gap %t, cancelling gave %v", hasGap, err)
		}
	}
}
