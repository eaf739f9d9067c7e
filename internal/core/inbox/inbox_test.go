package inbox_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/propertytest"
)

const (
	hour          = message.Hour(500_000)
	lifetimeHours = 2
)

type fixture struct {
	*inbox.Inbox
	log      *memorylog.Log
	counters counter.Set
	now      clock.Instant
}

func newFixture() *fixture {
	f := &fixture{log: memorylog.New(1)}
	f.restart()
	f.setTime(hour.Start())
	return f
}

func newChannel(name string) *messagetest.Channel {
	return messagetest.NewChannel(keys.NetworkID{}, name)
}

func (f *fixture) restart() {
	f.log.Sync()
	f.Inbox = inbox.New(f.log, roster.Parameters{Scalars: roster.Scalars{MessageLifetimeHours: lifetimeHours}}, &f.counters)
}

func (f *fixture) setTime(now clock.Network) {
	f.now = clock.Instant{Local: clock.Local(now), Network: now}
	f.Expire(now)
	f.log.Sync()
}

func (f *fixture) assertAdd(t *testing.T, expected inbox.Result, messages ...*message.Message) {
	t.Helper()
	for _, added := range messages {
		if actual := f.Add(f.now, added); actual != expected {
			t.Fatalf("sequence %d of hour %d gave result %d; expected %d", added.Sequence(), added.Hour(), actual, expected)
		}
	}
}

// readLog returns all entries, with nil for a gap.
func (f *fixture) readLog() []*message.Message {
	var entries []*message.Message
	for position := range f.log.End() {
		entries = append(entries, f.log.GetMessage(position))
	}
	return entries
}

func (f *fixture) assertLog(t *testing.T, expected ...*message.Message) {
	t.Helper()
	if actual := f.readLog(); !slices.Equal(actual, expected) {
		t.Fatalf("the log is %v; expected %v", actual, expected)
	}
}

func TestAnyArrivalOrderDeliversEachMessageOnceAfterItsPredecessor(t *testing.T) {
	trunk := newChannel("forked")
	messages := trunk.SignMany(hour, 3)
	branch := *trunk
	messages = slices.Concat(messages, trunk.SignMany(hour, 2), newChannel("other").SignMany(hour, 4),
		[]*message.Message{branch.Sign(hour, "fork"), branch.Sign(hour+1, "after the fork")})
	propertytest.Check(t, func(t *rapid.T) {
		f := newFixture()
		for _, added := range rapid.Permutation(slices.Repeat(messages, 2)).Draw(t, "arrivals") {
			if f.Add(f.now, added); rapid.IntRange(0, 9).Draw(t, "restarts") == 9 {
				f.restart()
			}
		}
		for _, added := range messages {
			f.Add(f.now, added) // as neighbors offer again what a restart has dropped
		}
		isDelivered := map[message.ID]bool{}
		for _, delivered := range f.readLog() {
			if isDelivered[delivered.ID()] || delivered.HasPredecessor() && !isDelivered[delivered.PredecessorID()] {
				t.Fatalf("sequence %d is repeated or precedes its predecessor", delivered.Sequence())
			}
			isDelivered[delivered.ID()] = true
		}
		if len(isDelivered) != len(messages) {
			t.Fatalf("delivered %d of %d messages", len(isDelivered), len(messages))
		}
	})
}

func TestOrphansWaitForTheFirstMissingPredecessor(t *testing.T) {
	f, chain := newFixture(), newChannel("a").SignMany(hour, 3)
	f.assertAdd(t, inbox.ResultOrphaned, chain[2], chain[1])
	f.assertAdd(t, inbox.ResultDuplicate, chain[2])
	awaited := f.GetOrphan(f.GetKey(chain[1].Fingerprint())).Predecessor
	if f.GetOrphan(f.GetKey(awaited)) != nil || awaited != chain[0].Fingerprint() {
		t.Error("expected the orphans to await the first message")
	}
	f.assertAdd(t, inbox.ResultDelivered, chain[0])
	f.assertLog(t, chain...)
	if f.readOrphan(0) != chain[2] || f.readOrphan(1) != chain[1] || f.readOrphan(2) != nil {
		t.Error("expected delivered orphans to stay readable by their number")
	}
}

