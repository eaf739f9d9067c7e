package sender_test

import (
	"errors"
	"strconv"
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

func (f *fixture) failWrite() {
	f.TakeWrite(f.getTime().Local)
	f.HandleWritten(f.getTime().Local, false)
}

// conceal replaces the stored snapshot with what a driver writes if no client has seen an acceptance.
func (f *fixture) conceal() {
	f.stored = *f.stored.Conceal(func(message.ID) bool { return false })
}

func TestAcceptanceIsReportedOnlyOnceItIsStored(t *testing.T) {
	f, submission := newFixture(t), outbox.Submission{Payload: tip, IdempotencyKey: "key"}
	sent := f.submitMany(submission, 1)[0]
	f.runUntil(burstSize)
	f.receive(sent)
	f.confirmSpread()
	for ; f.round < 300; f.round++ {
		f.Tick(f.getTime())
		f.failWrite()
	}
	f.assertState(sent, outbox.StatePending)
	if receipts, repeated := f.TakeReceipts(), f.stage(submission); len(receipts) != 0 || repeated.State != outbox.StatePending || f.CountPending() != 1 {
		t.Fatalf("the failed writes reported %+v, and a repeat gave %+v", receipts, repeated)
	}
	f.publishCheckpoint()
	f.runUntil(340)
	if f.assertState(sent, outbox.StateAccepted); f.finalRounds[sent.ID()] == 0 {
		t.Error("the acceptance was not reported")
	}
}

func TestFailedWriteUndoesAnAcceptance(t *testing.T) {
	for _, expected := range []outbox.State{outbox.StateAccepted, outbox.StateListed} {
		f := newFixture(t)
		sent := f.submit("")
		f.runUntil(burstSize)
		f.receive(sent)
		f.confirmSpread()
		for ; f.round < 100; f.round++ {
			if f.round == 50 && expected == outbox.StateListed {
				f.skipHistory()
			}
			f.publishCheckpoint()
			f.Tick(f.getTime())
			f.failWrite()
		}
		f.assertState(sent, outbox.StatePending)
		f.runUntil(104)
		f.assertState(sent, expected)
		f.assertAttempts(sent, 1, 2)
	}
}

// The node stands for any that has delivered the message and dropped its early key. Only through its pool can the repeat reach the directories.
func TestBroadcastWhoseListingAnEpochVoidsBelowTheFloorIsListedAgain(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(burstSize)
	f.receive(sent)
	f.confirmSpread()
	f.directory.header.ReplicatedTime = f.getTime().Network
	f.skipHistory()
	f.signEpoch(chain.Header{})
	f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
	for f.round < 600 {
		f.publishCheckpoint()
		f.runUntil(f.round + 1)
	}
	f.assertState(sent, outbox.StatePending)
	if f.receive(sent); !f.Inbox.IsPooled(sent.ID()) {
		t.Fatal("the repeat is not pooled")
	}
	f.confirmSpread()
	f.runWithCheckpoints(acceptRound)
	f.assertState(sent, outbox.StateAccepted)
}

func TestClosureErasesTheTagOfFinalBroadcastsAndKeepsTheirKeys(t *testing.T) {
	f := newFixture(t)
	submissions := map[outbox.State]outbox.Submission{
		outbox.StateAccepted: {Payload: tip, Channel: "a", IdempotencyKey: "accepted"},
		outbox.StateFailed:   {Payload: tip, Channel: "a", IdempotencyKey: "failed"},
	}
	accepted := f.submitMany(submissions[outbox.StateAccepted], 1)[0]
	f.receive(accepted)
	f.confirmSpread()
	f.runUntil(acceptRound)
	failed := f.submitMany(submissions[outbox.StateFailed], 1)[0]
	f.runUntil(f.round + 1)
	f.rejectMessage(failed, chain.ReasonSequenceTaken)
	f.runUntil(100)
	f.closeChannel("a")
	f.store()
	f.conceal()
	for _, record := range f.stored.Records {
		if record.Receipt.Tag == accepted.Tag() || record.Message != nil {
			t.Errorf("a record in the state %s still has the tag or the message", record.Receipt.State)
		}
	}
	f.restart()
	for expected, submission := range submissions {
		if receipt := f.stage(submission); receipt.State != expected || receipt.Tag != accepted.Tag() {
			t.Errorf("a repeat gave %+v; expected the %s broadcast", receipt, expected)
		}
	}
}

func TestBroadcastThatBecomesFinalAfterItsChannelsClosureKeepsNoTag(t *testing.T) {
	for _, expected := range []outbox.State{outbox.StateAccepted, outbox.StateListed, outbox.StateFailed} {
		f := newFixture(t)
		pending := f.submit("a")
		f.closeChannel("a")
		f.store()
		if f.restart(); expected == outbox.StateFailed {
			f.runUntil(decisionRound)
			f.rejectMessage(pending, chain.ReasonSequenceTaken)
		} else {
			f.receive(pending)
			if f.confirmSpread(); expected == outbox.StateListed {
				f.skipHistory()
			}
		}
		f.runUntil(f.round + acceptRound)
		f.assertState(pending, expected)
		if records := f.stored.Conceal(func(message.ID) bool { return false }).Records; len(records) > 0 {
			t.Errorf("the %s broadcast has the records %+v", expected, records)
		}
	}
}

func TestTagOfAnExhaustedChannelGoesWithItsLastRecordOrItsClosure(t *testing.T) {
	for _, isClosure := range []bool{false, true} {
		f := newFixture(t)
		for range channelLength {
			f.deliver(false)
		}
		if isClosure {
			f.conceal()
			f.restart()
			f.closeChannel("a")
			f.store()
		}
		stored := f.stored.Conceal(func(message.ID) bool { return !isClosure })
		if len(stored.Records) != 0 || !isClosure && stored.Channels[0].Tag != (message.Tag{}) {
			t.Errorf("closure %t: %d records remain, or the channel has its tag", isClosure, len(stored.Records))
		}
	}
}

func TestFailedClosureErasesNoRecord(t *testing.T) {
	f := newFixture(t)
	failed := f.failInGap("a")
	f.closeChannel("a")
	f.Tick(f.getTime())
	f.failWrite()
	f.runUntil(f.round + 2)
	if len(f.stored.Records) != 1 || f.stored.Records[0].Receipt.ID != failed.ID() {
		t.Errorf("the stored records are %+v; expected the failed broadcast", f.stored.Records)
	}
}

func TestRepeatedClosureSharesTheResultOfTheUnstoredOne(t *testing.T) {
	for _, isStored := range []bool{false, true} {
		f := newFixture(t)
		f.submit("a")
		first := f.closeChannel("a")
		f.TakeWrite(f.getTime().Local)
		repeated := f.closeChannel("a")
		f.HandleWritten(f.getTime().Local, isStored)
		f.assertClosures(outbox.Closure{ID: first, IsStored: isStored, PendingCount: 1}, outbox.Closure{ID: repeated, IsStored: isStored, PendingCount: 1})
	}
}

func TestUnstoredChangeOfAChannelCausesNoDefiniteRefusal(t *testing.T) {
	f := newFixture(t)
	closed := f.submit("closed")
	f.submit("a")
	opening := outbox.Submission{Payload: tip, Channel: "new", IsNewChannel: true}
	f.stage(opening)
	f.stage(outbox.Submission{Payload: tip, Channel: "a", IsLast: true})
	f.closeChannel("closed")
	refusals := map[error]outbox.Submission{
		outbox.ErrChannelExists:    opening,
		outbox.ErrChannelExhausted: nextInChannel,
		outbox.ErrChannelChanged:   {Payload: tip, Channel: "closed", ExpectedTag: closed.Tag()},
	}
	for _, submission := range refusals {
		f.assertBusy(submission)
	}
	f.store()
	for expected, submission := range refusals {
		f.assertRefused(submission, expected)
	}
}

func TestClosureCountsThePendingBroadcastsOfAnExhaustedChannelAfterARestart(t *testing.T) {
	f := newFixture(t)
	f.submitMany(nextInChannel, channelLength)
	f.restart()
	id := f.closeChannel("a")
	f.store()
	f.assertClosures(outbox.Closure{ID: id, IsStored: true, PendingCount: channelLength})
}

func TestExhaustedNameOutlastsAFullChannelTableUntilItIsClosed(t *testing.T) {
	f := newFixture(t)
	f.stored.Channels = []outbox.Channel{{Name: "a"}}
	for index := range outbox.MaxChannelCount - 1 {
		f.stored.Channels = append(f.stored.Channels, outbox.Channel{Name: strconv.Itoa(index)})
	}
	f.restart()
	f.submit("new")
	f.submit("newer")
	f.restart()
	f.closeChannel("a")
	f.failWrite()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
	f.assertRefused(outbox.Submission{Payload: tip, Channel: "0", IsNewChannel: true}, outbox.ErrChannelExists)
	f.closeChannel("a")
	f.runUntil(f.round + 2)
	if _, err := f.CloseChannel("a"); !errors.Is(err, outbox.ErrUnknownChannel) {
		t.Errorf("the second closure returned %v", err)
	}
	f.submit("a")
}

func TestNewNameIsRefusedAtTheLimitOfExhaustedNames(t *testing.T) {
	f := newFixture(t)
	f.stored.Channels = make([]outbox.Channel, outbox.MaxChannelCount)
	f.stored.ExhaustedNames = make([]outbox.NameDigest, 1<<18)
	f.restart()
	f.assertRefused(nextInChannel, outbox.ErrInvalidSubmission)
	f.submit("")
}

func TestRefusedSubmissionsDoNotPostponeAnErasure(t *testing.T) {
	f := newFixture(t)
	f.deliver(false)
	for end := f.round + int(outbox.AcceptedReceiptLifetime.Seconds()); f.round <= end; f.round++ {
		f.stage(inFeed)
		f.Tick(f.getTime())
		f.TakeWrite(f.getTime().Local)
		f.HandleWritten(f.getTime().Local, false)
		f.store()
	}
	if count := len(f.stored.Records); count != 0 {
		t.Errorf("%d records are stored after AcceptedReceiptLifetime; expected 0", count)
	}
}

func TestChannelListShowsNoChangeThatIsNotStored(t *testing.T) {
	f := newFixture(t)
	f.submit("a")
	f.stage(nextInChannel)
	f.stage(inFeed)
	if listed := f.ListChannels(); len(listed) != 1 || listed[0].Sequence != 1 {
		t.Errorf("the channels are %+v; expected one at sequence 1", listed)
	}
}

func TestAcceptanceThatHasAwaitedABurstNeedsARecentHead(t *testing.T) {
	f := newFixture(t)
	sent := f.submit("")
	f.runUntil(1)
	f.receive(sent)
	f.confirmSpread()
	f.round += 3 // The node builds no trees.
	f.runUntil(20)
	f.assertState(sent, outbox.StatePending)
	f.publishCheckpoint()
	f.runUntil(21)
	f.assertState(sent, outbox.StateAccepted)
}
