package outbox_test

import (
	"errors"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

var nextInChannel = outbox.Submission{Payload: tip, Channel: "a"}

// catchUp makes the log complete, and waits until earlier attempts would have come back.
func (f *fixture) catchUp() {
	progress := f.log.Progress()
	progress.CompleteUntil = f.getTime().Network
	f.log.SetProgress(progress)
	f.runUntil(f.round + treeRounds + retryRounds)
}

// deliver returns an accepted broadcast of channel "a".
func (f *fixture) deliver(isUnlimited bool) *message.Message {
	f.t.Helper()
	f.stage(outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: isUnlimited})
	f.store()
	sent := f.stored.Records[len(f.stored.Records)-1].Message
	f.runUntil(f.round + burstSize)
	f.receive(sent)
	f.confirmSpread()
	f.runUntil(f.round + acceptRound)
	f.assertState(sent, outbox.StateAccepted)
	return sent
}

// restore restarts from backup, with a log that has only logged.
func (f *fixture) restore(backup outbox.Snapshot, logged ...*message.Message) {
	config := f.Config
	f.stored, f.log = backup, memorylog.New(2)
	config.Log, config.Inbox = f.log, inbox.New(f.log, f.Roster.Parameters, &counter.Set{})
	f.start(config)
	for _, earlier := range logged {
		f.receive(earlier)
	}
}

func (f *fixture) assertBusy(submission outbox.Submission) {
	f.t.Helper()
	if _, err := f.Submit(f.getTime().Network, submission); !errors.As(err, new(*outbox.BusyError)) {
		f.t.Fatalf("round %d: the submission returned %v; expected busy", f.round, err)
	}
}

func (f *fixture) assertContinuesAfter(last *message.Message) {
	f.t.Helper()
	if next := f.submit("a"); next.PredecessorID() != last.ID() {
		f.t.Fatalf("the channel continues with sequence %d; expected the successor of %d", next.Sequence(), last.Sequence())
	}
}

func TestRestoredChannelContinuesAfterItsLastLoggedBroadcast(t *testing.T) {
	for name, prepare := range map[string]func(f *fixture, backup outbox.Snapshot, sent []*message.Message){
		"catch-up brings the broadcasts": func(f *fixture, backup outbox.Snapshot, sent []*message.Message) {
			f.restore(backup, sent...)
		},
		"only the outbox is old": func(f *fixture, backup outbox.Snapshot, _ []*message.Message) {
			f.stored = backup
			f.restart()
		},
		"a crash interrupts the search": func(f *fixture, backup outbox.Snapshot, sent []*message.Message) {
			f.restore(backup, sent[:2]...)
			f.runUntil(f.round + 30)
			f.receive(sent[2])
			f.restart()
		},
		"every second read fails": func(f *fixture, backup outbox.Snapshot, sent []*message.Message) {
			f.restore(backup, sent...)
			readCount := 0
			f.log.SetReadFault(func() bool { readCount++; return readCount%2 == 1 })
		},
		"a write fails": func(f *fixture, backup outbox.Snapshot, sent []*message.Message) {
			f.restore(backup, sent...)
			f.Tick(f.getTime())
			f.TakeWrite(f.getTime().Local)
			f.HandleWritten(f.getTime().Local, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			first := f.deliver(true)
			backup := f.stored
			sent := []*message.Message{first, f.deliver(true), f.deliver(true)}
			prepare(f, backup, sent)
			f.assertBusy(nextInChannel)
			f.catchUp()
			f.assertContinuesAfter(sent[2])
		})
	}
}

func TestRestoredChannelKeepsItsLengthLimit(t *testing.T) {
	f := newFixture(t)
	first := f.deliver(false)
	backup := f.stored
	f.restore(backup, first, f.deliver(false), f.deliver(false))
	f.catchUp()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
}

