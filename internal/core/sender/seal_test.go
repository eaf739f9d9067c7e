package sender_test

import (
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

func (f *fixture) restartConcealed() {
	f.stored = *f.stored.Conceal(func(message.ID) bool { return true })
	f.restart()
}

func TestSealedReceiptAnswersOnlyARepeatOfItsSubmission(t *testing.T) {
	f := newFixture(t)
	submission := outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true, IdempotencyKey: "key"}
	expected := f.stage(submission)
	f.store()
	f.receive(f.stored.Records[0].Message)
	f.confirmSpread()
	f.runUntil(acceptRound)
	pending := f.submit("")
	for range 2 {
		f.restartConcealed()
		expected.State = outbox.StateAccepted
		if actual := f.stage(submission); actual != expected {
			t.Fatalf("the repeat gave %+v; expected %+v", actual, expected)
		}
		if _, exists := f.GetReceipt(expected.ID); exists || len(f.stored.Records) != 1 || len(f.stored.Sealed) != 1 {
			t.Fatalf("%d records and %d sealed receipts are stored; expected 1 of each", len(f.stored.Records), len(f.stored.Sealed))
		}
	}
	f.assertState(pending, outbox.StatePending)
	f.assertRefused(outbox.Submission{Payload: []byte("other"), Channel: "a", IdempotencyKey: "key"}, outbox.ErrInvalidSubmission)

	f.catchUp()
	f.runUntil(f.round + int(outbox.AcceptedReceiptLifetime/time.Second))
	if len(f.stored.Sealed) != 0 || f.stage(submission).ID == expected.ID {
		t.Errorf("%d sealed receipts outlived their lifetime", len(f.stored.Sealed))
	}
}
