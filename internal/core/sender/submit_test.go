package sender_test

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/message"
)

var tip = []byte("tip")

func (f *fixture) assertRefused(submission outbox.Submission, expected error) {
	f.t.Helper()
	if _, err := f.Submit(f.getTime().Network, submission); !errors.Is(err, expected) {
		f.t.Fatalf("Submit returned %v; expected %v", err, expected)
	}
}

func TestInvalidSubmissionsAreRefusedAndNotStored(t *testing.T) {
	f := newFixture(t)
	f.assertRefused(outbox.Submission{Payload: make([]byte, message.MaxPayloadSize+1)}, outbox.ErrPayloadTooLarge)
	for _, submission := range []outbox.Submission{
		{},
		{Payload: tip, Channel: strings.Repeat("x", outbox.MaxChannelNameSize+1)},
		{Payload: tip, IdempotencyKey: strings.Repeat("x", outbox.MaxIdempotencyKeySize+1)},
		{Payload: tip, IsUnlimited: true},
		{Payload: tip, Channel: "\xff"},
		{Payload: tip, Channel: ".."},
	} {
		f.assertRefused(submission, outbox.ErrInvalidSubmission)
	}
	if f.TakeWrite(f.getTime().Local) != nil {
		t.Error("a refused submission caused a write")
	}
}

func TestEqualPayloadsAreSeparateBroadcastsWithThrowawayKeys(t *testing.T) {
	f := newFixture(t)
	if first, second := f.submit(""), f.submit(""); first.Tag() == second.Tag() || len(f.stored.Channels) != 0 {
		t.Errorf("the tags are equal, or %d keys are stored", len(f.stored.Channels))
	}
}

func TestIdempotencyKeyReturnsTheFirstBroadcastAcrossARestartAndWhileBusy(t *testing.T) {
	f, submission := newFixture(t), outbox.Submission{Payload: tip, Channel: "a", IdempotencyKey: "key"}
	first := f.stage(submission)
	if repeated := f.stage(submission); repeated != first {
		t.Errorf("while storing, the repetition gave %+v; expected %+v", repeated, first)
	}
	f.store()
	f.restart()
	f.SetConditions(sender.Conditions{NotReadyReason: "cut off"})
	if repeated := f.stage(submission); repeated.ID != first.ID || repeated.State != outbox.StatePending || f.CountPending() != 1 {
		t.Errorf("after a restart, the repetition gave %+v", repeated)
	}
	f.assertRefused(outbox.Submission{Payload: []byte("other"), Channel: "a", IdempotencyKey: "key"}, outbox.ErrInvalidSubmission)
	f.assertRefused(outbox.Submission{Payload: []byte("atip"), IdempotencyKey: "key"}, outbox.ErrInvalidSubmission)
}

func TestChannelCountsDownAndThenErasesItsKey(t *testing.T) {
	f, submission := newFixture(t), outbox.Submission{Payload: tip, Channel: "a"}
	for sequence := 1; sequence <= channelLength; sequence++ {
		if receipt := f.stage(submission); int(receipt.Sequence) != sequence || receipt.Remaining != channelLength-sequence {
			t.Fatalf("submission %d gave %+v", sequence, receipt)
		}
		f.store()
		f.restart()
		f.catchUp()
		submission.IsUnlimited = true // it applies only to a new channel
	}
	f.assertRefused(submission, outbox.ErrChannelExhausted)
	f.assertOnlyDigest(f.stored.Channels[0])
}

func TestUnlimitedChannelOutlastsTheLimit(t *testing.T) {
	f := newFixture(t)
	for range channelLength + 1 {
		if receipt := f.stage(outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true}); receipt.Remaining != outbox.UnlimitedRemaining {
			t.Fatalf("the receipt is %+v", receipt)
		}
	}
}

func TestFullChannelTableReplacesOnlyExhaustedChannels(t *testing.T) {
	f := newFixture(t)
	for index := range outbox.MaxChannelCount {
		f.stored.Channels = append(f.stored.Channels, outbox.Channel{Name: strconv.Itoa(index), Key: message.ChannelKey{1}})
	}
	f.stored.Channels[7].Key = message.ChannelKey{}
	f.restart()
	f.submit("new")
	f.assertRefused(outbox.Submission{Payload: tip, Channel: "newer"}, outbox.ErrInvalidSubmission)
	if f.submit(""); len(f.stored.Channels) != outbox.MaxChannelCount || f.stored.Channels[7].Name != "8" {
		t.Errorf("%d channels are stored", len(f.stored.Channels))
	}
}

func TestNothingIsSentBeforeItIsStored(t *testing.T) {
	f := newFixture(t)
	f.stage(outbox.Submission{Payload: tip})
	f.TakeWrite(f.getTime().Local)
	later := f.stage(outbox.Submission{Payload: tip})
	if f.runUntil(20); len(f.attemptRounds) != 0 || len(f.stored.Records) != 0 {
		t.Fatal("sent, or began a second write, while a write is outstanding")
	}
	f.HandleWritten(f.getTime().Local, true)
	if receipts := f.TakeReceipts(); len(receipts) != 1 || receipts[0].ID == later.ID || receipts[0].State != outbox.StatePending {
		t.Errorf("the write reported %+v; expected only the first broadcast, as pending", receipts)
	}
}