func TestRestoredChannelIsBusyUntilTheLogIsComplete(t *testing.T) {
	f := newFixture(t)
	f.deliver(true)
	f.restart()
	f.runUntil(f.round + 60)
	f.assertBusy(nextInChannel)
	f.SetConditions(outbox.Conditions{IsBacklogged: true, BurstSize: burstSize, AdmissionProbability: 1})
	f.catchUp()
	f.assertBusy(nextInChannel)
	f.submit("")
	f.submit("new")
	f.submit("new")
	if !f.IsCheckingChannels() {
		t.Error("IsCheckingChannels is false while a channel is busy")
	}
}

func TestRestoredChannelWaitsForAnAttemptInFlight(t *testing.T) {
	f := newFixture(t)
	first := f.deliver(true)
	backup := f.stored
	inFlight := f.submit("a")
	f.restore(backup, first)
	f.log.SetProgress(inbox.Progress{CompleteUntil: f.getTime().Network})
	f.runUntil(f.round + treeRounds + retryRounds - 1)
	f.assertBusy(nextInChannel)
	f.receive(inFlight)
	f.runUntil(f.round + 1)
	f.assertContinuesAfter(inFlight)
}

func TestRestoredChannelEndsIfItsBroadcastsMayBeHidden(t *testing.T) {
	for name, hide := range map[string]func(f *fixture, second, third *message.Message){
		"time gap": func(f *fixture, _, _ *message.Message) {
			f.log.SetProgress(inbox.Progress{MissedUntil: f.getTime().Network})
		},
		"retention before the search": func(f *fixture, second, _ *message.Message) {
			f.receive(second)
			f.log.RetainLast(0)
		},
		"retention during the search": func(f *fixture, second, _ *message.Message) {
			f.Tick(f.getTime())
			f.receive(second)
			f.log.RetainLast(0)
		},
		"orphan": func(f *fixture, _, third *message.Message) { f.receive(third) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			first := f.deliver(true)
			backup := f.stored
			second, third := f.deliver(true), f.deliver(true)
			f.restore(backup, first)
			hide(f, second, third)
			f.catchUp()
			f.restart()
			f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
		})
	}
}

func TestIdleChannelSurvivesRetentionGapsAndARestart(t *testing.T) {
	f := newFixture(t)
	last := f.deliver(true)
	other := newFixture(t)
	other.submit("")
	f.runUntil(100)
	f.receive(other.submit(""))
	f.log.SetProgress(inbox.Progress{MissedUntil: f.getTime().Network.Add(-time.Second)})
	f.runUntil(120)
	f.log.RetainLast(0)
	f.restart()
	f.catchUp()
	f.assertContinuesAfter(last)
}

func TestPendingBroadcastOfARestoredOutbox(t *testing.T) {
	f := newFixture(t)
	first := f.deliver(true)
	olderBackup := f.stored
	pending := f.submit("a")
	backup := f.stored
	successor := f.submit("a")

	t.Run("is accepted without a new attempt if it was delivered", func(*testing.T) {
		f.restore(backup, first, pending, successor)
		f.confirmSpread()
		f.catchUp()
		f.runUntil(f.round + acceptRounds)
		f.assertState(pending, outbox.StateAccepted)
		f.assertAttempts(pending)
		f.assertContinuesAfter(successor)
	})
	t.Run("fails without an attempt if another broadcast has its sequence", func(*testing.T) {
		f.restore(olderBackup, first)
		f.catchUp()
		f.stage(outbox.Submission{Payload: []byte("other"), Channel: "a"})
		f.store()
		f.restore(backup, first, f.stored.Records[len(f.stored.Records)-1].Message)
		f.catchUp()
		f.assertState(pending, outbox.StateFailed)
		f.assertAttempts(pending)
		f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
	})
}

func TestSnapshotOfTheFirstFileVersionResumes(t *testing.T) {
	f := newFixture(t)
	last := f.deliver(true)
	f.log.RetainLast(0)
	f.log.SetProgress(inbox.Progress{CompleteUntil: f.getTime().Network, MissedUntil: 1})
	f.stored.CurrentUntil = 0
	f.stored.Channels = append(f.stored.Channels, outbox.Channel{Name: "old", Last: message.Reference{Sequence: 32}})
	f.restart()
	f.store()
	f.assertOnlyDigest(f.stored.Channels[1])
	f.assertRefused(outbox.Submission{Payload: tip, Channel: "old"}, outbox.ErrChannelExhausted)
	f.catchUp()
	f.assertContinuesAfter(last)
}

