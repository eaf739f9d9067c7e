package sender_test

import (
	"errors"
	"testing"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

var nextInChannel = outbox.Submission{Payload: tip, Channel: "a"}

// catchUp fetches all checkpoints, and waits until earlier attempts would have come back.
func (f *fixture) catchUp() {
	f.fetchCheckpoints(f.directory.checkpoints...)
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
	f.Inbox = inbox.New(inbox.Config{Roster: f.Roster, Log: f.log, Counters: &counter.Set{}})
	f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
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

func TestUnknownSuccessorInTheChainEndsAllStoredChannels(t *testing.T) {
	for name, prepare := range map[string]func(f *fixture, backup outbox.Snapshot, sent []*message.Message){
		"catch-up brings the broadcasts": func(f *fixture, backup outbox.Snapshot, sent []*message.Message) {
			f.restore(backup, sent...)
		},
		"only the outbox is old": func(f *fixture, backup outbox.Snapshot, _ []*message.Message) {
			f.stored = backup
			f.restart()
		},
		"a crash interrupts the search": func(f *fixture, backup outbox.Snapshot, sent []*message.Message) {
			f.restore(backup, sent[0])
			f.publishCheckpoint()
			f.runUntil(f.round + 30)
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
			f.submit("other")
			backup := f.stored
			sent := []*message.Message{first, f.deliver(true), f.deliver(true)}
			prepare(f, backup, sent)
			f.assertBusy(nextInChannel)
			f.catchUp()
			f.assertEnded("a", "restored")
			f.assertEnded("other", "restored")
		})
	}
}

func TestStoredChannelIsBusyUntilTheChainIsSearched(t *testing.T) {
	f := newFixture(t)
	f.deliver(true)
	f.signCheckpoint(f.signForeignMessage())
	f.restart()
	f.publishCheckpoint()
	f.runUntil(f.round + 60)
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
	f.fetchCheckpoints(f.directory.checkpoints...)
	f.runUntil(f.round + treeRounds + retryRounds - 1)
	f.assertBusy(nextInChannel)
	f.receive(inFlight)
	f.runUntil(f.round + 1)
	f.assertEnded("a", "restored")
}

func TestSnapshotOfTheFirstFileVersionResumes(t *testing.T) {
	f := newFixture(t)
	last := f.deliver(true)
	f.log.RetainLast(0)
	f.stored.CurrentUntil = 0
	f.stored.Channels = append(f.stored.Channels, outbox.Channel{Name: "old", Last: message.Reference{Sequence: 32}})
	f.restart()
	f.runUntil(f.round + 1)
	f.assertOnlyDigest(f.stored.Channels[1])
	f.assertRefused(outbox.Submission{Payload: tip, Channel: "old"}, outbox.ErrChannelExhausted)
	f.catchUp()
	f.assertContinuesAfter(last)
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
			f.receive(sent)
			f.confirmSpread()
			f.runUntil(60)
			f.assertState(sent, outbox.StateAccepted)
			f.assertAttempts(sent, 1, 2)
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
	f.runUntil(f.round + 3) // The earlier process's slots may have been extended.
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

func TestUpgradedChannelAwaitsTheEntriesThatTheImportLacks(t *testing.T) {
	f := newFixture(t)
	accepted := f.deliver(true)
	old, config := f.stored, f.Config
	old.Epoch, old.ScannedEnd, old.Channels[0].Listed, old.Records = 0, 0, outbox.ChannelListing{}, nil
	f.resetNetwork()
	f.stored, f.log = old, memorylog.New(2)
	for range f.Roster.Parameters.MaxBroadcastRate { // These take 16 s to be offered.
		f.log.AppendMessage(f.signForeignMessage(), f.getTime().Network)
	}
	f.log.AppendMessage(accepted, f.getTime().Network)
	f.log.SetProgress(&inbox.Progress{LogEnd: f.log.End(), Migrated: inbox.Migrated{LogEnd: f.log.End()}}, true)
	f.log.Sync()
	f.Inbox = inbox.New(inbox.Config{Roster: f.Roster, Log: f.log, Counters: &counter.Set{}})
	f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
	f.start(config)
	for range 30 {
		for _, entry := range f.Inbox.ListEntries(0) {
			offered, _ := f.Inbox.ReadEntry(entry)
			f.directory.pool = append(f.directory.pool, offered)
		}
		f.confirmSpread()
		f.runUntil(f.round + 1)
	}
	f.assertContinuesAfter(accepted)
}

// A client has seen the acceptance of the later broadcasts, so only the first has a record after the restart.
func TestRelistingOfAChannelIsNotTakenForAFork(t *testing.T) {
	f, feed := newFixture(t), outbox.Submission{Payload: tip, Channel: "a", IsUnlimited: true}
	accepted := f.submitMany(feed, 3)
	f.assertAcceptedOnReturn(accepted...)
	pending := f.submitMany(feed, 1)[0]
	f.stored = *f.stored.Conceal(func(id message.ID) bool { return id != accepted[0].ID() })
	f.signEpoch(chain.Header{})
	f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
	f.restart()
	for _, relisted := range accepted {
		f.publishCheckpoint(relisted)
		f.runUntil(f.round + 1)
	}
	f.assertAcceptedOnReturn(pending)
	f.assertContinuesAfter(pending)
}

func TestRestartAfterAVoidListingFailsNoSuccessorOfAValidOne(t *testing.T) {
	f := newFixture(t)
	f.deliver(true)
	base, positions := f.directory.header, f.directory.positions
	pending := f.submitMany(nextInChannel, 2)
	f.publishCheckpoint(pending[0])
	f.runUntil(f.round + 1)
	f.signEpoch(base)
	delete(positions, pending[0].ID())
	f.directory.positions = positions
	f.Inbox.HandleEpoch(f.getTime(), f.directory.epoch)
	f.restart()
	f.runWithCheckpoints(60)
	if f.assertState(pending[1], outbox.StatePending); f.IsCheckingChannels() {
		t.Error("one undecided channel keeps the whole node from being ready")
	}
	f.assertAcceptedOnReturn(pending...)
	f.assertContinuesAfter(pending[1])
}

func TestUpgradedChannelWithoutAPendingBroadcastEndsIfItsLastOneWasNotImported(t *testing.T) {
	f := newFixture(t)
	f.deliver(true)
	old := f.stored
	old.Epoch, old.ScannedEnd, old.Channels[0].Listed = 0, 0, outbox.ChannelListing{}
	f.resetNetwork()
	f.restore(old)
	f.runWithCheckpoints(2 * decisionRound)
	f.assertEnded("a", "no record")
}