func TestMessageIsDeliverableFromTheHourBeforeUntilItsExpiry(t *testing.T) {
	expiry := (hour + 1 + lifetimeHours).Start()
	for now, expected := range map[clock.Network]inbox.Result{
		(hour - 1).Start() - 1: inbox.ResultDeferred, (hour - 1).Start(): inbox.ResultDelivered,
		expiry - 1: inbox.ResultDelivered, expiry: inbox.ResultRejected,
	} {
		f := newFixture()
		f.setTime(now)
		if f.assertAdd(t, expected, newChannel("a").Sign(hour, "tip")); f.GetExpiry(hour) != expiry {
			t.Errorf("GetExpiry returned %d; expected %d", f.GetExpiry(hour), expiry)
		}
	}
}

func TestForgottenMessageIsNotDeliveredAgainEvenIfTheClockStepsBack(t *testing.T) {
	f, delivered := newFixture(), newChannel("a").Sign(hour, "tip")
	f.assertAdd(t, inbox.ResultDelivered, delivered)
	f.log.Sync()
	f.log.RetainLast(0)
	f.assertAdd(t, inbox.ResultDuplicate, delivered)
	f.setTime((hour + 10).Start())
	f.restart()
	f.setTime(hour.Start())
	f.assertAdd(t, inbox.ResultRejected, delivered)
}

func TestExpiredPredecessorGivesAGapOnlyIfItWasNeverDelivered(t *testing.T) {
	f, lost, kept := newFixture(), newChannel("lost"), newChannel("kept")
	expired, early, delivered := lost.Sign(hour, "expires"), lost.Sign(hour+1, "waits"), kept.Sign(hour, "delivered")
	f.assertAdd(t, inbox.ResultDelivered, delivered)
	f.assertAdd(t, inbox.ResultOrphaned, early)
	f.setTime(f.GetExpiry(hour))
	late := kept.Sign(hour+lifetimeHours, "follows")
	f.assertAdd(t, inbox.ResultDelivered, late)
	f.assertAdd(t, inbox.ResultRejected, expired)
	f.assertLog(t, delivered, nil, early, late)
	if gap, _ := f.log.ReadGap(1); gap != (inbox.Gap{Tag: expired.Tag(), Sequence: 1, Hour: hour}) {
		t.Errorf("the gap is %+v", gap)
	}
}

func TestExpiredOrphansAreDropped(t *testing.T) {
	f, chain := newFixture(), newChannel("a").SignMany(hour, 3)
	f.assertAdd(t, inbox.ResultOrphaned, chain[1:]...)
	f.setTime(f.GetExpiry(hour))
	if f.assertLog(t); f.readOrphan(0) != nil || f.readOrphan(1) != nil {
		t.Error("an expired orphan is still held")
	}
}

func TestSkippedMessagesAreNeverDeliveredLaterEvenAfterARestart(t *testing.T) {
	f, chain := newFixture(), newChannel("a").SignMany(hour, 6)
	f.assertAdd(t, inbox.ResultOrphaned, chain[1], chain[4], chain[3])
	_, _ = f.SkipMessage(f.now.Network, f.GetKey(chain[2].Fingerprint()))
	f.assertAdd(t, inbox.ResultRejected, chain[0], chain[2])
	_, _ = f.SkipMessage(f.now.Network, f.GetKey(chain[0].Fingerprint())) // must not release chain[1]
	f.restart()
	f.setTime(f.now.Network)
	f.assertAdd(t, inbox.ResultRejected, chain[:3]...)
	f.assertAdd(t, inbox.ResultDelivered, chain[5])
	f.assertLog(t, nil, chain[3], chain[4], chain[5])
}