func TestFailedWriteRefusesAllUnstoredBroadcastsAndRewindsTheirChannel(t *testing.T) {
	f := newFixture(t)
	stored := f.submit("a")
	inWrite := f.stage(outbox.Submission{Payload: []byte("second"), Channel: "a", IdempotencyKey: "key"})
	f.TakeWrite(f.getTime().Local)
	afterWrite := f.stage(outbox.Submission{Payload: []byte("third"), Channel: "a"})
	f.HandleWritten(f.getTime().Local, false)
	inWrite.State, afterWrite.State = outbox.StateRefused, outbox.StateRefused
	if receipts := f.TakeReceipts(); !slices.Equal(receipts, []outbox.Receipt{inWrite, afterWrite}) {
		t.Fatalf("the failed write reported %+v", receipts)
	}
	if f.runUntil(30); len(f.attemptRounds) != 1 || len(f.stored.Records) != 1 {
		t.Errorf("%d broadcasts were sent and %d are stored; expected only the first", len(f.attemptRounds), len(f.stored.Records))
	}
	f.stage(outbox.Submission{Payload: tip, Channel: "a", IdempotencyKey: "key"})
	if f.store(); f.stored.Records[1].Message.PredecessorID() != stored.ID() {
		t.Error("the next broadcast does not follow the last stored one")
	}
}

func TestBusyNamesItsCauseAndUsesNoSequence(t *testing.T) {
	for expected, test := range map[string]struct {
		conditions          sender.Conditions
		roundsPerSubmission int
	}{
		"cut off":                {sender.Conditions{NotReadyReason: "cut off"}, 0},
		"no idle time":           {sender.Conditions{BurstSize: 1, AdmissionProbability: 1, HostRefusalShare: 1}, 0},
		"maximum broadcast rate": {sender.Conditions{BurstSize: 1, AdmissionProbability: 0}, 0},
		"are pending":            {ready, 0},
		"too many":               {sender.Conditions{BurstSize: 1, AdmissionProbability: 1}, 20},
	} {
		f := newFixture(t)
		f.SetConditions(test.conditions)
		submission, admittedCount := outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true}, 0
		for ; admittedCount < 1000; admittedCount++ {
			if _, err := f.Submit(f.getTime().Network, submission); err != nil {
				if busy, isBusy := errors.AsType[*outbox.BusyError](err); !isBusy || !strings.Contains(busy.Reason, expected) || busy.RetryAfter <= 0 {
					t.Errorf("Submit returned %v; expected busy with %q", err, expected)
				}
				break
			}
			f.runUntil(f.round + test.roundsPerSubmission)
		}
		f.store()
		if f.CountPending() != admittedCount || admittedCount == 1000 || admittedCount > 0 && int(f.stored.Channels[0].Last.Sequence) != admittedCount {
			t.Errorf("%s: admitted %d, and %d are pending", expected, admittedCount, f.CountPending())
		}
	}
}

// assertEnded requires a refusal of the channel that contains cause.
func (f *fixture) assertEnded(channel, cause string) {
	f.t.Helper()
	_, err := f.Submit(f.getTime().Network, outbox.Submission{Payload: tip, Channel: channel})
	if !errors.Is(err, outbox.ErrChannelExhausted) || !strings.Contains(err.Error(), cause) {
		f.t.Fatalf("a submission in the channel %q returned %v; expected %v with %q", channel, err, outbox.ErrChannelExhausted, cause)
	}
}

func TestRefusalNamesTheOneCauseOfAChannelsEnd(t *testing.T) {
	f := newFixture(t)
	f.failInGap("a")
	f.submitMany(outbox.Submission{Payload: tip, Channel: "b"}, channelLength)
	f.submitMany(outbox.Submission{Payload: tip, Channel: "c", IsLast: true}, 1)
	f.store()
	for channel, cause := range map[string]string{"a": "has failed", "b": "it is full", "c": "as the last"} {
		f.assertEnded(channel, cause)
	}
	f = newAnonymousFixture(t)
	f.spendBudget(f.submit("d").Tag(), 0)
	f.assertEnded("d", "budget")
}

func TestSubmissionAwaitsReadinessOnlyJustAfterAStart(t *testing.T) {
	for _, test := range []struct {
		round                 int
		isRevoked, isStarting bool
	}{{0, false, true}, {19, false, true}, {20, false, false}, {1, true, false}} {
		f := newFixture(t)
		f.SetConditions(sender.Conditions{NotReadyReason: "no majority", IsRevoked: test.isRevoked})
		f.runUntil(test.round)
		_, err := f.Submit(f.getTime().Network, outbox.Submission{Payload: tip})
		if busyErr, isBusy := errors.AsType[*outbox.BusyError](err); !isBusy || busyErr.IsStarting != test.isStarting {
			t.Errorf("%+v: Submit returned %#v", test, err)
		}
	}
}
