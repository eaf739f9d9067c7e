package outbox_test

import (
	"fmt"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
	"treecast/internal/testutil/rostertest"
)

func TestRestoredSnapshotEndsItsChannelsAndSendsItsPendingBroadcasts(t *testing.T) {
	f := newFixture(t)
	first, pending := f.deliver(true), f.submit("a")
	backup := f.stored
	f.submit("a") // a colluder withholds it
	backup.IsRestored = true
	f.restore(backup, first)
	f.catchUp()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
	f.assertSent(pending)
	f.restart()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
}

func TestMachineSnapshotReusesTheSequenceOfAWithheldBroadcast(t *testing.T) {
	f := newFixture(t)
	first := f.deliver(true)
	backup := f.stored
	withheld := f.submit("a")
	f.restore(backup, first)
	f.catchUp()
	var violation error
	if receipt, err := f.Submit(f.getTime().Network, nextInChannel); err == nil && receipt.Sequence == withheld.Sequence() {
		violation = fmt.Errorf("sequence %d is signed twice", receipt.Sequence)
	}
	knownbug.ExpectFailure(t, "machine-snapshot-reuses-sequence", violation)
}

func TestDamagedEntryInTheSearchEndsTheChannel(t *testing.T) {
	f := newFixture(t)
	f.deliver(true)
	backup := f.stored
	f.deliver(true)
	f.stored, f.Log = backup, &damagedLog{f.log, []inbox.Position{1}}
	f.restart()
	f.catchUp()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
}

func TestGapOfAnotherChannelInTheSearchEndsNoChannel(t *testing.T) {
	f := newFixture(t)
	last := f.deliver(true)
	f.restart()
	f.log.AppendGap(inbox.Gap{Tag: message.Tag{1}, Sequence: 1, Hour: startHour}, f.getTime().Network)
	f.catchUp()
	f.assertContinuesAfter(last)
}

func TestSearchWaitsForTheAttemptsOfARosterThatIsActivatedAfterTheStart(t *testing.T) {
	f := newFixture(t)
	first := f.deliver(true)
	backup := f.stored
	inFlight := f.submit("a")
	f.restore(backup, first)
	f.SetRoster(rostertest.NewNetwork(t, 4, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.RetryDelayMs, parameters.AcceptDelayMs = 20_000, 20_000
	}).Roster)
	f.catchUp()
	f.assertBusy(nextInChannel)
	f.receive(inFlight)
	f.runUntil(f.round + 20)
	f.assertContinuesAfter(inFlight)
}

func TestTimeGapAfterAStepBackEndsTheChannel(t *testing.T) {
	f := newFixture(t)
	f.deliver(true)
	f.stored.CurrentUntil = f.stored.CurrentUntil.Add(time.Hour)
	f.restart()
	f.runUntil(f.round + 1)
	f.log.SetProgress(inbox.Progress{MissedUntil: f.getTime().Network})
	f.catchUp()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
}

func TestTimeGapEndsNoChannelThatWasOpenedAfterIt(t *testing.T) {
	f := newFixture(t)
	f.submit("old")
	f.round = 1000
	f.restart()
	f.log.SetProgress(inbox.Progress{MissedUntil: f.getTime().Network.Add(-time.Minute)})
	first := f.submit("a")
	f.restart()
	f.catchUp()
	f.assertRefused(outbox.Submission{Payload: tip, Channel: "old"}, outbox.ErrChannelExhausted)
	f.assertContinuesAfter(first)
}

// signForeignMessage returns a one-shot broadcast of another member.
func (f *fixture) signForeignMessage() *message.Message {
	f.t.Helper()
	var key message.ChannelKey
	_, _ = f.Random.Read(key[:])
	signed, err := message.Sign(f.Roster.NetworkID(), key, message.Reference{}, startHour, tip)
	if err != nil {
		f.t.Fatal(err)
	}
	return signed
}

// Only unsynced entries can be read, as on a disk whose reads take arbitrarily long.
func TestSearchReadsNoEntryOfTheCatchUpFromTheDisk(t *testing.T) {
	f := newFixture(t)
	last := f.deliver(true)
	f.runUntil(100)
	f.restart()
	f.runUntil(101)
	f.log.SetReadFault(func() bool { return true })
	for range 1000 {
		f.log.AppendMessage(f.signForeignMessage(), f.getTime().Network)
		f.store()
		f.log.Sync()
	}
	f.catchUp()
	f.assertContinuesAfter(last)
}

// restartSlowly restarts with the release delay of a quiet network's windows.
func (f *fixture) restartSlowly() {
	now := f.getTime()
	f.Outbox = outbox.New(f.Config, f.stored, now.Local, now.Local.Add(16*time.Second))
	f.SetConditions(ready)
	f.log.SetProgress(inbox.Progress{CompleteUntil: now.Network})
}