func TestFullOrphanSetEvictsOnlyOldOrphansAndLosesNothing(t *testing.T) {
	f, channel := newFixture(), newChannel("a")
	chain := []*message.Message{channel.Sign(hour, "missing")}
	for result := inbox.ResultOrphaned; result != inbox.ResultDeferred; {
		if chain = append(chain, channel.Sign(hour, "orphan")); len(chain) > 10_000 {
			t.Fatal("the orphan set has no bound")
		}
		result = f.Add(f.now, chain[len(chain)-1])
	}
	f.setTime(f.now.Network.Add(time.Minute))
	f.assertAdd(t, inbox.ResultOrphaned, chain[len(chain)-1])
	if f.HasOrphan(f.GetKey(chain[1].Fingerprint())) {
		t.Fatal("the oldest orphan was not evicted")
	}
	f.assertAdd(t, inbox.ResultDelivered, chain[:2]...)
	f.assertLog(t, chain...)
}

func TestOldestOrphansLoseTheirBodiesAndAreAcceptedAgainWithThePredecessor(t *testing.T) {
	const orphanCount, maxBodySize = 1000, 2 << 20
	f, channel := newFixture(), newChannel("a")
	var chain []*message.Message
	for range 1 + orphanCount {
		chain = append(chain, channel.Sign(hour, strings.Repeat("x", message.MaxPayloadSize)))
	}
	f.assertAdd(t, inbox.ResultOrphaned, chain[1:]...)
	bodilessCount := orphanCount - maxBodySize/len(chain[1].Bytes())
	for number := range orphanCount {
		if hasBody := f.readOrphan(uint64(number)) != nil; hasBody != (number >= bodilessCount) {
			t.Fatalf("orphan %d has a body: %t; expected one from orphan %d on", number, hasBody, bodilessCount)
		}
	}
	f.assertAdd(t, inbox.ResultDuplicate, chain[1])
	f.assertAdd(t, inbox.ResultDelivered, chain[0])
	if f.HasOrphan(f.GetKey(chain[bodilessCount].Fingerprint())) {
		t.Fatal("a descendant without a body is still held, so gossip would not request it")
	}
	f.assertAdd(t, inbox.ResultDelivered, chain[1:1+bodilessCount]...)
	f.assertLog(t, chain...)
}

func (f *fixture) readOrphan(number uint64) *message.Message {
	body, err := f.ReadOrphan(number)
	if err != nil {
		panic(err)
	}
	return body
}

func TestUnindexedPredecessorGivesAGapUnlessItIsFinalAndInNoTimeGap(t *testing.T) {
	for _, test := range []struct {
		finalSequence uint32
		missedUntil   clock.Network
		hasGap        bool
	}{
		{finalSequence: 1},
		{finalSequence: 0, hasGap: true},
		{finalSequence: 1, missedUntil: (hour + 1).Start(), hasGap: true},
	} {
		f, channel := newFixture(), newChannel("a")
		channel.Sign(hour, "unindexed")
		channel.FinalSequence = test.finalSequence
		f.log.SetProgress(inbox.Progress{MissedUntil: test.missedUntil})
		f.setTime((hour + 10).Start())
		f.assertAdd(t, inbox.ResultDelivered, channel.Sign(hour+10, "follows"))
		if _, hasGap := f.log.ReadGap(0); hasGap != test.hasGap {
			t.Errorf("hasGap is %t; expected %+v", hasGap, test)
		}
	}
}

func TestOrphanIsReleasedAtTheExpiryBeforeTheClockHasSettled(t *testing.T) {
	f, channel := newFixture(), newChannel("a")
	channel.Sign(hour, "first")
	second := channel.Sign(hour+1, "second")
	f.assertAdd(t, inbox.ResultOrphaned, second)
	f.SetTimeTrusted(f.GetExpiry(hour), true)
	f.assertLog(t, nil, second)
}
