package sender_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func (f *fixture) closeChannel(name string) outbox.ClosureID {
	f.t.Helper()
	id, err := f.CloseChannel(name)
	if err != nil {
		f.t.Fatal(err)
	}
	return id
}

func (f *fixture) assertClosures(expected ...outbox.Closure) {
	f.t.Helper()
	if actual := f.TakeClosures(); !slices.Equal(actual, expected) {
		f.t.Fatalf("the closures are %+v; expected %+v", actual, expected)
	}
}

func (f *fixture) assertOnlyDigest(stored outbox.Channel) {
	f.t.Helper()
	expected := outbox.Channel{NameDigest: stored.NameDigest}
	for _, record := range f.stored.Records {
		if record.Receipt.Tag == stored.Tag {
			expected.Tag = stored.Tag // the record has it anyway
		}
	}
	if stored != expected || stored.NameDigest.Salt == [16]byte{} {
		f.t.Errorf("the exhausted channel is stored as %+v; expected only a salted digest", stored)
	}
}

func TestClosedChannelIsErasedAndItsPendingBroadcastIsAccepted(t *testing.T) {
	f := newFixture(t)
	pending, other := f.submit("a"), f.submit("b")
	id := f.closeChannel("a")
	f.assertClosures()
	f.store()
	f.assertClosures(outbox.Closure{ID: id, IsStored: true, PendingCount: 1})
	f.restart()
	if actual, expected := f.ListChannels(), (outbox.ChannelSummary{Name: "b", Tag: other.Tag(), Sequence: 1, Remaining: channelLength - 1}); len(actual) != 1 || actual[0] != expected {
		t.Errorf("the channels are %+v; expected only %+v", actual, expected)
	}
	if _, err := f.CloseChannel("a"); !errors.Is(err, outbox.ErrUnknownChannel) {
		t.Errorf("the second closure returned %v", err)
	}
	if reopened := f.submit("a"); reopened.Tag() == pending.Tag() || reopened.Sequence() != 1 {
		t.Errorf("the reused name continues the closed channel, at sequence %d", reopened.Sequence())
	}
	f.receive(pending)
	f.confirmSpread()
	f.runUntil(acceptRound)
	f.assertState(pending, outbox.StateAccepted)
}

func TestFailedWriteLeavesChannelsOpenAndReportsEveryClosure(t *testing.T) {
	f := newFixture(t)
	first := f.submit("a")
	f.submit("b")
	inWrite := f.closeChannel("a")
	f.TakeWrite(f.getTime().Local)
	afterWrite := f.closeChannel("b")
	f.stage(outbox.Submission{Payload: tip, Channel: "a"})
	f.HandleWritten(f.getTime().Local, false)
	f.assertClosures(outbox.Closure{ID: inWrite, PendingCount: 1}, outbox.Closure{ID: afterWrite, PendingCount: 1})
	if next := f.submit("a"); next.PredecessorID() != first.ID() || len(f.stored.Channels) != 2 {
		t.Errorf("%d channels are stored, and the next broadcast has sequence %d", len(f.stored.Channels), next.Sequence())
	}
}

func TestClosureDuringAWriteWaitsForTheNextWrite(t *testing.T) {
	f := newFixture(t)
	f.stage(outbox.Submission{Payload: tip, Channel: "a"})
	f.TakeWrite(f.getTime().Local)
	id := f.closeChannel("a")
	f.HandleWritten(f.getTime().Local, true)
	f.assertClosures()
	f.store()
	f.assertClosures(outbox.Closure{ID: id, IsStored: true, PendingCount: 1})
}

func TestExhaustedChannelLosesItsTagWithItsLastRecordAndCanBeClosed(t *testing.T) {
	f := newFixture(t)
	for range channelLength {
		f.receive(f.submit("a"))
	}
	f.confirmSpread()
	f.runUntil(30 + int(outbox.AcceptedReceiptLifetime/time.Second))
	if expected := (outbox.ChannelSummary{Name: "a", Sequence: channelLength}); f.ListChannels()[0] != expected {
		t.Errorf("the exhausted channel is listed as %+v", f.ListChannels()[0])
	}
	f.assertOnlyDigest(f.stored.Channels[0])
	f.restart()
	f.assertRefused(nextInChannel, outbox.ErrChannelExhausted)
	f.assertRefused(outbox.Submission{Payload: tip, Channel: "a", IsNewChannel: true}, outbox.ErrChannelExists)
	f.closeChannel("a")
	if reopened := f.submit("a"); reopened.Sequence() != 1 {
		t.Errorf("the reused name starts at sequence %d", reopened.Sequence())
	}
}

func TestLowerLengthLimitErasesAChannel(t *testing.T) {
	f := newFixture(t)
	f.submit("a")
	f.SetRoster(rostertest.NewNetwork(t, 4, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.MaxChannelLength = 1
	}).Roster)
	f.runUntil(1)
	f.assertOnlyDigest(f.stored.Channels[0])
}

// A full disk fails only the writes that have new broadcasts.
func TestClosureOutlastsAWriteThatFailsForANewBroadcast(t *testing.T) {
	f := newFixture(t)
	f.submit("a")
	f.stage(outbox.Submission{Payload: tip, Channel: "a"})
	first, err := f.CloseChannel("a")
	f.TakeWrite(f.getTime().Local)
	repeat, repeatErr := f.CloseChannel("a")
	if err := errors.Join(err, repeatErr); err != nil {
		t.Fatal(err)
	}
	f.HandleWritten(f.getTime().Local, false)
	f.store()
	expected := []outbox.Closure{{ID: first, IsStored: true, PendingCount: 1}, {ID: repeat, IsStored: true, PendingCount: 1}}
	if actual := f.TakeClosures(); !slices.Equal(actual, expected) || len(f.stored.Channels) > 0 || len(f.stored.Records) != 1 {
		t.Errorf("the closures are %+v with %d stored channels and %d records; expected %+v with 0 and 1", actual, len(f.stored.Channels), len(f.stored.Records), expected)
	}
}
