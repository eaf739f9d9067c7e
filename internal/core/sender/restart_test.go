package sender_test

import (
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/seedtest"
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
	f.assertAttempts(pending, f.round)
	f.restart()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
}

// signSequenceTwice returns a broadcast that colluders have withheld, and one that a restored machine signs in its place.
func (f *fixture) signSequenceTwice() (withheld, second *message.Message) {
	first := f.deliver(true)
	backup := f.stored
	withheld = f.submitMany(outbox.Submission{Payload: []byte("other"), Channel: "a"}, 1)[0]
	f.restore(backup, first)
	f.catchUp()
	return withheld, f.submit("a")
}

func TestBroadcastWhoseSequenceIsTakenFailsWithItsSuccessors(t *testing.T) {
	for name, reveal := range map[string]func(f *fixture, withheld, second *message.Message){
		"listing":   func(f *fixture, withheld, _ *message.Message) { f.publishCheckpoint(withheld) },
		"rejection": func(f *fixture, _, second *message.Message) { f.rejectMessage(second, chain.ReasonSequenceTaken) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			withheld, second := f.signSequenceTwice()
			successor := f.submit("a")
			reveal(f, withheld, second)
			f.runUntil(f.round + acceptRound)
			f.assertState(second, outbox.StateFailed)
			f.assertState(successor, outbox.StateFailed)
			f.assertEnded("a", "restored")
		})
	}
}

func TestSequenceThatWasSignedTwiceIsNotDeliveredWhileTheDirectoriesAreDown(t *testing.T) {
	f := newFixture(t)
	withheld, second := f.signSequenceTwice()
	logEnd := f.log.End()
	f.receive(second)
	f.receive(withheld)
	if f.runUntil(f.round + 30); f.log.End() != logEnd {
		t.Errorf("%d messages with sequence %d are delivered; expected 0", f.log.End()-logEnd, second.Sequence())
	}
}

func TestSequenceIsDeliveredOnceIfTheChainListsTheOtherBranch(t *testing.T) {
	f := newFixture(t)
	withheld, second := f.signSequenceTwice()
	logEnd := f.log.End()
	f.receive(withheld)
	f.runUntil(f.round + 30)
	f.receive(second)
	f.publishCheckpoint(second)
	if f.runUntil(f.round + 30); f.log.End() != logEnd+1 || f.log.GetMessage(logEnd) != second {
		t.Errorf("%d messages with sequence %d are delivered; expected only the listed one", f.log.End()-logEnd, second.Sequence())
	}
}

func TestSearchWaitsForTheAttemptsOfARosterThatIsActivatedAfterTheStart(t *testing.T) {
	f := newFixture(t)
	first := f.deliver(true)
	backup := f.stored
	inFlight := f.submit("a")
	f.restore(backup, first)
	f.SetRoster(rostertest.NewNetwork(t, 4, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.RetryDelayMs = 20_000
	}).Roster)
	f.catchUp()
	f.assertBusy(nextInChannel)
	f.receive(inFlight)
	f.runUntil(f.round + 20)
	f.assertEnded("a", "restored")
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

// restartSlowly restarts with the release delay of a quiet network's windows.
func (f *fixture) restartSlowly() {
	now := f.getTime()
	f.Sender = sender.New(f.Config, f.stored, now.Local, now.Local.Add(16*time.Second))
	f.SetConditions(ready)
}

func TestWaitAfterAShortRestartIsNoOutage(t *testing.T) {
	f := newAnonymousFixture(t)
	f.receive(f.submit("a"))
	f.runUntil(11)
	f.round += 2
	f.restartSlowly()
	f.runUntil(34)
	if f.submit("a"); f.getExtraBits(0) != 0 {
		t.Errorf("a restart of 2 s cost %v bits", f.getExtraBits(0))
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
	if f.submit("old"); f.getExtraBits(0) == 0 || f.getExtraBits(1) != 0 {
		t.Errorf("the stored channel was charged %v bits and the new one %v", f.getExtraBits(0), f.getExtraBits(1))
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

// measureCrashCharge returns the extra bits of a new channel after a crash in crashRound and an outage of outageRounds.
func (f *fixture) measureCrashCharge(crashRound, outageRounds int) float32 {
	f.round = 0
	f.resetNetwork()
	f.receive(f.submit("a"))
	f.runUntil(crashRound)
	f.round += outageRounds - 1
	f.restartSlowly()
	f.runUntil(f.round + 21)
	f.submit("a")
	return f.getExtraBits(0)
}

func TestCrashIsChargedByTheDurationOfItsOutageAtAnyAgeOfTheCheckpoint(t *testing.T) {
	f := newAnonymousFixture(t)
	for outageRounds, isChargeExpected := range seedtest.IterateMap(map[int]bool{10: false, 14: false, 15: true}) {
		for crashRound := 10; crashRound < 20; crashRound++ {
			if bits := f.measureCrashCharge(crashRound, outageRounds); (bits != 0) != isChargeExpected {
				t.Errorf("a crash in round %d with an outage of %d s cost %v bits", crashRound, outageRounds, bits)
			}
		}
	}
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
	if f.submit("a"); f.getExtraBits(0) != 0 {
		t.Errorf("two restarts of 2 s cost %v bits", f.getExtraBits(0))
	}
}
