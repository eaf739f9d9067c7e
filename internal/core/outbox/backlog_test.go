package outbox_test

import (
	"testing"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// storeRemovedBacklog returns count broadcasts of a feed that retention has removed before they spread.
func (f *fixture) storeRemovedBacklog(count int) []*message.Message {
	backlog := f.submitMany(inFeed, count)
	for _, released := range f.TakeReleases(f.getTime()) {
		f.receive(released)
	}
	f.log.RetainLast(0)
	f.runUntil(acceptRound)
	return backlog
}

func TestUnconfirmableBroadcastsFailOnceASuccessorHasSpread(t *testing.T) {
	f := newFixture(t)
	backlog := f.storeRemovedBacklog(120)
	next := f.submitMany(inFeed, 1)[0]
	f.TakeReleases(f.getTime())
	f.receive(next)
	f.runUntil(f.round + acceptRound)
	f.assertState(backlog[119], outbox.StatePending)
	f.assertAcceptedOnReturn(next)
	f.assertState(backlog[119], outbox.StateFailed)
	for _, record := range f.stored.Records {
		if record.Message != nil {
			t.Fatalf("sequence %d is kept although a successor is accepted", record.Receipt.Sequence)
		}
	}
}

func TestRepeatsOfAFeedShareCells(t *testing.T) {
	f := newFixture(t)
	f.storeRemovedBacklog(120)
	for range 2 * burstSize {
		if content := f.TakeAttempt(f.buildOffer()); len(content.Successors) != 7 {
			t.Fatalf("the cell has %d successors; expected 7", len(content.Successors))
		}
	}
}

func TestUnconfirmableBroadcastsDoNotMakeOtherFeedsBusy(t *testing.T) {
	f := newFixture(t)
	f.storeRemovedBacklog(256)
	other := outbox.Submission{Payload: tip, Channel: "other", IsPublic: true}
	f.submitMany(other, 256)
	f.assertBusy(other)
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

func TestLastBurstsOfARemovedBroadcastComeWithThoseOfAnEarlierFailedOne(t *testing.T) {
	f := newFixture(t)
	failed := f.removeBeforeSpread(inUnlimitedChannel, 1)[0]
	f.runUntil(100)
	f.assertState(failed, outbox.StateFailed)
	clear(f.attemptRounds)
	successor := f.removeBeforeSpread(inUnlimitedChannel, 1)[0]
	f.runUntil(200)
	f.assertSent(failed, successor)
	f.assertState(successor, outbox.StateFailed)
}