func TestWaitAfterAShortRestartIsNoOutage(t *testing.T) {
	f := newAnonymousFixture(t)
	f.receive(f.submit("a"))
	f.runUntil(11)
	f.round += 2
	f.restartSlowly()
	f.runUntil(34)
	if f.submit("a"); f.stored.Channels[0].OutageBits != 0 {
		t.Errorf("a restart of 2 s cost %v bits", f.stored.Channels[0].OutageBits)
	}
}

func TestChannelThatWasOpenedDuringTheSearchHasNoOutage(t *testing.T) {
	f := newAnonymousFixture(t)
	f.receive(f.submit("old"))
	f.round = 100
	f.restartSlowly()
	f.runUntil(102)
	f.receive(f.submit("a"))
	f.runUntil(125)
	f.submit("a")
	if f.submit("old"); f.stored.Channels[0].OutageBits == 0 || f.stored.Channels[1].OutageBits != 0 {
		t.Errorf("the stored channel was charged %v bits and the new one %v", f.stored.Channels[0].OutageBits, f.stored.Channels[1].OutageBits)
	}
}

func TestEndedFeedStaysPublicAfterARestart(t *testing.T) {
	f := newFixture(t)
	count := f.fillQueue(inFeed)
	f.closeChannel(inFeed.Channel)
	f.store()
	f.restart()
	f.submit("")
	f.catchUp()
	if released := f.TakeReleases(f.getTime()); len(released) != count || len(f.attemptRounds) != 1 {
		t.Errorf("%d of %d messages were released, and %d took a tree", len(released), count, len(f.attemptRounds))
	}
}

func TestFailedPredecessorIsNotStatedAsFinalAfterItsReceiptIsErased(t *testing.T) {
	f := newFixture(t)
	f.submit("a")
	for _, hourCount := range []int{4, 60} {
		f.round = hourCount * roundsPerHour
		f.runUntil(f.round + 2*acceptRound)
	}
	if len(f.stored.Records) != 0 {
		t.Fatal("the failed receipt is still stored")
	}
	if finalSequence := f.submit("a").FinalSequence(); finalSequence != 0 {
		t.Errorf("FinalSequence is %d; expected 0", finalSequence)
	}
}

func TestEntryJustBeforeAWriteEndsNoChannelOnceItIsRemoved(t *testing.T) {
	f := newFixture(t)
	last := f.deliver(true)
	f.runUntil(200)
	f.receive(f.signForeignMessage())
	f.RequestWrite()
	f.store()
	f.runUntil(300)
	f.log.RetainLast(0)
	f.restart()
	f.catchUp()
	f.assertContinuesAfter(last)
}

// measureCrashCharge returns the OutageBits of a new channel after a crash in crashRound and an outage of outageRounds.
func (f *fixture) measureCrashCharge(crashRound, outageRounds int) float32 {
	f.round = 0
	f.restore(outbox.Snapshot{})
	f.receive(f.submit("a"))
	f.runUntil(crashRound)
	f.round += outageRounds - 1
	f.restartSlowly()
	f.runUntil(f.round + 21)
	f.submit("a")
	return f.stored.Channels[0].OutageBits
}

func TestCrashIsChargedByTheDurationOfItsOutageAtAnyAgeOfTheCheckpoint(t *testing.T) {
	f := newAnonymousFixture(t)
	for outageRounds, isChargeExpected := range map[int]bool{10: false, 15: true} {
		for crashRound := 10; crashRound < 20; crashRound++ {
			if bits := f.measureCrashCharge(crashRound, outageRounds); (bits != 0) != isChargeExpected {
				t.Errorf("a crash in round %d with an outage of %d s cost %v bits", crashRound, outageRounds, bits)
			}
		}
	}
}

func TestCrashWithAnOutageOf14SecondsIsNotCharged(t *testing.T) {
	f := newAnonymousFixture(t)
	var violation error
	for crashRound := 10; crashRound < 20; crashRound++ {
		if bits := f.measureCrashCharge(crashRound, 14); bits != 0 {
			violation = fmt.Errorf("a crash in round %d with an outage of 14 s cost %v bits", crashRound, bits)
		}
	}
	knownbug.ExpectFailure(t, "crash-restart-ends-channel", violation)
}

func TestSecondRestartDuringTheSearchIsNoOutage(t *testing.T) {
	f := newAnonymousFixture(t)
	f.receive(f.submit("a"))
	f.runUntil(11)
	for _, uptimeRounds := range []int{15, 21} {
		f.round++
		f.restartSlowly()
		f.runUntil(f.round + uptimeRounds)
	}
	var violation error
	if f.submit("a"); f.stored.Channels[0].OutageBits != 0 {
		violation = fmt.Errorf("two restarts of 2 s cost %v bits", f.stored.Channels[0].OutageBits)
	}
	knownbug.ExpectFailure(t, "crash-restart-ends-channel", violation)
}