func TestEarlierTimeGapDoesNotFailABroadcastAfterARestart(t *testing.T) {
	f := newFixture(t)
	f.runUntil(100)
	progress := inbox.Progress{MissedUntil: f.getTime().Network.Add(-time.Second)}
	f.log.SetProgress(progress)
	sent := f.submit("")
	f.restart()
	f.runUntil(f.round + 1)
	f.receive(sent)
	progress.SpreadEnd = f.log.End()
	f.log.SetProgress(progress)
	f.runUntil(f.round + acceptRound)
	f.assertState(sent, outbox.StateAccepted)
	if f.stored.CurrentUntil != 0 || f.stored.Records[0].SubmittedAt != clock.Network(0) {
		t.Errorf("the snapshot %+v keeps a time of the accepted broadcast", f.stored)
	}
}

func TestFailedReadsOnlyDelayAcceptance(t *testing.T) {
	for firstFailure := range 40 {
		for _, failureCount := range []int{1, 30} {
			f, readCount := newFixture(t), 0
			f.log.SetReadFault(func() bool {
				readCount++
				return readCount > firstFailure && readCount <= firstFailure+failureCount
			})
			sent := f.submit("a")
			f.runUntil(burstSize)
			f.log.AppendMessage(sent, f.getTime().Network)
			f.log.Sync()
			f.confirmSpread()
			f.runUntil(60)
			f.assertState(sent, outbox.StateAccepted)
			f.assertAttempts(sent, 1, 2)
		}
	}
}

func TestRestoredChannelStaysEndedByItsLastBroadcast(t *testing.T) {
	for _, isUnlimited := range []bool{false, true} {
		f := newFixture(t)
		first := f.deliver(isUnlimited)
		backup := f.stored
		f.stage(outbox.Submission{Payload: tip, Channel: "a", IsLast: true})
		f.store()
		f.restore(backup, first, f.stored.Records[len(f.stored.Records)-1].Message)
		f.catchUp()
		if _, err := f.Submit(f.getTime().Network, nextInChannel); !errors.Is(err, outbox.ErrChannelExhausted) {
			t.Errorf("isUnlimited %t: a submission after the last broadcast returned %v; expected %v",
				isUnlimited, err, outbox.ErrChannelExhausted)
		}
	}
}

// restartWithLengthLimit starts from a roster whose max_channel_length is limit.
func (f *fixture) restartWithLengthLimit(limit uint32) {
	config := f.Config
	config.Roster = rostertest.NewNetwork(f.t, 4, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.MaxChannelLength = limit
	}).Roster
	f.start(config)
	f.runUntil(f.round + 1)
}

// A process starts from the previous roster, and a restored disk may lack the present one.
func TestOutdatedLengthLimitAtStartEndsNoChannel(t *testing.T) {
	f := newFixture(t)
	first, present := f.deliver(false), f.Roster
	f.restartWithLengthLimit(1)
	f.assertBusy(nextInChannel)
	if listed := f.ListChannels(); listed[0].Remaining == 0 {
		t.Errorf("the channels are %+v; expected one that is not exhausted", listed)
	}
	f.SetRoster(present)
	f.catchUp()
	f.assertContinuesAfter(first)
}

func TestLowerLengthLimitAtStartErasesAChannelAfterTheSearch(t *testing.T) {
	f := newFixture(t)
	f.deliver(false)
	f.restartWithLengthLimit(1)
	f.catchUp()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
	f.assertOnlyDigest(f.stored.Channels[0])
}

func TestLaterRosterExtendsNoExhaustedChannelOfTheFirstFileVersion(t *testing.T) {
	f := newFixture(t)
	f.deliver(false)
	present := f.Roster
	f.stored.CurrentUntil = 0
	f.restartWithLengthLimit(1)
	f.SetRoster(present)
	f.catchUp()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
}
